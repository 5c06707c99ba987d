package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** Checksums byte ranges of this worker's copies of input parts. */
record ChecksumTask(AttemptContext context, ByteSourceOpener opener, MemoryReservation memory) {
  /** Small enough that the checksum reads what the system call left in the L2 cache. */
  static final int BUFFER_BYTES = 256 << 10;

  byte[] checksumSplits(TaskWork.ChecksumSplits work) {
    MemorySegment buffer = memory.allocateBytes("checksum buffer", BUFFER_BYTES);
    long[] checksums =
        work.splits().stream().mapToLong(split -> checksumSplit(split, buffer)).toArray();
    return RecordCodec.encode(TaskWork.Checksums.class, new TaskWork.Checksums(checksums));
  }

  private long checksumSplit(TaskWork.SourceSplit split, MemorySegment buffer) {
    InputFile file = split.source().file();
    CRC32C checksum = new CRC32C();
    try (ByteSource source = opener.openFile(file)) {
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
