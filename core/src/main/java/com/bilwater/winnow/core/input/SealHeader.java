package com.bilwater.winnow.core.input;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The first line of a seal, which is a {@code SuccessMarker} that lists its export's parts.
 *
 * @param shardCount the number of directories on the workers' disks that form the export, or 0 if
 *     the sealed directory is not such a shard
 * @param byteCount the sum of the parts' sizes
 */
public record SealHeader(
    String inputVersion, int shardIndex, int shardCount, long partCount, long byteCount) {
  private static final int MAX_VERSION_LENGTH = 200;
  private static final Pattern VERSION =
      Pattern.compile("[^\\p{Cc}]{1," + MAX_VERSION_LENGTH + "}");
  private static final Pattern LINE =
      Pattern.compile(
          "winnow-seal-[12](?: shard=(\\d{1,9})/([1-9]\\d{0,8}))? parts=(\\d{1,18})"
              + " bytes=(\\d{1,18}) input-version=("
              + VERSION
              + ")");

  /** Throws unless a seal can hold {@code inputVersion}. */
  public static void validateVersion(String inputVersion) {
    requireValid(
        VERSION.matcher(inputVersion).matches(),
        "--input-version",
        "'" + inputVersion + "'",
        "from 1 to " + MAX_VERSION_LENGTH + " characters, without control characters");
  }

  /** Returns nothing for the first line of a marker with other content. */
  public static Optional<SealHeader> parseLine(String line) {
    return Optional.of(LINE.matcher(line))
        .filter(Matcher::matches)
        .map(
            fields ->
                new SealHeader(
                    fields.group(5),
                    Integer.parseInt(Objects.requireNonNullElse(fields.group(1), "0")),
                    Integer.parseInt(Objects.requireNonNullElse(fields.group(2), "0")),
                    Long.parseLong(fields.group(3)),
                    Long.parseLong(fields.group(4))))
        .filter(header -> header.shardIndex < Math.max(1, header.shardCount));
  }

  /** Returns whether the seal that starts with {@code line} has a checksum of each part. */
  public static boolean hasChecksums(String line) {
    return line.startsWith("winnow-seal-2 ");
  }

  public String formatLine(boolean checksummed) {
    return (checksummed ? "winnow-seal-2" : "winnow-seal-1")
        + (shardCount == 0 ? "" : " shard=" + shardIndex + "/" + shardCount)
        + " parts="
        + partCount
        + " bytes="
        + byteCount
        + " input-version="
        + inputVersion;
  }
}
