package com.bilwater.winnow.formats.result;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.result.CsvWriter;
import com.bilwater.winnow.core.result.ResultWriter;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a result file. The parts can be formatted independently, except that the last
 * part of a Parquet file needs the layouts of the others. Their concatenation is the file.
 *
 * @param precedingLayouts for the last part of a Parquet file, what {@link #writePart} returned for
 *     each earlier one; otherwise null
 */
public record FilePart(
    ResultFormat format,
    List<Column> columns,
    long rowCount,
    boolean startsFile,
    @Nullable List<byte[]> precedingLayouts) {
  /**
   * Formats the part, holding at most {@code maxBufferedRowCount} rows between batches.
   *
   * @param rows numbers the part's rows from 0
   * @param repeatedRows the same rows, for a reader that is open beside that of {@code rows}
   * @return the layout, which is empty unless a later part needs it
   */
  public byte[] writePart(
      RowSource rows, RowSource repeatedRows, long maxBufferedRowCount, OutputStream output) {
    if (format == ResultFormat.CSV) {
      CsvWriter writer = new CsvWriter(columns, output, maxBufferedRowCount);
      if (startsFile) {
        writer.writeHeader();
      }
      copyRows(rows, writer);
      writer.finish();
      return new byte[0];
    }
    ParquetWriter writer =
        new ParquetWriter(columns, output, maxBufferedRowCount, repeatedRows, startsFile);
    copyRows(rows, writer);
    if (precedingLayouts == null) {
      return RecordCodec.encode(ParquetLayout.class, writer.finishRowGroups());
    }
    writer.finishFile(
        precedingLayouts.stream()
            .map(layout -> RecordCodec.decode(ParquetLayout.class, layout))
            .toList());
    return new byte[0];
  }

  private void copyRows(RowSource rows, ResultWriter writer) {
    RecordBatch batch = new RecordBatch(Column.getTypes(columns));
    try (RecordReader reader = rows.openRows(0, rowCount)) {
      while (reader.readBatch(batch)) {
        writer.writeBatch(batch);
      }
    }
  }
}
