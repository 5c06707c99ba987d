package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.points.CenterRuns;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.reclustering.Reclustering;
import com.bilwater.winnow.core.round.TaskContext;

/** The only reducer of a round that weighs candidates. It reduces them to at most k centers. */
record ReclusterTask(CentroidTask centroids, int centerCount) implements KMeansTask {
  @Override
  public byte[] runTask(TaskContext context) {
    PointSet centers =
        Reclustering.findCenters(
            context,
            centroids.range().format().space(),
            centerCount,
            () -> centroids.computeCentroids(context));
    CenterRuns.writePoints(context, centers, position -> position);
    return new byte[0];
  }
}
