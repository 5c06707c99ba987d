package com.bilwater.winnow.formats.result;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.result.CsvWriter;
import com.bilwater.winnow.core.result.ResultWriter;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The file formats of results. */
public enum ResultFormat {
  CSV("text/csv; charset=utf-8"),
  PARQUET("application/vnd.apache.parquet");

  private final String contentType;

  ResultFormat(String contentType) {
    this.contentType = contentType;
  }

  /** Returns the format that the extension of a path or URL selects. */
  public static ResultFormat fromLocation(String location) {
    return location.toLowerCase(Locale.ROOT).endsWith(".parquet") ? PARQUET : CSV;
  }

  public String getContentType() {
    return contentType;
  }

  /** Starts a file with {@code columns} on {@code output}. */
  public ResultWriter openWriter(List<Column> columns, OutputStream output) {
    return openWriter(columns, output, Long.MAX_VALUE, null);
  }

  /**
   * Starts a file whose writer holds at most {@code maxBufferedRowCount} rows between batches. The
   * limit does not change the file.
   *
   * @param source supplies Parquet row groups above the limit again; null if there is no limit
   */
  public ResultWriter openWriter(
      List<Column> columns,
      OutputStream output,
      long maxBufferedRowCount,
      @Nullable RowSource source) {
    if (this == PARQUET) {
      return new ParquetWriter(columns, output, maxBufferedRowCount, source, true);
    }
    CsvWriter writer = new CsvWriter(columns, output, maxBufferedRowCount);
    writer.writeHeader();
    return writer;
  }
}
