package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Collects {@link InputStatistics}. Merging is commutative and associative, so the result is
 * independent of how the input was split. The state takes 16 KiB plus 16 bytes per FLOAT64 column.
 * Not thread-safe.
 */
public final class InputStatisticsCollector {
  private static final byte STATE_VERSION = 1;

  private final InputSchema schema;
  private final List<ColumnType> types;
  private final DistinctCountSketch vertexSketch;
  private final double[] minValues;
  private final double[] maxValues;
  private long recordCount;
  private long minId = Long.MAX_VALUE;
  private long maxId = Long.MIN_VALUE;

  /** Creates a collector. Those whose states are merged must have the same job {@code seed}. */
  public InputStatisticsCollector(InputSchema schema, long seed) {
    vertexSketch = new DistinctCountSketch(seed);
    this.schema = schema;
    types = schema.getTypes();
    minValues = new double[Collections.frequency(types, ColumnType.FLOAT64)];
    maxValues = new double[minValues.length];
    Arrays.fill(minValues, Double.POSITIVE_INFINITY);
    Arrays.fill(maxValues, Double.NEGATIVE_INFINITY);
  }

  public void addBatch(RecordBatch batch) {
    int rowCount = batch.getRowCount();
    recordCount += rowCount;
    int valueIndex = 0;
    for (int column = 0; column < types.size(); column++) {
      switch (types.get(column)) {
        case INT64 -> {
          extendIdRange(batch.getLongs(column), rowCount);
          vertexSketch.addLongs(batch.getLongs(column), rowCount);
        }
        case FLOAT64 -> extendValueRange(valueIndex++, batch.getDoubles(column), rowCount);
        case STRING -> vertexSketch.addStrings(batch.getStrings(column), rowCount);
      }
    }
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

  private void extendValueRange(int valueIndex, double[] values, int count) {
    double min = minValues[valueIndex];
    double max = maxValues[valueIndex];
    for (int row = 0; row < count; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    minValues[valueIndex] = min;
    maxValues[valueIndex] = max;
  }

  /** Encodes the state for {@link #mergeState}; a small split takes 3 bytes per distinct id. */
  public byte[] encodeState() {
    byte[] sketchState = vertexSketch.encodeState();
    ByteBuffer state =
        ByteBuffer.allocate(1 + (3 + 2 * minValues.length) * Long.BYTES + sketchState.length);
    state.put(STATE_VERSION).putLong(recordCount).putLong(minId).putLong(maxId);
    for (int index = 0; index < minValues.length; index++) {
      state.putDouble(minValues[index]).putDouble(maxValues[index]);
    }
    return state.put(sketchState).array();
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
    for (int index = 0; index < minValues.length; index++) {
      minValues[index] = Math.min(minValues[index], state.getDouble());
      maxValues[index] = Math.max(maxValues[index], state.getDouble());
    }
    vertexSketch.mergeState(state);
  }

  /** Returns the statistics of an input whose files have {@code byteCount} bytes. */
  public InputStatistics getStatistics(long byteCount) {
    int idColumnCount = types.size() - minValues.length;
    long maxVertexCount = Math.min(vertexSketch.getUpperBound(), idColumnCount * recordCount);
    boolean hasIds = minId <= maxId;
    if (hasIds && Long.compareUnsigned(maxId - minId, maxVertexCount) < 0) {
      maxVertexCount = maxId - minId + 1;
    }
    return new InputStatistics(
        schema,
        recordCount,
        byteCount,
        hasIds ? minId : 0,
        hasIds ? maxId : 0,
        maxVertexCount,
        listExtremes(minValues),
        listExtremes(maxValues));
  }

  private List<Double> listExtremes(double[] values) {
    return recordCount == 0
        ? Collections.nCopies(values.length, 0.0)
        : Arrays.stream(values).boxed().toList();
  }
}
