package com.bilwater.winnow.server.migration;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.core.page.RecordDigest;
import com.bilwater.winnow.core.result.CsvWriter;
import com.bilwater.winnow.core.result.TableDigestSink;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Recomputes the digests that earlier releases have logged, from one version of each block. */
final class DigestChecker {
  static final int BUFFER_BYTES = 2 * PageFormat.MAX_PAGE_BYTES;

  /** The largest page, and the floor of the input-fraction cap. */
  private static final int MAX_BUFFERED_RECORDS = 4096;

  private final ReadSession session;
  private final MemorySegment buffer;
  private final Map<Long, VersionSelector.Version> versionsByBlockId;

  DigestChecker(
      ReadSession session,
      MemorySegment buffer,
      Map<Long, VersionSelector.Version> versionsByBlockId) {
    this.session = session;
    this.buffer = buffer;
    this.versionsByBlockId = versionsByBlockId;
  }

  /** Returns whether the CSV form of {@code table} has its published digest. */
  boolean matchesTable(ResultManifest.Table table) {
    TableDigestSink digest = new TableDigestSink(table.segmentByteCounts());
    byte[] header = CsvWriter.encodeHeader(table.columns());
    digest.write(header, 0, header.length);
    CsvWriter writer = new CsvWriter(table.columns(), digest);
    RecordBatch batch = new RecordBatch(Column.getTypes(table.columns()));
    for (BlockSlice slice : table.slices()) {
      readSlice(locateSlice(slice), batch, _ -> writer.writeBatch(batch));
    }
    writer.finish();
    return digest.finishDigest().equals(table.digest());
  }

  /** Returns whether the records of a load task have its {@link TaskOutput#digest}. */
  boolean matchesLoad(TaskOutput output) {
    long[] recordDigest = {0};
    for (TaskOutput.Stream stream : output.streams()) {
      long[] offset = {0};
      for (BlockInfo block : stream.blocks()) {
        BlockSlice slice =
            locateSlice(new BlockSlice(block.blockId(), 0, block.recordCount(), List.of()));
        readSlice(
            slice,
            new RecordBatch(session.readColumnTypes(slice)),
            batch -> {
              recordDigest[0] += RecordDigest.hashBatch(batch, stream.kind().ordinal(), offset[0]);
              offset[0] += batch.getRowCount();
            });
      }
    }
    return TaskOutputWriter.finishDigest(recordDigest[0], output.streams()) == output.digest();
  }

  private BlockSlice locateSlice(BlockSlice slice) {
    VersionSelector.Version version =
        Objects.requireNonNull(versionsByBlockId.get(slice.blockId()));
    return slice.withReplicas(version.addresses(), version.checksum());
  }

  private void readSlice(BlockSlice slice, RecordBatch batch, Consumer<RecordBatch> consumer) {
    Run run = new Run(0, 0, OutputKind.ROUND_RECORDS, 0, slice.recordCount(), 0, 0);
    try (RecordReader reader =
        session.openRuns(
            List.of(new TaskWork.LocatedRun(run, List.of(slice))), buffer, MAX_BUFFERED_RECORDS)) {
      while (reader.readBatch(batch)) {
        consumer.accept(batch);
      }
    }
  }
}
