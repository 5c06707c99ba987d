package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.io.DirectIo;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Fills a new file through an aligned buffer. Full buffers bypass the page cache where the file
 * system allows it. Not thread-safe.
 */
final class DirectAppender {
  /** A file that has less than this is not worth a wait for the disk. */
  private static final long MIN_DIRECT_BYTES = 128 << 10;

  private final BlockDirectory directory;
  private final MemorySegment buffer;
  private final Path path;
  private long writtenBytes;
  private long bufferedBytes;

  /** The address and size of {@code buffer} are multiples of {@link DirectIo#ALIGNMENT_BYTES}. */
  DirectAppender(BlockDirectory directory, Path path, MemorySegment buffer) {
    this.directory = directory;
    this.path = path;
    this.buffer = buffer;
  }

  void appendBytes(MemorySegment bytes, FileChannel file) throws IOException {
    for (long offset = 0; offset < bytes.byteSize(); ) {
      long byteCount = Math.min(bytes.byteSize() - offset, buffer.byteSize() - bufferedBytes);
      MemorySegment.copy(bytes, offset, buffer, bufferedBytes, byteCount);
      offset += byteCount;
      bufferedBytes += byteCount;
      if (bufferedBytes == buffer.byteSize()) {
        flushBytes(file);
      }
    }
  }

  /** Writes what is buffered; an ordinary write takes what a direct one cannot. */
  void flushBytes(FileChannel file) throws IOException {
    ByteBuffer bytes = buffer.asSlice(0, bufferedBytes).asByteBuffer();
    int alignedBytes = (int) DirectIo.alignDown(bufferedBytes);
    if (alignedBytes >= MIN_DIRECT_BYTES
        && directory.tryWriteDirectly(path, bytes.slice(0, alignedBytes), writtenBytes)) {
      bytes.position(alignedBytes);
    }
    while (bytes.hasRemaining()) {
      file.write(bytes, writtenBytes + bytes.position());
    }
    writtenBytes += bufferedBytes;
    bufferedBytes = 0;
  }
}
