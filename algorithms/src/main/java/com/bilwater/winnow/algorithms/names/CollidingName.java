package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.job.JobSpec;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * Identifies a name that shares its {@code hash} with another one, in a size that fits the
 * arguments of a task.
 *
 * @param fingerprint differs between the names of one hash
 */
record CollidingName(long hash, long fingerprint) {
  /** No job can set this parameter, because no algorithm declares it. */
  private static final String PARAMETER = "colliding_names";

  record Encoded(List<CollidingName> names) {}

  /** Returns the first 8 bytes of the name's SHA-256. */
  static long computeFingerprint(byte[] bytes, int offset, int length) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(bytes, offset, length);
      return ByteBuffer.wrap(digest.digest()).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static Map<String, String> encodeParameters(List<CollidingName> names) {
    byte[] bytes = RecordCodec.encode(Encoded.class, new Encoded(names));
    return Map.of(PARAMETER, Base64.getEncoder().encodeToString(bytes));
  }

  /** Returns the names with which the job was restarted, or none. */
  static List<CollidingName> decodeParameters(JobSpec spec) {
    String value = spec.parameters().get(PARAMETER);
    return value == null
        ? List.of()
        : RecordCodec.decode(Encoded.class, Base64.getDecoder().decode(value)).names();
  }
}
