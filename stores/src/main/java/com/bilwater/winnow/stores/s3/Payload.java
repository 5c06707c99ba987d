package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.result.DigestSink;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * The body of a request, which is generated again for each attempt instead of being buffered.
 *
 * @param digest the SHA-256 in hexadecimal, against which the server checks what it receives
 */
public record Payload(long byteCount, String digest, Content content) {
  /** Writes the same bytes on every call. */
  @FunctionalInterface
  public interface Content {
    void writeTo(OutputStream output) throws IOException;
  }

  /** Generates {@code content} once, to learn its size and digest. */
  public static Payload measureContent(Content content) {
    DigestSink sink = new DigestSink();
    try {
      content.writeTo(sink);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Payload(sink.getByteCount(), sink.finishDigest(), content);
  }
}
