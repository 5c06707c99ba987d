package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.zip.CRC32C;

/** Checksums byte ranges of this worker's copies of input parts, or of uploaded ones. */
record ChecksumTask(
    AttemptContext context,
    ByteSourceOpener opener,
    ReadSession session,
    MemoryReservation memory) {
  /** Small enough that the checksum reads what the system call left in the L2 cache. */
  private static final int BUFFER_BYTES = 256 << 10;

  static long getMemoryBytes(TaskWork.ChecksumSplits work) {
    boolean uploaded = work.splits().stream().anyMatch(split -> split.source().chunks() != null);
    return (long) BUFFER_BYTES + (uploaded ? UploadedFileSource.BUFFER_BYTES : 0);
  }

  byte[] checksumSplits(TaskWork.ChecksumSplits work) {
    MemorySegment buffers = memory.allocateBytes("checksum buffer", getMemoryBytes(work));
    long[] checksums =
        work.splits().stream().mapToLong(split -> checksumSplit(split, buffers)).toArray();
    return RecordCodec.encode(TaskWork.Checksums.class, new TaskWork.Checksums(checksums));
  }

  private long checksumSplit(TaskWork.SourceSplit split, MemorySegment buffers) {
    MemorySegment buffer = buffers.asSlice(0, BUFFER_BYTES);
    List<TaskWork.StoredChunk> chunks = split.source().chunks();
    InputFile file = split.source().file();
    CRC32C checksum = new CRC32C();
    try (ByteSource source =
        chunks == null
            ? opener.openFile(file)
            : new UploadedFileSource(file, chunks, session, buffers.asSlice(BUFFER_BYTES))) {
      SourceInputStream input = new SourceInputStream(file, source, split.start(), split.end());
      try {
        while (input.getRemainingBytes() > 0) {
          context.checkCancellation();
          checksum.update(buffer.asByteBuffer().limit(input.fillSegment(buffer)));
        }
      } catch (WinnowException failure) {
        // A file that was truncated meanwhile has changed, and is not unreadable.
        source.checkUnchanged();
        throw failure;
      }
      source.checkUnchanged();
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    }
    return checksum.getValue();
  }
}
