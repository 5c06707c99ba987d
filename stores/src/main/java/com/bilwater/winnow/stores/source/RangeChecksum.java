package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.input.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Computes a range's term of its file's CRC-32C from the bytes that a reader reads anyway, in any
 * order. The terms of ranges that partition the file have that CRC as their XOR, because the CRC of
 * A followed by n bytes B is crc(A) x^(8n) + crc(B) over GF(2). Thread-safe.
 */
public final class RangeChecksum {
  private static final int BUFFER_BYTES = 64 << 10;

  /** The generator of CRC-32C. Here the highest bit of a polynomial is its constant term. */
  private static final int POLYNOMIAL = 0x82f63b78;

  /** The element at index k is x^(8 x 2^k). */
  private static final int[] BYTE_SHIFTS = new int[Long.SIZE];

  static {
    BYTE_SHIFTS[0] = Integer.MIN_VALUE >>> Byte.SIZE;
    for (int index = 1; index < BYTE_SHIFTS.length; index++) {
      BYTE_SHIFTS[index] = multiplyPolynomials(BYTE_SHIFTS[index - 1], BYTE_SHIFTS[index - 1]);
    }
  }

  private final InputFile file;
  private final ByteSource source;

  /** The end of each unread part of the range, by its start. */
  private final TreeMap<Long, Long> unreadEndsByStart = new TreeMap<>();

  private int term;

  /** Prepares to checksum {@code range} of the open {@code source}, which its caller closes. */
  public RangeChecksum(InputFile file, ByteSource source, ByteRange range) {
    this.file = file;
    this.source = source;
    addUnreadRange(range.startByte(), range.endByte());
  }

  /** Reads {@code file}, and returns its CRC-32C. */
  public static int computeChecksum(ByteSourceOpener opener, InputFile file) throws IOException {
    try (ByteSource source = opener.openFile(file)) {
      return new RangeChecksum(file, source, new ByteRange(0, file.sizeBytes())).finishTerm();
    }
  }

  /** Returns the source for the reader. Closing it has no effect. */
  public ByteSource getSource() {
    return source instanceof RemoteSource remote
        ? new ObservedRemoteSource(remote)
        : new ObservedSource(source);
  }

  /** Reads the bytes that the reader has skipped, and returns the range's term. */
  public int finishTerm() throws IOException {
    List<ByteRange> gaps = listUnreadRanges();
    if (!gaps.isEmpty()) {
      ByteSource observed = new ObservedSource(source);
      byte[] buffer = new byte[Math.clamp(file.sizeBytes(), 1, BUFFER_BYTES)];
      source.announceRanges(gaps);
      try {
        for (ByteRange gap : gaps) {
          var input = new SourceInputStream(file, observed, gap.startByte(), gap.endByte());
          while (input.getRemainingBytes() > 0) {
            var _ = input.read(buffer, 0, buffer.length);
          }
        }
      } finally {
        // A change of the file outranks any error that it causes.
        source.checkUnchanged();
      }
    }
    return getTerm();
  }

  private synchronized int getTerm() {
    return term;
  }

  private synchronized List<ByteRange> listUnreadRanges() {
    List<ByteRange> ranges = new ArrayList<>();
    unreadEndsByStart.forEach((start, end) -> ranges.add(new ByteRange(start, end)));
    return ranges;
  }

  private void addUnreadRange(long startByte, long endByte) {
    if (startByte < endByte) {
      unreadEndsByStart.put(startByte, endByte);
    }
  }

  /** Adds those of {@code bytes}, which are at {@code position}, that were unread. */
  private synchronized void addBytes(long position, ByteBuffer bytes) {
    long readEnd = position + bytes.remaining();
    for (Map.Entry<Long, Long> unread = unreadEndsByStart.lowerEntry(readEnd);
        unread != null && unread.getValue() > position;
        unread = unreadEndsByStart.lowerEntry(readEnd)) {
      long start = Math.max(position, unread.getKey());
      long end = Math.min(readEnd, unread.getValue());
      CRC32C checksum = new CRC32C();
      checksum.update(bytes.slice((int) (start - position), (int) (end - start)));
      term ^= shiftChecksum((int) checksum.getValue(), file.sizeBytes() - end);
      unreadEndsByStart.remove(unread.getKey());
      addUnreadRange(unread.getKey(), start);
      addUnreadRange(end, unread.getValue());
    }
  }

  /**
   * Returns the term of a range with the CRC {@code checksum} that {@code byteCount} bytes follow.
   */
  public static int shiftChecksum(int checksum, long byteCount) {
    int product = checksum;
    for (long bits = byteCount; bits != 0; bits &= bits - 1) {
      product = multiplyPolynomials(product, BYTE_SHIFTS[Long.numberOfTrailingZeros(bits)]);
    }
    return product;
  }

  private static int multiplyPolynomials(int first, int second) {
    int product = 0;
    int multiple = second;
    for (int bits = first; bits != 0; bits <<= 1) {
      product ^= multiple & (bits >> (Integer.SIZE - 1));
      multiple = (multiple >>> 1) ^ (POLYNOMIAL & -(multiple & 1));
    }
    return product;
  }

  private class ObservedSource implements ByteSource {
    final ByteSource delegate;

    ObservedSource(ByteSource delegate) {
      this.delegate = delegate;
    }

    @Override
    public int readBytes(long position, ByteBuffer target) throws IOException {
      int offset = target.position();
      int byteCount = delegate.readBytes(position, target);
      if (byteCount > 0) {
        addBytes(position, target.slice(offset, byteCount));
      }
      return byteCount;
    }

    @Override
    public void announceRanges(List<ByteRange> ranges) {
      delegate.announceRanges(ranges);
    }

    @Override
    public void checkUnchanged() throws IOException {
      delegate.checkUnchanged();
    }

    @Override
    public void close() throws IOException {
      if (!delegate.equals(source)) {
        delegate.close();
      }
    }
  }

  private final class ObservedRemoteSource extends ObservedSource implements RemoteSource {
    ObservedRemoteSource(RemoteSource delegate) {
      super(delegate);
    }

    @Override
    public ByteSource openConcurrentSource() {
      return new ObservedSource(((RemoteSource) delegate).openConcurrentSource());
    }
  }
}
