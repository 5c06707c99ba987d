package com.bilwater.winnow.core.result;

import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes the published digest of the CSV text written to it. That is the text's SHA-256, unless
 * the table was hashed in segments; see {@link #combineDigests}.
 */
public final class TableDigestSink extends OutputStream {
  private final List<Long> segmentByteCounts;
  private final List<String> segmentDigests = new ArrayList<>();
  private DigestSink segment = new DigestSink();

  /** {@code segmentByteCounts} is empty for a table without segments. */
  public TableDigestSink(List<Long> segmentByteCounts) {
    this.segmentByteCounts = segmentByteCounts;
  }

  /** Returns the only digest, or else the SHA-256 of the hexadecimal digests as lines of text. */
  public static String combineDigests(List<String> segmentDigests) {
    if (segmentDigests.size() == 1) {
      return segmentDigests.getFirst();
    }
    DigestSink lines = new DigestSink();
    segmentDigests.forEach(
        digest -> lines.write((digest + "\n").getBytes(StandardCharsets.US_ASCII)));
    return lines.finishDigest();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    int position = offset;
    // The last segment takes all remaining bytes, so that a longer text has another digest.
    while (segmentDigests.size() + 1 < segmentByteCounts.size()) {
      long missingBytes = segmentByteCounts.get(segmentDigests.size()) - segment.getByteCount();
      if (offset + length - position < missingBytes) {
        break;
      }
      segment.write(bytes, position, (int) missingBytes);
      position += (int) missingBytes;
      segmentDigests.add(segment.finishDigest());
      segment = new DigestSink();
    }
    segment.write(bytes, position, offset + length - position);
  }

  /** Returns the digest in hexadecimal; call it once, after the last write. */
  public String finishDigest() {
    segmentDigests.add(segment.finishDigest());
    return combineDigests(segmentDigests);
  }
}
