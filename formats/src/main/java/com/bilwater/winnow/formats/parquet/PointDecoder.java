package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.MissingValues;
import com.bilwater.winnow.formats.schema.ValueRange;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Stores one coordinate of the points of a GeoParquet column, which are in the well-known binary
 * format (WKB).
 */
final class PointDecoder implements ValueSink {
  private static final int POINT_TYPE = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  private final int axis;
  private final RecordBatch batch;
  private final int column;
  private final ValueRange range;
  private final boolean skipsInvalidRows;

  /** Creates the decoder of x if {@code axis} is 0, and of y if it is 1. */
  PointDecoder(int axis, InputSchema schema, RecordBatch batch, int column) {
    if (batch.getTypes().get(column) != ColumnType.FLOAT64) {
      throw InputErrors.createInvalidParameter(
          "A coordinate of a geometry cannot be an id; select other columns with --columns");
    }
    this.axis = axis;
    this.batch = batch;
    this.column = column;
    range = ValueRange.forColumn(schema, column);
    skipsInvalidRows = schema.skipsInvalidRows();
  }

  @Override
  public boolean acceptsNulls() {
    return skipsInvalidRows;
  }

  @Override
  public void storeNull(int row) {
    MissingValues.storeMissing(batch, column, row);
  }

  @Override
  public int storeWords(long[] words, int count, int startRow) {
    return 0;
  }

  @Override
  public boolean storeBinary(byte[] bytes, int length, int row) {
    if (!isPoint(bytes, length)) {
      return false;
    }
    double value = readCoordinate(bytes);
    batch.getDoubles(column)[row] = value;
    return range.containsValue(value) || (skipsInvalidRows && !Double.isFinite(value));
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes)
        .order(bytes[0] == 0 ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN);
  }

  private static boolean isPoint(byte[] bytes, int length) {
    return length == HEADER_BYTES + 2 * Double.BYTES && wrapBytes(bytes).getInt(1) == POINT_TYPE;
  }

  private double readCoordinate(byte[] bytes) {
    return wrapBytes(bytes).getDouble(HEADER_BYTES + axis * Double.BYTES) + 0.0;
  }

  @Override
  public String describeInvalidBinary(byte[] bytes, int length) {
    if (!isPoint(bytes, length)) {
      return "the geometry is not a point with two coordinates; export points, such as centroids";
    }
    double value = readCoordinate(bytes);
    return Double.isFinite(value)
        ? "the coordinate %s is not %s; correct or remove the row"
            .formatted(value, range.description())
        : "the point is empty; remove the row" + MissingValues.REMEDY;
  }
}
