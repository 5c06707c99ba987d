package com.bilwater.winnow.algorithms.kmeans.search;

import static com.bilwater.winnow.algorithms.kmeans.search.DistanceKernel.CENTER_COUNT;

import com.bilwater.winnow.algorithms.kmeans.points.CentralCube;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Centers in single precision, in the groups that {@link DistanceKernel} measures. The origin and
 * the unit are those of their {@link CentralCube}.
 */
public final class FloatCenters {
  private static final float MAX_COORDINATE = 0x1p54f;

  private final PointSet centers;
  private final CentralCube cube;
  private final MemorySegment groups;
  private final int groupLength;

  public FloatCenters(TaskMemory memory, PointSet centers) {
    this.centers = centers;
    cube = CentralCube.create(centers);
    groupLength = CENTER_COUNT * DistanceKernel.alignDimensions(centers.getDimensionCount());
    long byteCount = getRequiredBytes(centers.getDimensionCount(), centers.getCount());
    groups = memory.allocateBytes("single-precision centers", byteCount).fill((byte) 0);
    for (int center = 0; center < alignCenters(centers.getCount()); center++) {
      updateCenter(center);
    }
  }

  private static int alignCenters(int centerCount) {
    return Math.ceilDiv(centerCount, CENTER_COUNT) * CENTER_COUNT;
  }

  public static long getRequiredBytes(int dimensionCount, int centerCount) {
    return (long) alignCenters(centerCount)
        * DistanceKernel.alignDimensions(dimensionCount)
        * Float.BYTES;
  }

  /** Returns the center count above which a {@link PointTree} is faster than all distances. */
  public static double getMaxCenterCount(int dimensionCount) {
    return Math.min(Math.scalb(400.0, dimensionCount), RowMinima.MAX_COLUMN_COUNT);
  }

  /** Returns whether all distances are the fastest way to search {@code centerCount} centers. */
  public static boolean isSuitable(int dimensionCount, int centerCount) {
    return dimensionCount > CenterGrid.MAX_DIMENSION_COUNT
        && centerCount <= getMaxCenterCount(dimensionCount);
  }

  /** Rereads the coordinates of {@code center}. */
  public void updateCenter(int center) {
    long start = (long) (center / CENTER_COUNT) * groupLength + center % CENTER_COUNT;
    for (int dimension = 0; dimension < centers.getDimensionCount(); dimension++) {
      double offset =
          center < centers.getCount()
              ? (centers.getCoordinate(center, dimension) - cube.middle()[dimension]) / cube.side()
              : MAX_COORDINATE;
      groups.setAtIndex(
          ValueLayout.JAVA_FLOAT_UNALIGNED,
          start + (long) dimension * CENTER_COUNT,
          clampCoordinate((float) offset));
    }
  }

  static float clampCoordinate(float coordinate) {
    return Math.max(-MAX_COORDINATE, Math.min(MAX_COORDINATE, coordinate));
  }

  CentralCube getCube() {
    return cube;
  }

  /** Copies the group that starts at {@code firstCenter} to {@code group}. */
  void copyGroup(int firstCenter, float[] group) {
    long offset = (long) (firstCenter / CENTER_COUNT) * groupLength * Float.BYTES;
    MemorySegment.copy(groups, ValueLayout.JAVA_FLOAT, offset, group, 0, groupLength);
  }
}
