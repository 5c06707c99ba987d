package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.protocol.message.TaskWork;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Computes the SHA-256 and the size of the bytes written to it. */
final class DigestSink extends OutputStream {
  private final MessageDigest digest;
  private long byteCount;

  DigestSink() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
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

  TaskWork.TableDigest finishDigest() {
    return new TaskWork.TableDigest(HexFormat.of().formatHex(digest.digest()), byteCount);
  }
}
