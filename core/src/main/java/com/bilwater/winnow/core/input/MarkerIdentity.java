package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes one export's {@code SuccessMarker} from those of other exports at its location.
 *
 * @param version see {@code MarkerFile.version}
 * @param seal set if the job has an input version
 * @param inputAbsent whether a worker lacks a {@code worker://} path and has this marker beside it,
 *     which is the input's marker only if the path is a file on other workers
 * @param realLocation the marker's location with its links resolved; null from an earlier client
 * @param modificationMillis by the clock of its storage; null from an earlier client
 * @param partChecksums the sealed CRC-32C of each listed part in their order, as 8 hexadecimal
 *     digits each; null unless the seal has checksums
 */
public record MarkerIdentity(
    String version,
    @Nullable SealHeader seal,
    boolean inputAbsent,
    @Nullable String realLocation,
    @Nullable Long modificationMillis,
    @Nullable String partChecksums) {
  /** The name of a marker's file. */
  public static final String FILE_NAME = "_SUCCESS";

  /** Stands for the checksum of a part that no seal has. */
  public static final long NO_CHECKSUM = -1;

  private static final int CHECKSUM_DIGIT_COUNT = 8;

  public MarkerIdentity(String version, @Nullable SealHeader seal, boolean inputAbsent) {
    this(version, seal, inputAbsent, null, null, null);
  }

  public MarkerIdentity withoutChecksums() {
    return new MarkerIdentity(version, seal, inputAbsent, realLocation, modificationMillis, null);
  }

  /** Returns the {@code partChecksums} for {@code checksums}. */
  public static String formatChecksums(int[] checksums) {
    StringBuilder text = new StringBuilder(CHECKSUM_DIGIT_COUNT * checksums.length);
    Arrays.stream(checksums).forEach(checksum -> text.append(HexFormat.of().toHexDigits(checksum)));
    return text.toString();
  }

  /**
   * Returns the sealed checksum of the listed part at {@code partIndex}, or {@link #NO_CHECKSUM}.
   */
  public static long getChecksum(@Nullable MarkerIdentity marker, int partIndex) {
    if (marker == null || marker.partChecksums == null) {
      return NO_CHECKSUM;
    }
    int start = CHECKSUM_DIGIT_COUNT * partIndex;
    try {
      return HexFormat.fromHexDigitsToLong(
          marker.partChecksums, start, start + CHECKSUM_DIGIT_COUNT);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "upload.marker.part_checksums lacks 8 hexadecimal digits for the file at index "
              + partIndex,
          e);
    }
  }

  /** Returns a hash of the seal if there is one, so that its file's time has no effect. */
  public long computeFingerprint() {
    return seal == null ? computeFileFingerprint() : hashText(seal.formatLine(false));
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
