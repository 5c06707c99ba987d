package com.bilwater.winnow.algorithms.kmeans.seeding;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.Sphere;

/**
 * The {@linkplain PointBatch#positions positions} of every {@code stride}-th candidate, on the
 * heap. Candidates are in the order of a k-d tree, so each omitted one is near the one that
 * precedes it.
 *
 * @param columns indexed by dimension, then by candidate
 */
@SuppressWarnings("ArrayRecordComponent")
record CandidatePositions(double[][] columns, int stride, CentralCube cube, boolean geographic) {
  private static final int MAX_COUNT = 1 << 15;

  static CandidatePositions create(PointSet candidates, boolean geographic) {
    CentralCube cube = CentralCube.create(candidates, geographic);
    int stride = Math.ceilDiv(candidates.getCount(), MAX_COUNT);
    double[][] columns =
        new double[cube.middle().length][Math.ceilDiv(candidates.getCount(), stride)];
    double[] point = new double[candidates.getDimensionCount()];
    for (int index = 0; index < columns[0].length; index++) {
      candidates.getPoint(index * stride, point);
      double[] position = geographic ? Sphere.convertToDegrees(point) : point;
      for (int dimension = 0; dimension < columns.length; dimension++) {
        columns[dimension][index] = position[dimension];
      }
    }
    return new CandidatePositions(columns, stride, cube, geographic);
  }

  int getCount() {
    return columns[0].length;
  }
}
