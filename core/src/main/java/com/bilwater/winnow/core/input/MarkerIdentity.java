package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.hash.Hashing;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes one export's {@code SuccessMarker} from those of other exports at its location.
 * Identities are compared for equality only, so no clock matters.
 *
 * @param version see {@code MarkerFile.version}
 * @param seal set if the job has an input version
 * @param inputAbsent whether a worker lacks a {@code worker://} path and has this marker beside it,
 *     which is the input's marker only if the path is a file on other workers
 */
public record MarkerIdentity(String version, @Nullable SealHeader seal, boolean inputAbsent) {
  /** The name of a marker's file. */
  public static final String FILE_NAME = "_SUCCESS";

  /** Returns a hash of the seal if there is one, so that its file's time has no effect. */
  public long computeFingerprint() {
    return seal == null ? computeFileFingerprint() : hashText(seal.formatLine());
  }

  /** Returns the fingerprint that this marker has for a job without an input version. */
  public long computeFileFingerprint() {
    return hashText(version);
  }

  /** The catalog stores these hashes, so the function must not change. */
  public static long hashText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return Hashing.hashBytes(0, bytes, 0, bytes.length);
  }
}
