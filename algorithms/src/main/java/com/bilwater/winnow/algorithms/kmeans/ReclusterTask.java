package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.round.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The one task that reduces the weighted candidates to at most k centers.
 *
 * @param centroids computes the weighted candidates from this round's shuffle; null if the previous
 *     round committed them and they are the broadcast
 */
record ReclusterTask(PointSpace space, @Nullable CentroidTask centroids, int centerCount)
    implements KMeansTask {
  @Override
  public byte[] runTask(TaskContext context) {
    PointSet candidates =
        centroids == null
            ? CenterRuns.readBroadcast(context, space, 0)
            : centroids.computeCentroids(context);
    PointSet centers = Reclustering.findCenters(context, candidates, centerCount);
    double[] point = new double[space.dimensionCount()];
    for (int center = 0; center < centers.getCount(); center++) {
      space.projectCenter(centers.getPoint(center, point));
      centers.setPoint(center, point, centers.getWeight(center));
    }
    CenterRuns.writeInSpatialOrder(context, centers);
    return new byte[0];
  }
}
