package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.io.DiskPermit;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads a range of a block file sequentially. */
public final class FileRangeReader {
  private final FileChannel file;
  private final long endOffset;
  private long offset;

  public FileRangeReader(FileChannel file, long offset, long byteCount) {
    this.file = file;
    this.offset = offset;
    endOffset = offset + byteCount;
  }

  public long getRemainingBytes() {
    return endOffset - offset;
  }

  /** Fills {@code destination} up to its limit. */
  public void readFully(ByteBuffer destination) throws IOException {
    while (destination.hasRemaining()) {
      int byteCount;
      DiskPermit permit = DiskPermit.acquirePermit();
      try (permit) {
        byteCount = file.read(destination, offset);
      } catch (IOException e) {
        // An interrupt closes the channel.
        throw file.isOpen() ? new UnreadableBlockException(e) : e;
      }
      if (byteCount < 0) {
        throw new CorruptBlockException("The file is truncated before offset " + offset);
      }
      offset += byteCount;
    }
  }
}
