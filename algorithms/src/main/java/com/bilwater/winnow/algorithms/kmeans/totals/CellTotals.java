package com.bilwater.winnow.algorithms.kmeans.totals;

import com.bilwater.winnow.algorithms.kmeans.points.DoubleArray;
import com.bilwater.winnow.algorithms.kmeans.points.PointBatch;
import com.bilwater.winnow.algorithms.kmeans.points.PointSet;
import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Order-independent totals over the points nearest to each of a range of centers.
 *
 * <p>Centroids are sums of offsets from the center, so a large common offset costs no precision. A
 * shuffle record is a record number followed by the totals of a cell; empty cells are not written.
 * A cell with more components than fit one page has several records.
 */
public final class CellTotals {
  private static final int MAX_RECORD_COMPONENT_COUNT = 2048;
  private static final int COMBINED_CELL_COUNT = 4096;

  /** What is summed besides the row count and any weights. */
  public enum Kind {
    COUNTS,
    DISTANCES,
    CENTROIDS,
    /** Centroids, and weight x squared distance. */
    MOMENTS
  }

  /** The layout of the totals; {@code binBits} is that of {@link BinnedSums}. */
  public record Format(PointSpace space, Kind kind, int binBits) {
    private int getComponentCount() {
      return switch (kind) {
        case COUNTS -> 0;
        case DISTANCES -> 1;
        case CENTROIDS, MOMENTS -> space.dimensionCount();
      };
    }

    /** Returns the number of shuffle records of one cell. */
    public int getCellRecordCount() {
      return Math.max(1, Math.ceilDiv(getComponentCount(), MAX_RECORD_COMPONENT_COUNT));
    }

    private int getRecordComponentCount() {
      return Math.ceilDiv(getComponentCount(), getCellRecordCount());
    }

    private int getWeightColumn() {
      return 1 + BinnedSums.getFieldCount(getRecordComponentCount());
    }

    private int getCostColumn() {
      return getWeightColumn() + (space.weighted() ? BinnedSums.getFieldCount(1) : 0);
    }

    public int getColumnCount() {
      return getCostColumn()
          + (kind == Kind.MOMENTS ? BinnedSums.getFieldCount(1) : 0)
          + (kind == Kind.DISTANCES ? 1 : 0);
    }

    public long getRequiredBytes(long cellCount) {
      return cellCount * getCellRecordCount() * (getColumnCount() - 1) * Long.BYTES
          + 3 * TaskMemory.ALIGNMENT_BYTES;
    }

    /** Returns the memory of a thread that merges the records of {@code cellCount} cells. */
    public long getMergeBytes(long cellCount, int bufferBytes) {
      return getRequiredBytes(cellCount) + TaskMemory.alignSize(bufferBytes);
    }
  }

  private final Format format;
  private final int firstCenter;
  private final int cellCount;
  private final BinnedSums sums;
  private final @Nullable BinnedSums weights;
  private final @Nullable BinnedSums costs;
  private final @Nullable DoubleArray maxDistances;
  private final double[][] terms;
  private final double[][] scalarTerms;
  private final double[] bounds;

  public CellTotals(TaskMemory memory, Format format, int firstCenter, int cellCount) {
    this.format = format;
    this.firstCenter = firstCenter;
    this.cellCount = cellCount;
    int componentCount = format.getCellRecordCount() * format.getRecordComponentCount();
    sums = new BinnedSums(memory, cellCount, componentCount, format.binBits());
    weights =
        format.space().weighted() ? new BinnedSums(memory, cellCount, 1, format.binBits()) : null;
    costs =
        format.kind() == Kind.MOMENTS
            ? new BinnedSums(memory, cellCount, 1, format.binBits())
            : null;
    maxDistances =
        format.kind() == Kind.DISTANCES
            ? DoubleArray.allocate(memory, "maximum distances", cellCount)
            : null;
    if (maxDistances != null) {
      maxDistances.segment().fill((byte) 0);
    }
    bounds = new double[PointBatch.getMaxRowCount(format.space().dimensionCount())];
    terms = new double[format.getComponentCount()][bounds.length];
    scalarTerms = new double[1][bounds.length];
  }

  /** Adds a searched batch. The totals must cover all {@code centers}. */
  public void addBatch(PointBatch batch, PointSet centers) {
    addBatch(batch, centers, batch.nearestCenters);
  }

  /** Adds a searched batch to {@code cells}, each of which has rows of only one center. */
  public void addBatch(PointBatch batch, PointSet centers, int[] cells) {
    Arrays.fill(bounds, 0);
    if (maxDistances != null) {
      computeDistances(batch, maxDistances);
    } else {
      for (int dimension = 0; dimension < terms.length; dimension++) {
        computeOffsets(batch, centers, dimension);
      }
    }
    sums.addRows(cells, terms, bounds, batch.rowCount);
    if (weights != null) {
      // A reported sum of positive weights stays positive, so that its underflow is noticed.
      double minWeight = format.kind() == Kind.CENTROIDS ? 0 : BinnedSums.MIN_TERM;
      for (int row = 0; row < batch.rowCount; row++) {
        bounds[row] = batch.weights[row] > 0 ? Math.max(batch.weights[row], minWeight) : 0;
        scalarTerms[0][row] = bounds[row];
      }
      weights.addRows(cells, scalarTerms, bounds, batch.rowCount);
    }
    if (costs != null) {
      for (int row = 0; row < batch.rowCount; row++) {
        bounds[row] = batch.weights[row] * batch.squaredDistances[row];
        scalarTerms[0][row] = bounds[row];
      }
      costs.addRows(cells, scalarTerms, bounds, batch.rowCount);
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

  /** Adds the other {@code totals}, which cover the same centers, to the first, and returns it. */
  public static CellTotals combineTotals(TaskContext context, List<CellTotals> totals) {
    CellTotals target = totals.getFirst();
    context.runInParallel(
        Math.ceilDiv(target.cellCount, COMBINED_CELL_COUNT),
        chunk -> {
          int start = chunk * COMBINED_CELL_COUNT;
          for (CellTotals source : totals.subList(1, totals.size())) {
            target.addCells(source, start, Math.min(target.cellCount, start + COMBINED_CELL_COUNT));
          }
        });
    return target;
  }

  private void addCells(CellTotals source, int start, int end) {
    sums.addCells(source.sums, start, end);
    if (weights != null) {
      weights.addCells(Objects.requireNonNull(source.weights), start, end);
    }
    if (costs != null) {
      costs.addCells(Objects.requireNonNull(source.costs), start, end);
    }
    for (int cell = start; maxDistances != null && cell < end; cell++) {
      maxDistances.set(
          cell, Math.max(maxDistances.get(cell), source.getMaxDistance(firstCenter + cell)));
    }
  }

  /** Writes one shuffle run per {@code partitionSize} consecutive centers. */
  public void writeShuffle(TaskContext context, int partitionSize) {
    int partCount = format.getCellRecordCount();
    RecordBatch batch =
        RowWriter.createBatch(ColumnType.INT64, format.getColumnCount(), partitionSize);
    for (int start = 0; start < cellCount; start += partitionSize) {
      RowWriter writer =
          new RowWriter(
              context.startRun(OutputKind.SHUFFLE_STATE, start / partitionSize),
              batch,
              partitionSize);
      for (int cell = start; cell < Math.min(cellCount, start + partitionSize); cell++) {
        for (int part = 0; part < partCount && sums.getRowCount(cell) > 0; part++) {
          writeRecord(cell, part, writer);
        }
      }
      writer.flushRows();
    }
  }

  private void writeRecord(int cell, int part, RowWriter writer) {
    writer.setLong(0, (long) cell * format.getCellRecordCount() + part);
    sums.writePart(cell, part, format.getRecordComponentCount(), writer, 1);
    if (weights != null) {
      weights.writePart(cell, part, 1, writer, format.getWeightColumn());
    }
    if (costs != null) {
      costs.writePart(cell, part, 1, writer, format.getCostColumn());
    }
    if (maxDistances != null) {
      writer.setLong(
          format.getColumnCount() - 1, Double.doubleToRawLongBits(maxDistances.get(cell)));
    }
    writer.endRow();
  }

  /** Adds the shuffle records in the task's inputs. */
  public void mergeInputs(TaskContext context, int bufferBytes) {
    RecordBatch batch = RowWriter.createBatch(ColumnType.INT64, format.getColumnCount(), cellCount);
    int[] cells = new int[batch.getCapacity()];
    int[] parts = new int[batch.getCapacity()];
    try (RecordReader reader =
        context.openInputs(0, context.getInputs().size(), bufferBytes, Long.MAX_VALUE)) {
      while (reader.readBatch(batch)) {
        mergeBatch(batch, cells, parts);
      }
    }
  }

  private void mergeBatch(RecordBatch batch, int[] cells, int[] parts) {
    long[] recordNumbers = batch.getLongs(0);
    long[] lastColumn = batch.getLongs(format.getColumnCount() - 1);
    int partCount = format.getCellRecordCount();
    for (int row = 0; row < batch.getRowCount(); row++) {
      cells[row] = (int) recordNumbers[row] / partCount - firstCenter;
      parts[row] = (int) recordNumbers[row] % partCount;
      if (maxDistances != null) {
        maxDistances.set(
            cells[row],
            Math.max(Double.longBitsToDouble(lastColumn[row]), maxDistances.get(cells[row])));
      }
    }
    sums.mergeParts(cells, parts, format.getRecordComponentCount(), batch, 1);
    if (weights != null) {
      weights.mergeParts(cells, parts, 1, batch, format.getWeightColumn());
    }
    if (costs != null) {
      costs.mergeParts(cells, parts, 1, batch, format.getCostColumn());
    }
  }

  public long getRowCount(int center) {
    return sums.getRowCount(center - firstCenter);
  }

  public double getWeight(int center) {
    return weights == null ? (double) getRowCount(center) : weights.getSum(center - firstCenter, 0);
  }

  /** Returns the cost of a cell against its center; 0 unless the kind is {@link Kind#MOMENTS}. */
  public double getCost(int center) {
    return costs == null ? 0 : costs.getSum(center - firstCenter, 0);
  }

  /** Returns a weighted mean offset or distance; 0 for a cell without weight. */
  public double getMean(int center, int component) {
    double weight = getWeight(center);
    return weight == 0 ? 0 : sums.getSum(center - firstCenter, component) / weight;
  }

  /** Writes the centroid of a cell to {@code point}; a cell without weight gives its center. */
  public double[] getCentroid(PointSet centers, int center, double[] point) {
    for (int dimension = 0; dimension < point.length; dimension++) {
      point[dimension] = centers.getCoordinate(center, dimension) + getMean(center, dimension);
    }
    return point;
  }

  public double getMaxDistance(int center) {
    return Objects.requireNonNull(maxDistances).get(center - firstCenter);
  }
}
