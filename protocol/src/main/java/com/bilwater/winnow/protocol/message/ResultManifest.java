package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultMetrics;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A published result. Its blocks and slices stay packed, at about 20 bytes per block.
 *
 * @param unpackedBlocks the stored form before release 4.0.0, which the constructor packs
 * @param maxStoredRecords the per-machine cap, which repair also respects
 */
public record ResultManifest(
    List<Table> tables,
    List<Replicas> unpackedBlocks,
    ResultMetrics metrics,
    long maxStoredRecords,
    @Nullable PackedReplicas packedBlocks) {
  public ResultManifest {
    packedBlocks =
        packedBlocks == null ? PackedReplicas.packReplicas(unpackedBlocks) : packedBlocks;
    unpackedBlocks = List.of();
  }

  public ResultManifest(
      List<Table> tables, List<Replicas> blocks, ResultMetrics metrics, long maxStoredRecords) {
    this(tables, blocks, metrics, maxStoredRecords, null);
  }

  /** Returns a new view of the blocks, in ascending order of their ids, which are its keys. */
  public PackedRows.View<Replicas> blocks() {
    return Objects.requireNonNull(packedBlocks).createView();
  }

  /** Returns a copy in which {@code changedBlocks} replace the blocks with their ids. */
  public ResultManifest withBlocks(PackedReplicas changedBlocks) {
    List<Replicas> blocks = blocks();
    PackedRows.View<Replicas> changes = changedBlocks.createView();
    IntFunction<Replicas> merge =
        index -> {
          Replicas replicas = blocks.get(index);
          int changeIndex = changes.findIndex(replicas.block().blockId());
          return changeIndex < 0 ? replicas : changes.get(changeIndex);
        };
    return new ResultManifest(
        tables, new MappedList<>(blocks.size(), merge), metrics, maxStoredRecords);
  }

  /** Returns the block of each slice of {@code table}. */
  public Stream<Replicas> streamBlocks(Table table) {
    PackedRows.View<Replicas> blocks = blocks();
    return table.slices().stream().map(slice -> blocks.getByKey(slice.blockId()));
  }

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
   * The concatenation of its {@link #slices}.
   *
   * @param unpackedSlices the stored form before release 4.0.0, which the constructor packs
   * @param digest what a {@code TableDigestSink} computes from the CSV form
   * @param segmentByteCounts empty unless the table was hashed in segments
   */
  public record Table(
      String name,
      List<Column> columns,
      List<BlockSlice> unpackedSlices,
      long recordCount,
      String digest,
      long csvBytes,
      List<Long> segmentByteCounts,
      @Nullable PackedRows packedSlices) {
    public Table {
      if (packedSlices == null) {
        packedSlices =
            PackedRows.packRows(
                unpackedSlices,
                slice -> new long[] {slice.blockId(), slice.firstRecord(), slice.recordCount()});
      }
      unpackedSlices = List.of();
    }

    public Table(
        String name,
        List<Column> columns,
        List<BlockSlice> slices,
        long recordCount,
        String digest,
        long csvBytes,
        List<Long> segmentByteCounts) {
      this(name, columns, slices, recordCount, digest, csvBytes, segmentByteCounts, null);
    }

    /** Returns a new view of the slices, which have only their block ids and record ranges. */
    public List<BlockSlice> slices() {
      return new PackedRows.View<>(
          Objects.requireNonNull(packedSlices),
          row -> new BlockSlice(row[0], row[1], row[2], List.of()));
    }
  }

  /** The workers that have fsynced a block. */
  public record Replicas(BlockInfo block, List<String> workerIds) {}
}
