package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.input.InputFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * A stream over a byte range of a source, which it reads sequentially. Only small reads are
 * buffered. Closing it leaves the source open.
 *
 * <p>A failure of the source surfaces as {@code INPUT_UNREADABLE}, which distinguishes it from the
 * {@link IOException} that a decoder throws for corrupt data.
 */
public final class SourceInputStream extends InputStream {
  /** The least that one read requests from the source. */
  public static final int LOOKAHEAD_BYTES = 1024;

  private final InputFile file;
  private final ByteSource source;
  private final long endByte;
  private final ByteBuffer lookahead = ByteBuffer.allocate(LOOKAHEAD_BYTES).limit(0);
  private long sourcePosition;

  public SourceInputStream(InputFile file, ByteSource source, long startByte, long endByte) {
    this.file = file;
    this.source = source;
    this.endByte = endByte;
    sourcePosition = startByte;
  }

  /** Returns the file offset of the next byte. */
  public long getPosition() {
    return sourcePosition - lookahead.remaining();
  }

  public long getRemainingBytes() {
    return endByte - getPosition();
  }

  @Override
  public int available() {
    return Math.clamp(getRemainingBytes(), 0, Integer.MAX_VALUE);
  }

  @Override
  public long skip(long byteCount) {
    long skippedCount = Math.clamp(byteCount, 0, getRemainingBytes());
    sourcePosition = getPosition() + skippedCount;
    lookahead.limit(0);
    return skippedCount;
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

  /** Fills {@code target}, and returns the byte count, which is smaller only at the range's end. */
  public int fillSegment(MemorySegment target) {
    ByteBuffer buffer = target.asByteBuffer();
    while (buffer.hasRemaining() && getRemainingBytes() > 0) {
      readBytes(buffer);
    }
    return buffer.position();
  }

  private int readBytes(ByteBuffer target) {
    if (getRemainingBytes() <= 0) {
      return -1;
    }
    if (!lookahead.hasRemaining()) {
      if (target.remaining() >= LOOKAHEAD_BYTES) {
        return readSource(target);
      }
      readSource(lookahead.clear());
      lookahead.flip();
    }
    int byteCount = Math.min(target.remaining(), lookahead.remaining());
    target.put(lookahead.slice(lookahead.position(), byteCount));
    lookahead.position(lookahead.position() + byteCount);
    return byteCount;
  }

  private int readSource(ByteBuffer target) {
    int limit = target.limit();
    try {
      target.limit((int) Math.min(limit, target.position() + (endByte - sourcePosition)));
      int byteCount = source.readBytes(sourcePosition, target);
      if (byteCount < 0) {
        throw new EOFException(
            "the file ends at byte %d, before byte %d".formatted(sourcePosition, endByte));
      }
      sourcePosition += byteCount;
      return byteCount;
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    } finally {
      target.limit(limit);
    }
  }
}
