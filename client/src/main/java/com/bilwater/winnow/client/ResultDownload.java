package com.bilwater.winnow.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Copies one result table from a response to a file, and checks its digest. */
final class ResultDownload implements CoordinatorConnection.ResponseReader<Long> {
  private static final int BUFFER_BYTES = 128 * 1024;

  private final AtomicFile file;
  private final @Nullable String expectedDigest;

  ResultDownload(AtomicFile file, @Nullable String expectedDigest) {
    this.file = file;
    this.expectedDigest = expectedDigest;
  }

  /** Replaces the contents of the file and returns its size in bytes. */
  @Override
  public Long readResponse(InputStream body) throws IOException {
    file.truncate();
    MessageDigest digest = createDigest();
    byte[] buffer = new byte[BUFFER_BYTES];
    long byteCount = 0;
    int length;
    while ((length = body.readNBytes(buffer, 0, buffer.length)) > 0) {
      digest.update(buffer, 0, length);
      file.writeBytes(ByteBuffer.wrap(buffer, 0, length));
      byteCount += length;
    }
    String actualDigest = HexFormat.of().formatHex(digest.digest());
    if (expectedDigest != null && !expectedDigest.equals(actualDigest)) {
      throw new IOException(
          "The %d downloaded bytes have SHA-256 %s but the published digest is %s"
              .formatted(byteCount, actualDigest, expectedDigest));
    }
    return byteCount;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
