package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ParameterChecks;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/** The bucket and the key, or key prefix, of an {@code s3://BUCKET/KEY} location. */
public record S3Location(String bucket, String key) {
  public static final String SCHEME = "s3://";
  static final int MAX_KEY_BYTES = 1024;

  private static final Pattern BUCKET = Pattern.compile("[a-z0-9][a-z0-9._-]{1,62}");

  /** Leaves room for the name of an extra table. */
  private static final int MAX_OUTPUT_KEY_BYTES = MAX_KEY_BYTES - 64;

  /** Splits {@code location}, which starts with {@link #SCHEME}. */
  static S3Location parseLocation(String location) {
    String[] parts = location.substring(SCHEME.length()).split("/", 2);
    return new S3Location(parts[0], parts.length == 2 ? parts[1] : "");
  }

  /** Throws unless {@code output} names an object that a job may ask the workers to write. */
  public static void validateOutput(String output) {
    S3Location location =
        output.startsWith(SCHEME) ? parseLocation(output) : new S3Location("", "");
    ParameterChecks.requireValid(
        location.isWellFormed()
            && !("/" + location.key + "/").matches("(?s).*(/\\.?/|\\p{Cntrl}).*")
            && location.key.getBytes(StandardCharsets.UTF_8).length <= MAX_OUTPUT_KEY_BYTES,
        "output",
        "'" + output + "'",
        "s3://BUCKET/KEY, with a key of at most %d bytes that has no control character and no empty, \".\" or \"..\" segment"
            .formatted(MAX_OUTPUT_KEY_BYTES));
  }

  /** Returns whether {@code location} is one of {@code roots} or is below one. */
  public static boolean isUnderRoots(String location, List<String> roots) {
    return roots.stream()
        .anyMatch(root -> (location + "/").startsWith(root.endsWith("/") ? root : root + "/"));
  }

  /** Rejects "..", because a server or proxy may resolve it and so leave a root. */
  boolean isWellFormed() {
    return BUCKET.matcher(bucket).matches() && !("/" + key + "/").contains("/../");
  }

  String formatLocation() {
    return SCHEME + bucket + "/" + key;
  }
}
