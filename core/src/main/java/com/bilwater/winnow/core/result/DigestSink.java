package com.bilwater.winnow.core.result;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Computes the SHA-256 and the size of the bytes written to it. */
public final class DigestSink extends OutputStream {
  private final MessageDigest digest;
  private long byteCount;

  public DigestSink() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }

  /** Creates an independent sink to which the same bytes have been written as to {@code other}. */
  public DigestSink(DigestSink other) {
    try {
      digest = (MessageDigest) other.digest.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("The SHA-256 provider cannot copy its state", e);
    }
    byteCount = other.byteCount;
  }

  @Override
  public void write(int value) {
    digest.update((byte) value);
    byteCount++;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    digest.update(bytes, offset, length);
    byteCount += length;
  }

  @Override
  public void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  /** Hashes the remaining bytes of {@code bytes}. */
  public void writeBuffer(ByteBuffer bytes) {
    byteCount += bytes.remaining();
    digest.update(bytes);
  }

  /**
   * Returns a stream that writes to {@code output} and adds to this digest, but not to its size.
   */
  public OutputStream observeStream(OutputStream output) {
    return new DigestOutputStream(output, digest);
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the digest in hexadecimal; call it once, after the last write. */
  public String finishDigest() {
    return HexFormat.of().formatHex(digest.digest());
  }
}
