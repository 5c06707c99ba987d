package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.worker.WorkerNode;
import com.bilwater.winnow.simulation.SimulatedNode;
import com.bilwater.winnow.simulation.disk.FileListener;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Computes the most records of each job that any machine has held. It parses the bytes that real
 * workers write to their block files, and adds the buffers of the attempts that run at that
 * instant. Files that a power loss brings back do not count, as the guarantees state.
 */
final class CapChecker {
  private static final Pattern BLOCK_FILE_NAME =
      Pattern.compile("job(\\d+)-([0-9a-f]+)-\\d+\\.block");
  private static final int FOOTER_BYTES = 36;
  private static final int KIND_OFFSET = 16;

  /** A change of the records in one file, and the job's buffered records on that machine. */
  private record Change(WorkerHost worker, BlockKey key, long addedRecords, long bufferedRecords) {}

  private static final class BlockFile {
    final BlockKey key;
    final ByteArrayOutputStream content = new ByteArrayOutputStream();
    long parsedBytes;
    long recordCount;

    BlockFile(BlockKey key) {
      this.key = key;
    }
  }

  private final List<Change> changes = new ArrayList<>();

  /** Only the trailer tells a block's kind, so the totals are computed at the end. */
  private final Map<BlockKey, BlockKind> kindsByKey = new HashMap<>();

  CapChecker(SimulatedCluster cluster) {
    for (SimulatedNode<?> node : cluster.getNodes()) {
      if (node instanceof WorkerHost worker) {
        worker.getMachine().getDisk().addListener(new DiskObserver(worker));
      }
    }
  }

  /** Returns the peak of a job. A block that was never finished counts as capped. */
  long computePeakRecords(long jobId) {
    Map<WorkerHost, Long> storedRecords = new HashMap<>();
    long peakRecords = 0;
    for (Change change : changes) {
      if (change.key().jobId() == jobId
          && kindsByKey.getOrDefault(change.key(), BlockKind.CAPPED) == BlockKind.CAPPED) {
        long recordCount = storedRecords.merge(change.worker(), change.addedRecords(), Long::sum);
        peakRecords = Math.max(peakRecords, recordCount + change.bufferedRecords());
      }
    }
    return peakRecords;
  }

  private final class DiskObserver implements FileListener {
    private final WorkerHost worker;
    private final Map<Long, BlockFile> filesByInode = new HashMap<>();

    DiskObserver(WorkerHost worker) {
      this.worker = worker;
    }

    @Override
    public void recordCreation(long inodeNumber, Path path) {
      Matcher name = BLOCK_FILE_NAME.matcher(String.valueOf(path.getFileName()));
      if (name.matches()) {
        filesByInode.put(
            inodeNumber,
            new BlockFile(
                new BlockKey(
                    Long.parseLong(name.group(1)), Long.parseUnsignedLong(name.group(2), 16))));
      }
    }

    @Override
    public void recordWrite(long inodeNumber, long position, ByteBuffer bytes) {
      BlockFile file = filesByInode.get(inodeNumber);
      // A rewrite after a failed fsync adds nothing.
      if (file == null || position != file.content.size()) {
        return;
      }
      byte[] appended = new byte[bytes.remaining()];
      bytes.get(appended);
      file.content.writeBytes(appended);
      MemorySegment content = MemorySegment.ofArray(file.content.toByteArray());
      long previousCount = file.recordCount;
      while (PageFormat.isValidPage(
          content, file.parsedBytes, file.key.getPageSalt(file.recordCount))) {
        file.recordCount += PageFormat.getRowCount(content, file.parsedBytes);
        file.parsedBytes += PageFormat.getByteCount(content, file.parsedBytes);
      }
      long footerOffset = content.byteSize() - FOOTER_BYTES;
      if (footerOffset >= file.parsedBytes
          && content.get(PageFormat.INT64, footerOffset + Long.BYTES) == file.key.blockId()) {
        kindsByKey.put(
            file.key,
            BlockKind.values()[content.get(PageFormat.INT32, footerOffset + KIND_OFFSET)]);
      }
      WorkerNode node = worker.findService();
      changes.add(
          new Change(
              worker,
              file.key,
              file.recordCount - previousCount,
              node == null ? 0 : node.countBufferedRecords(file.key.jobId())));
    }

    @Override
    public void recordDeletion(long inodeNumber) {
      BlockFile file = filesByInode.remove(inodeNumber);
      if (file != null) {
        changes.add(new Change(worker, file.key, -file.recordCount, 0));
      }
    }
  }
}
