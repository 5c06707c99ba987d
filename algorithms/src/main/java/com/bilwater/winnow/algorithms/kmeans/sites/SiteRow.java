package com.bilwater.winnow.algorithms.kmeans.sites;

import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.points.RowWriter;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * A site as a file has it. Stored, it is the coordinates and then {@link #NAMED_COLUMNS}.
 *
 * @param position the coordinates of the input
 * @param id empty if there is none
 * @param capacity in the unit of the input; NaN if there is none
 */
@SuppressWarnings("ArrayRecordComponent")
public record SiteRow(double[] position, byte[] id, double capacity, boolean fixed) {
  public static final Column ID_COLUMN = new Column("id", ColumnType.STRING);

  /** The columns of a candidate. Of a previous result only the id is used, if it has one. */
  public static final List<SideColumn> NAMED_COLUMNS =
      List.of(
          SideColumn.createText(ID_COLUMN.name()),
          SideColumn.createNumber("capacity").toOptional(),
          SideColumn.createText("fixed").toOptional());

  /** Returns the types of a stored row. */
  static List<ColumnType> listTypes(PointSpace space) {
    List<ColumnType> types =
        new ArrayList<>(Collections.nCopies(space.getColumnCount(), ColumnType.FLOAT64));
    types.addAll(List.of(ColumnType.STRING, ColumnType.FLOAT64, ColumnType.STRING));
    return types;
  }

  /** Returns a reader buffer that holds any page of stored rows. */
  public static int getBufferBytes() {
    return 2 * TaskContext.MIN_READ_BUFFER_BYTES;
  }

  /** Passes the stored rows of {@code reader} to {@code visitor}, and closes the reader. */
  public static void readRows(RecordReader reader, PointSpace space, Consumer<SiteRow> visitor) {
    RecordBatch batch = RecordBatch.createSmallBatch(listTypes(space));
    int idColumn = space.getColumnCount();
    try (reader) {
      while (reader.readBatch(batch)) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          double[] position = new double[idColumn];
          for (int column = 0; column < idColumn; column++) {
            position[column] = batch.getDoubles(column)[row];
          }
          byte[] id = copyText(batch.getStrings(idColumn), row);
          visitor.accept(
              new SiteRow(
                  position,
                  id,
                  batch.getDoubles(idColumn + 1)[row],
                  parseFixed(id, copyText(batch.getStrings(idColumn + 2), row))));
        }
      }
    }
  }

  private static byte[] copyText(StringColumn column, int row) {
    return Arrays.copyOfRange(column.getBytes(), column.getOffset(row), column.getOffset(row + 1));
  }

  private static boolean parseFixed(byte[] id, byte[] value) {
    String text = new String(value, StandardCharsets.UTF_8);
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "1", "1.0" -> true;
      case "false", "f", "no", "0", "0.0", "" -> false;
      default ->
          throw new WinnowException(
              ErrorCode.INPUT_MALFORMED,
              "Column 'fixed' of site '%s' is '%s' but must be true, false or empty"
                  .formatted(new String(id, StandardCharsets.UTF_8), text));
    };
  }

  /** Appends this row without its flag, in the stored form. */
  void writeRow(RowWriter writer) {
    writer.setDoubles(0, position);
    writer.setString(position.length, id);
    writer.setDouble(position.length + 1, capacity);
    writer.setString(position.length + 2, new byte[0]);
    writer.endRow();
  }
}
