package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.round.ResultMetrics;
import java.util.List;

/**
 * A published result.
 *
 * @param maxStoredRecords the per-machine cap, which repair also respects
 */
public record ResultManifest(
    List<Table> tables, List<Replicas> blocks, ResultMetrics metrics, long maxStoredRecords) {
  /**
   * The concatenation of {@code slices}, whose addresses are empty.
   *
   * @param digest the SHA-256 of the CSV form, in hexadecimal
   */
  public record Table(
      String name,
      List<Column> columns,
      List<BlockSlice> slices,
      long recordCount,
      String digest,
      long csvBytes) {}

  /** The workers that have fsynced a block. */
  public record Replicas(BlockInfo block, List<String> workerIds) {}
}
