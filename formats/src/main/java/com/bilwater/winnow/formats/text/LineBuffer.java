package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Buffers a text stream and finds its lines, which end with LF, CRLF or CR. The array has {@link
 * #PADDING_BYTES} unused bytes at both ends, so parsers may load whole words around any field.
 */
public final class LineBuffer {
  static final int MAX_LINE_BYTES = 256 * 1024;
  static final int PADDING_BYTES = 64;

  private static final int MIN_CAPACITY = 2 * 1024;
  private static final int MAX_INITIAL_CAPACITY = 128 * 1024;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private final InputStream input;
  private byte[] bytes;
  private long arrayOffset;
  private int position = PADDING_BYTES;
  private int limit = PADDING_BYTES;
  private int lineStart = PADDING_BYTES;
  private int lineEnd = PADDING_BYTES;
  private boolean exhausted;
  private boolean requiresTerminators;
  private Runnable unterminatedLineListener = () -> {};
  private boolean keepsInnerByteOrderMarks;

  /** Buffers about {@code expectedBytes} of a stream whose first byte has {@code startOffset}. */
  LineBuffer(InputStream input, long startOffset, long expectedBytes) {
    this.input = input;
    bytes =
        new byte
            [Math.clamp(expectedBytes, 0, MAX_INITIAL_CAPACITY - MIN_CAPACITY)
                + MIN_CAPACITY
                + 2 * PADDING_BYTES];
    arrayOffset = startOffset - PADDING_BYTES;
  }

  /** Makes a last line without a terminator an error. */
  void requireTerminators() {
    requiresTerminators = true;
  }

  void setUnterminatedLineListener(Runnable listener) {
    unterminatedLineListener = listener;
  }

  /** Makes a byte order mark part of its line, unless it starts the file. */
  void keepInnerByteOrderMarks() {
    keepsInnerByteOrderMarks = true;
  }

  /**
   * Returns whether a byte order mark, which concatenation leaves in a file, is at {@code start}.
   */
  static boolean hasByteOrderMark(byte[] bytes, int start, int end) {
    return bytes[start] == BYTE_ORDER_MARK[0]
        && end - start >= BYTE_ORDER_MARK.length
        && Arrays.equals(
            bytes,
            start,
            start + BYTE_ORDER_MARK.length,
            BYTE_ORDER_MARK,
            0,
            BYTE_ORDER_MARK.length);
  }

  /** Returns the array, which every method that reads may replace or shift. */
  byte[] getBytes() {
    return bytes;
  }

  /** Returns the array index of the first unconsumed byte. */
  int getPosition() {
    return position;
  }

  /** Returns the stream offset of the first unconsumed byte. */
  long getOffset() {
    return arrayOffset + position;
  }

  int getLineStart() {
    return lineStart;
  }

  /** Returns the array index of the terminator of the current line. */
  int getLineEnd() {
    return lineEnd;
  }

  public long getLineOffset() {
    return arrayOffset + lineStart;
  }

  String getLineText() {
    return new String(bytes, lineStart, lineEnd - lineStart, StandardCharsets.UTF_8);
  }

  /** Discards the current line, and returns how many of the next {@code byteCount} are buffered. */
  int requestBytes(int byteCount) throws IOException {
    lineStart = position;
    lineEnd = position;
    int requiredBytes = Math.min(byteCount, (bytes.length - 2 * PADDING_BYTES) / 2);
    while (limit - position < requiredBytes && !exhausted) {
      fillBuffer();
    }
    return Math.min(byteCount, limit - position);
  }

  void consumeBytes(int byteCount) {
    position += byteCount;
  }

  /** Consumes the next line, without a byte order mark; returns false at the end of the stream. */
  public boolean readLine() throws IOException {
    requestBytes(BYTE_ORDER_MARK.length);
    if (hasByteOrderMark(bytes, position, limit)
        && (getOffset() == 0 || !keepsInnerByteOrderMarks)) {
      position += BYTE_ORDER_MARK.length;
    }
    lineStart = position;
    return extendLine();
  }

  /** Appends the next line to the current one; returns false at the end of the stream. */
  boolean extendLine() throws IOException {
    long startOffset = getOffset();
    position = findTerminator();
    // The byte after a terminator is needed too, to recognize CRLF.
    while (position + 1 >= limit && !exhausted && position - lineStart <= MAX_LINE_BYTES) {
      fillBuffer();
      position = findTerminator();
    }
    if (position - lineStart > MAX_LINE_BYTES) {
      throw new LineException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "the line is longer than the limit of %d bytes; check that the file is text with one record per line and that its quotes are closed"
              .formatted(MAX_LINE_BYTES));
    }
    lineEnd = position;
    if (position < limit) {
      position +=
          position + 1 < limit && bytes[position] == '\r' && bytes[position + 1] == '\n' ? 2 : 1;
    } else if (requiresTerminators && lineEnd > lineStart) {
      throw new LineException(
          ErrorCode.INPUT_INCOMPLETE,
          "the last line %s has no line terminator, so it may be partly written; submit the job when the file is complete, or end the file with a line break"
              .formatted(InputErrors.quoteText(getLineText())));
    } else if (lineEnd > lineStart) {
      unterminatedLineListener.run();
    }
    return getOffset() > startOffset;
  }

  /** Makes the current line the next one again. */
  void unreadLine() {
    position = lineStart;
  }

  private int findTerminator() {
    int index = position;
    while (index < limit && bytes[index] != '\n' && bytes[index] != '\r') {
      index++;
    }
    return index;
  }

  private void fillBuffer() throws IOException {
    int shift = lineStart - PADDING_BYTES;
    if (shift > 0) {
      System.arraycopy(bytes, lineStart, bytes, PADDING_BYTES, limit - lineStart);
      arrayOffset += shift;
      lineStart -= shift;
      lineEnd -= shift;
      position -= shift;
      limit -= shift;
    } else if (limit == bytes.length - PADDING_BYTES) {
      bytes = Arrays.copyOf(bytes, Math.min(2 * bytes.length, MAX_LINE_BYTES + MIN_CAPACITY));
    }
    int byteCount = input.read(bytes, limit, bytes.length - PADDING_BYTES - limit);
    exhausted = byteCount < 0;
    limit += Math.max(0, byteCount);
  }
}
