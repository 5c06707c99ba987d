package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.input.TableSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that a driver or an attempt takes for the columns of a wide input. Estimates
 * are 0 for a narrow one, whose state the limits on the numbers of drivers and attempts bound.
 */
public final class ColumnHeap {
  private static final long MIN_CHARGED_BYTES = 32 << 10;
  private static final int COLUMN_BYTES = 64;
  private static final int STRING_BYTES = 48;

  /** A reader also has the decoded layout, parsers and batches, and a driver has messages. */
  private static final int COPY_COUNT = 4;

  private ColumnHeap() {}

  public static long estimateBytes(TaskWork work) {
    return switch (work) {
      case TaskWork.InspectInput inspect ->
          estimateBytes(inspect.mainInspection())
              + Math.max(inspect.maxColumnBytes(), estimateTableBytes(inspect.table()));
      case TaskWork.CountRecords count -> estimateBytes(count.inspection());
      case TaskWork.SampleFile sample -> estimateBytes(sample.inspection());
      case TaskWork.LoadInput load -> estimateBytes(load.inspection());
      case TaskWork.DigestTable digest -> computeCharge(countBytes(digest.columns()));
      case TaskWork.WriteObject(String _, ObjectOperation.WritePart part) ->
          // A Parquet writer has a page buffer and a checksum for each column.
          computeCharge(2 * countBytes(part.columns()));
      default -> 0;
    };
  }

  public static long estimateBytes(TaskWork.@Nullable Inspection inspection) {
    return inspection == null
        ? 0
        : computeCharge(
            countBytes(inspection.schema().columns())
                + inspection.listSourceColumns().stream()
                    .mapToLong(name -> STRING_BYTES + name.length())
                    .sum()
                + inspection.layout().length);
  }

  /** A snapshot has all columns of its table, however few a job selects. */
  public static long estimateTableBytes(@Nullable TableSnapshot table) {
    return table == null
        ? 0
        : computeCharge(
            table.columnNames().stream()
                .mapToLong(name -> COLUMN_BYTES + 2L * name.length())
                .sum());
  }

  private static long countBytes(List<Column> columns) {
    return columns.stream().mapToLong(column -> COLUMN_BYTES + column.name().length()).sum();
  }

  private static long computeCharge(long decodedBytes) {
    return decodedBytes < MIN_CHARGED_BYTES ? 0 : COPY_COUNT * decodedBytes;
  }
}
