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
    MessageDigest digest = createDigest();
    digest.update(
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
            .putLong(high)
            .putLong(low)
            .putInt(type.getName().hashCode())
            .flip());
    return fromHash(digest.digest(RecordCodec.encode(type, value)));
  }

  /** Returns a SHA-256, for a value with too many parts to derive a key for each. */
  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK has no SHA-256", e);
    }
  }

  public static TaskKey fromHash(byte[] sha256) {
    ByteBuffer hash = ByteBuffer.wrap(sha256);
    return new TaskKey(hash.getLong(), hash.getLong());
  }
}
