package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.codec.RecordCodec;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The first 128 bits of a SHA-256 over everything that determines an output or a plan. */
public record TaskKey(long high, long low) {
  /** The start of every derivation. */
  public static final TaskKey ROOT = new TaskKey(0, 0);

  /** Returns the key of {@code value} within this key. Each record class has its own key space. */
  public <T extends Record> TaskKey deriveKey(Class<T> type, T value) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK has no SHA-256", e);
    }
    digest.update(
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
            .putLong(high)
            .putLong(low)
            .putInt(type.getName().hashCode())
            .flip());
    ByteBuffer hash = ByteBuffer.wrap(digest.digest(RecordCodec.encode(type, value)));
    return new TaskKey(hash.getLong(), hash.getLong());
  }
}
