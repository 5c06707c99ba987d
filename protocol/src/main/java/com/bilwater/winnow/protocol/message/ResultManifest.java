package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultMetrics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A published result.
 *
 * @param maxStoredRecords the per-machine cap, which repair also respects
 */
public record ResultManifest(
    List<Table> tables, List<Replicas> blocks, ResultMetrics metrics, long maxStoredRecords) {
  /** Returns the table of that name, or the primary table for null, or refuses the request. */
  public Table getTable(@Nullable String name) {
    return tables.stream()
        .filter(table -> name == null || table.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new WinnowException(
                    ErrorCode.INVALID_PARAMETER,
                    "table is '%s' but must be one of %s"
                        .formatted(name, tables.stream().map(Table::name).toList())));
  }

  /**
   * The concatenation of {@code slices}, whose addresses are empty.
   *
   * @param digest what a {@code TableDigestSink} computes from the CSV form
   * @param segmentByteCounts empty unless the table was hashed in segments
   */
  public record Table(
      String name,
      List<Column> columns,
      List<BlockSlice> slices,
      long recordCount,
      String digest,
      long csvBytes,
      List<Long> segmentByteCounts) {}

  /** The workers that have fsynced a block. */
  public record Replicas(BlockInfo block, List<String> workerIds) {}
}
