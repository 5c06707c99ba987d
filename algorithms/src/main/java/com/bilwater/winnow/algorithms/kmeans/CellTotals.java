package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Order-independent totals over the points nearest to each of a range of centers.
 *
 * <p>Centroids are sums of offsets from the center, so a large common offset costs no precision. A
 * shuffle record is a center's index followed by its totals; empty cells are not written.
 */
final class CellTotals {
  /** What is summed besides the row count. */
  enum Kind {
    COUNTS,
    DISTANCES,
    CENTROIDS
  }

  /** The layout of the totals; {@code binBits} is that of {@link BinnedSums}. */
  record Format(PointSpace space, Kind kind, int binBits) {
    private int getComponentCount() {
      return switch (kind) {
        case COUNTS -> 0;
        case DISTANCES -> 1;
        case CENTROIDS -> space.dimensionCount();
      };
    }

    private boolean hasWeights() {
      return space.weighted() && kind != Kind.COUNTS;
    }

    private int getWeightColumn() {
      return 1 + BinnedSums.getFieldCount(getComponentCount());
    }

    int getColumnCount() {
      return getWeightColumn()
          + (hasWeights() ? BinnedSums.getFieldCount(1) : 0)
          + (kind == Kind.DISTANCES ? 1 : 0);
    }

    long getRequiredBytes(long cellCount) {
      return cellCount * (getColumnCount() - 1) * Long.BYTES;
    }
  }

  private final Format format;
  private final int firstCenter;
  private final int cellCount;
  private final BinnedSums sums;
  private final @Nullable BinnedSums weights;
  private final @Nullable DoubleArray maxDistances;
  private final double[][] terms;
  private final double[] bounds;

  CellTotals(TaskMemory memory, Format format, int firstCenter, int cellCount) {
    this.format = format;
    this.firstCenter = firstCenter;
    this.cellCount = cellCount;
    sums = new BinnedSums(memory, cellCount, format.getComponentCount(), format.binBits());
    weights = format.hasWeights() ? new BinnedSums(memory, cellCount, 1, format.binBits()) : null;
    maxDistances =
        format.kind() == Kind.DISTANCES
            ? DoubleArray.allocate(memory, "maximum distances", cellCount)
            : null;
    if (maxDistances != null) {
      maxDistances.segment().fill((byte) 0);
    }
    bounds = new double[PointBatch.getMaxRowCount(format.space().dimensionCount())];
    terms = new double[format.getComponentCount()][bounds.length];
  }

  /** Adds a searched batch. The totals must cover all {@code centers}. */
  void addBatch(PointBatch batch, PointSet centers) {
    Arrays.fill(bounds, 0);
    if (maxDistances != null) {
      computeDistances(batch, maxDistances);
    } else {
      for (int dimension = 0; dimension < terms.length; dimension++) {
        computeOffsets(batch, centers, dimension);
      }
    }
    sums.addRows(batch.nearestCenters, terms, bounds, batch.rowCount);
    if (weights != null) {
      System.arraycopy(batch.weights, 0, bounds, 0, batch.rowCount);
      weights.addRows(batch.nearestCenters, new double[][] {batch.weights}, bounds, batch.rowCount);
    }
  }

  private void computeOffsets(PointBatch batch, PointSet centers, int dimension) {
    double[] coordinates = batch.coordinates[dimension];
    double[] offsets = terms[dimension];
    centers.gatherCoordinates(batch.nearestCenters, batch.rowCount, dimension, offsets);
    for (int row = 0; row < batch.rowCount; row++) {
      offsets[row] = batch.weights[row] * (coordinates[row] - offsets[row]);
      bounds[row] += Math.abs(offsets[row]);
    }
  }

  private void computeDistances(PointBatch batch, DoubleArray maxima) {
    for (int row = 0; row < batch.rowCount; row++) {
      double distance = format.space().convertDistance(batch.squaredDistances[row]);
      int cell = batch.nearestCenters[row];
      maxima.set(cell, Math.max(distance, maxima.get(cell)));
      bounds[row] = batch.weights[row] * distance;
      terms[0][row] = bounds[row];
    }
  }

  /** Writes one shuffle run per {@code partitionSize} consecutive centers. */
  void writeShuffle(TaskContext context, int partitionSize) {
    RecordBatch batch =
        RowWriter.createBatch(ColumnType.INT64, format.getColumnCount(), partitionSize);
    for (int start = 0; start < cellCount; start += partitionSize) {
      RowWriter writer =
          new RowWriter(
              context.startRun(OutputKind.SHUFFLE_STATE, start / partitionSize),
              batch,
              partitionSize);
      for (int cell = start; cell < Math.min(cellCount, start + partitionSize); cell++) {
        if (sums.getRowCount(cell) > 0) {
          writeCell(cell, writer);
        }
      }
      writer.flushRows();
    }
  }

  private void writeCell(int cell, RowWriter writer) {
    writer.setLong(0, cell);
    sums.writeCell(cell, writer, 1);
    if (weights != null) {
      weights.writeCell(cell, writer, format.getWeightColumn());
    }
    if (maxDistances != null) {
      writer.setLong(
          format.getColumnCount() - 1, Double.doubleToRawLongBits(maxDistances.get(cell)));
    }
    writer.endRow();
  }

  /** Adds the shuffle records in the task's inputs. */
  void mergeInputs(TaskContext context, int bufferBytes) {
    RecordBatch batch = RowWriter.createBatch(ColumnType.INT64, format.getColumnCount(), cellCount);
    int[] cells = new int[batch.getCapacity()];
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader =
        context.openInputs(0, context.getInputs().size(), bufferBytes, Long.MAX_VALUE)) {
      while (reader.readBatch(batch)) {
        mergeBatch(batch, cells);
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
  }

  private void mergeBatch(RecordBatch batch, int[] cells) {
    long[] lastColumn = batch.getLongs(format.getColumnCount() - 1);
    for (int row = 0; row < batch.getRowCount(); row++) {
      cells[row] = (int) batch.getLongs(0)[row] - firstCenter;
      if (maxDistances != null) {
        maxDistances.set(
            cells[row],
            Math.max(Double.longBitsToDouble(lastColumn[row]), maxDistances.get(cells[row])));
      }
    }
    sums.mergeRows(cells, batch, 1);
    if (weights != null) {
      weights.mergeRows(cells, batch, format.getWeightColumn());
    }
  }

  long getRowCount(int center) {
    return sums.getRowCount(center - firstCenter);
  }

  double getWeight(int center) {
    return weights == null ? (double) getRowCount(center) : weights.getSum(center - firstCenter, 0);
  }

  /** Returns a weighted mean offset or distance; 0 for a cell without weight. */
  double getMean(int center, int component) {
    double weight = getWeight(center);
    return weight == 0 ? 0 : sums.getSum(center - firstCenter, component) / weight;
  }

  /** Writes the centroid of a cell to {@code point}; a cell without weight gives its center. */
  double[] getCentroid(PointSet centers, int center, double[] point) {
    for (int dimension = 0; dimension < point.length; dimension++) {
      point[dimension] = centers.getCoordinate(center, dimension) + getMean(center, dimension);
    }
    return point;
  }

  double getMaxDistance(int center) {
    return Objects.requireNonNull(maxDistances).get(center - firstCenter);
  }
}
