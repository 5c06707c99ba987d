package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.job.InputFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** An unbuffered stream over a byte range of a source. Closing it leaves the source open. */
public final class SourceInputStream extends InputStream {
  private final InputFile file;
  private final ByteSource source;
  private final long endByte;
  private long position;

  SourceInputStream(InputFile file, ByteSource source, long startByte, long endByte) {
    this.file = file;
    this.source = source;
    this.endByte = endByte;
    position = startByte;
  }

  /** Returns the file offset of the next byte. */
  public long getPosition() {
    return position;
  }

  @Override
  public int read() {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : value[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    return length == 0 ? 0 : readBytes(ByteBuffer.wrap(target, offset, length));
  }

  /**
   * Reads into {@code target} and returns the byte count, or -1 at the end of the range.
   *
   * @throws WinnowException if the source fails, which distinguishes it from the {@link
   *     IOException} that a decoder throws for corrupt data
   */
  public int readBytes(ByteBuffer target) {
    if (position >= endByte) {
      return -1;
    }
    int limit = target.limit();
    try {
      target.limit((int) Math.min(limit, target.position() + (endByte - position)));
      int byteCount = source.readBytes(position, target);
      if (byteCount < 0) {
        throw new EOFException(
            "the file ends at byte %d, before byte %d".formatted(position, endByte));
      }
      position += byteCount;
      return byteCount;
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    } finally {
      target.limit(limit);
    }
  }
}
