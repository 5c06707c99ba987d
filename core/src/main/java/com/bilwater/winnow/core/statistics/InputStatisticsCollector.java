package com.bilwater.winnow.core.statistics;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Collects {@link InputStatistics}. Merging is commutative and associative, so the result is
 * independent of how the input was split. The state takes up to 7 KiB per sketch plus 16 bytes per
 * FLOAT64 column. Not thread-safe.
 */
public final class InputStatisticsCollector {
  private static final byte STATE_VERSION = 3;

  private final InputSchema schema;

  /** The types of the columns before a row id. */
  private final List<ColumnType> types;

  private final boolean hasStringRowIds;

  /** 0 for edges. */
  private final int coordinateCount;

  /** The seeded sketch, and optionally the unseeded one. */
  private final List<DistinctCountSketch> vertexSketches = new ArrayList<>();

  private final double[] minValues;
  private final double[] maxValues;
  private final @Nullable WeightLimits weightLimits;

  /** Whether the state has {@link #omittedRows}, which are otherwise none. */
  private final boolean omitsRows;

  private final IdLengthHistogram edgeLengths = new IdLengthHistogram();
  private final IdLengthHistogram bindingLengths = new IdLengthHistogram();
  private final IdLengthHistogram inverseRanks = new IdLengthHistogram();
  private OmittedRows omittedRows = OmittedRows.NONE;
  private long[] bits = new long[0];
  private long recordCount;
  private long bindingCount;
  private long nameBytes;
  private long rowIdBytes;
  private double minMagnitude = Double.POSITIVE_INFINITY;

  private long minId = Long.MAX_VALUE;
  private long maxId = Long.MIN_VALUE;

  public InputStatisticsCollector(InputSchema schema, SketchOptions options) {
    vertexSketches.add(DistinctCountSketch.createSeeded(options.seed()));
    if (options.addsUnseededCount()) {
      vertexSketches.add(DistinctCountSketch.createUnseeded());
    }
    this.schema = schema;
    WeightLimits limits = options.weightLimits();
    weightLimits = limits == null ? null : limits.includeRoundedLimits(schema);
    omitsRows = weightLimits != null || schema.skipsInvalidRows();
    types = schema.getTypes().subList(0, schema.getValueColumnCount());
    coordinateCount = types.getFirst() == ColumnType.FLOAT64 ? schema.getCoordinateCount() : 0;
    hasStringRowIds =
        schema.getRowIdColumn() != null && schema.getTypes().getLast() == ColumnType.STRING;
    minValues = new double[Collections.frequency(types, ColumnType.FLOAT64)];
    maxValues = new double[minValues.length];
    Arrays.fill(minValues, Double.POSITIVE_INFINITY);
    Arrays.fill(maxValues, Double.NEGATIVE_INFINITY);
  }

  public InputSchema getSchema() {
    return schema;
  }

  /** Adds stored records, whose string ids {@code VertexIdEncoder} has replaced. */
  public void addBatch(RecordBatch batch) {
    int rowCount = batch.getRowCount();
    recordCount += rowCount;
    if (weightLimits != null) {
      countExcludedRows(weightLimits, batch.getDoubles(types.size() - 1), rowCount);
    }
    if (hasStringRowIds) {
      rowIdBytes += batch.getStrings(types.size()).getOffset(rowCount);
    }
    int valueIndex = 0;
    for (int column = 0; column < types.size(); column++) {
      switch (types.get(column)) {
        case INT64 -> addIds(batch.getLongs(column), rowCount);
        case FLOAT64 -> addValues(valueIndex++, batch.getDoubles(column), rowCount);
        case STRING -> addAddresses(batch.getLongs(column), rowCount);
      }
    }
  }

  /** The other ids are hashes, which may collide, so {@link #addBindings} counts their names. */
  private void addAddresses(long[] ids, int count) {
    long union = 0;
    long minimum = Long.MAX_VALUE;
    for (int row = 0; row < count; row++) {
      union |= ids[row];
      minimum = Math.min(minimum, ids[row]);
    }
    if (Ipv4Addresses.isAddress(union)) {
      addIds(ids, count);
    } else if (Ipv4Addresses.isAddress(minimum)) {
      long[] addresses = new long[count];
      int addressCount = 0;
      for (int row = 0; row < count; row++) {
        addresses[addressCount] = ids[row];
        addressCount += Ipv4Addresses.isAddress(ids[row]) ? 1 : 0;
      }
      addIds(addresses, addressCount);
    }
  }

  private void addIds(long[] ids, int count) {
    if (!RangeChecks.containsIds(ids, count, minId, maxId)) {
      extendIdRange(ids, count);
    }
    vertexSketches.forEach(sketch -> sketch.addLongs(ids, count));
  }

  /** Adds the lengths of string ids that {@code VertexIdEncoder} has not yet replaced. */
  public void addIdLengths(RecordBatch edges) {
    edgeLengths.addEdges(edges);
  }

  /** Adds the hashes of names that {@link #addBindings} counts. */
  public void addNameHashes(RecordBatch bindings, IntToLongFunction hashByRow) {
    inverseRanks.addInverseRanks(bindings.getStrings(0), bindings.getRowCount(), hashByRow);
  }

  public void addBindings(RecordBatch bindings) {
    bindingCount += bindings.getRowCount();
    bindingLengths.addNames(bindings.getStrings(0), bindings.getRowCount());
    nameBytes += bindings.getStrings(0).getOffset(bindings.getRowCount());
    vertexSketches.forEach(
        sketch -> sketch.addStrings(bindings.getStrings(0), bindings.getRowCount()));
  }

  private void countExcludedRows(WeightLimits limits, double[] weights, int count) {
    int excludedCount = 0;
    for (int row = 0; row < count; row++) {
      double weight = weights[row];
      excludedCount +=
          weight < limits.min() || (weight > limits.max() && weight != InputSchema.SKIPPED_WEIGHT)
              ? 1
              : 0;
    }
    addOmittedRows(new OmittedRows(0, 0, excludedCount));
  }

  public void addOmittedRows(OmittedRows rows) {
    omittedRows = omittedRows.addCounts(rows);
  }

  private void extendIdRange(long[] ids, int count) {
    long min = minId;
    long max = maxId;
    for (int row = 0; row < count; row++) {
      min = Math.min(min, ids[row]);
      max = Math.max(max, ids[row]);
    }
    minId = min;
    maxId = max;
  }

  /** Few batches have a new extreme, and checking for one is much faster than finding it. */
  private void addValues(int valueIndex, double[] values, int count) {
    if (bits.length < count) {
      bits = new long[values.length];
    }
    MemorySegment.copy(MemorySegment.ofArray(values), ValueLayout.JAVA_LONG, 0, bits, 0, count);
    if (!RangeChecks.containsValues(bits, count, minValues[valueIndex], maxValues[valueIndex])) {
      extendValueRange(valueIndex, values, count);
    }
    if (valueIndex < coordinateCount
        && RangeChecks.hasSmallerMagnitude(bits, count, minMagnitude)) {
      updateMinMagnitude(values, count);
    }
  }

  private void extendValueRange(int valueIndex, double[] values, int count) {
    double min = minValues[valueIndex];
    double max = maxValues[valueIndex];
    for (int row = 0; row < count; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    minValues[valueIndex] = min;
    maxValues[valueIndex] =
        max == InputSchema.SKIPPED_WEIGHT
            ? findFiniteMaximum(values, count, maxValues[valueIndex])
            : max;
  }

  private void updateMinMagnitude(double[] values, int count) {
    double min = minMagnitude;
    for (int row = 0; row < count; row++) {
      double magnitude = Math.abs(values[row]);
      if (magnitude < min && magnitude != 0) {
        min = magnitude;
      }
    }
    minMagnitude = min;
  }

  private static double findFiniteMaximum(double[] values, int count, double initialMax) {
    double max = initialMax;
    for (int row = 0; row < count; row++) {
      if (values[row] > max && values[row] != InputSchema.SKIPPED_WEIGHT) {
        max = values[row];
      }
    }
    return max;
  }

  /** Encodes the state for {@link #mergeState}; a small split takes 3 bytes per distinct id. */
  public byte[] encodeState() {
    List<byte[]> partStates = new ArrayList<>();
    vertexSketches.forEach(sketch -> partStates.add(sketch.encodeState()));
    if (schema.hasStringIds()) {
      partStates.add(bindingLengths.encodeState());
      partStates.add(edgeLengths.encodeState());
      partStates.add(inverseRanks.encodeState());
    }
    int partBytes = partStates.stream().mapToInt(bytes -> bytes.length).sum();
    int wordCount =
        3
            + (schema.hasStringIds() ? 2 : 0)
            + (omitsRows ? 3 : 0)
            + (hasStringRowIds ? 1 : 0)
            + (coordinateCount > 0 ? 1 : 0)
            + 2 * minValues.length;
    ByteBuffer state = ByteBuffer.allocate(1 + wordCount * Long.BYTES + partBytes);
    state.put(STATE_VERSION).putLong(recordCount).putLong(minId).putLong(maxId);
    if (schema.hasStringIds()) {
      state.putLong(bindingCount).putLong(nameBytes);
    }
    if (hasStringRowIds) {
      state.putLong(rowIdBytes);
    }
    if (omitsRows) {
      state
          .putLong(omittedRows.skippedCount())
          .putLong(omittedRows.unstoredCount())
          .putLong(omittedRows.excludedCount());
    }
    for (int index = 0; index < minValues.length; index++) {
      state.putDouble(minValues[index]).putDouble(maxValues[index]);
    }
    if (coordinateCount > 0) {
      state.putDouble(minMagnitude);
    }
    partStates.forEach(state::put);
    return state.array();
  }

  /** Adds the records of another collector with the same schema. Merge each split exactly once. */
  public void mergeState(byte[] encodedState) {
    ByteBuffer state = ByteBuffer.wrap(encodedState);
    byte version = state.get();
    if (version != STATE_VERSION) {
      throw new WinnowException(
          ErrorCode.INCOMPATIBLE_VERSION,
          "Input statistics have version %d, but this node reads version %d"
              .formatted(version, STATE_VERSION));
    }
    recordCount += state.getLong();
    minId = Math.min(minId, state.getLong());
    maxId = Math.max(maxId, state.getLong());
    if (schema.hasStringIds()) {
      bindingCount += state.getLong();
      nameBytes += state.getLong();
    }
    if (hasStringRowIds) {
      rowIdBytes += state.getLong();
    }
    if (omitsRows) {
      addOmittedRows(new OmittedRows(state.getLong(), state.getLong(), state.getLong()));
    }
    for (int index = 0; index < minValues.length; index++) {
      minValues[index] = Math.min(minValues[index], state.getDouble());
      maxValues[index] = Math.max(maxValues[index], state.getDouble());
    }
    if (coordinateCount > 0) {
      minMagnitude = Math.min(minMagnitude, state.getDouble());
    }
    vertexSketches.forEach(sketch -> sketch.mergeState(state));
    if (state.hasRemaining()) {
      bindingLengths.mergeState(state);
      edgeLengths.mergeState(state);
    }
    if (state.hasRemaining()) {
      inverseRanks.mergeState(state);
    }
  }

  /** Returns the statistics of an input whose files have {@code byteCount} bytes. */
  public InputStatistics getStatistics(long byteCount) {
    boolean hasIds = minId <= maxId && bindingCount == 0;
    return new InputStatistics(
        schema,
        recordCount,
        byteCount,
        hasIds ? minId : 0,
        hasIds ? maxId : 0,
        boundVertexCount(vertexSketches.getFirst()),
        listExtremes(minValues),
        listExtremes(maxValues),
        vertexSketches.size() > 1 ? boundVertexCount(vertexSketches.getLast()) : 0,
        schema.hasStringIds()
            ? new InputStatistics.Bindings(
                bindingCount,
                nameBytes,
                bindingLengths.getCounts(),
                edgeLengths.getCounts(),
                inverseRanks.getCounts())
            : null,
        omittedRows,
        rowIdBytes,
        Double.isFinite(minMagnitude) ? minMagnitude : 0,
        0,
        Map.of());
  }

  private long boundVertexCount(DistinctCountSketch sketch) {
    int idColumnCount = types.size() - minValues.length;
    long bound = Math.min(sketch.getUpperBound(), idColumnCount * recordCount);
    return minId <= maxId && bindingCount == 0 && Long.compareUnsigned(maxId - minId, bound) < 0
        ? maxId - minId + 1
        : bound;
  }

  private static List<Double> listExtremes(double[] values) {
    return Arrays.stream(values).mapToObj(value -> Double.isFinite(value) ? value : 0.0).toList();
  }
}
