package com.bilwater.winnow.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * The multipart upload of one table. It is logged before its first part, and drivers write and
 * complete no other.
 *
 * @param previousEntityTag the tag of the only object that it may replace, or empty for none
 * @param previousDigest the digest of that object, or empty for none; null before release 3.0.0.
 *     Beside a primary object of release 2.0.0, it is the digest of that object's own extra table.
 * @param previousResultDigests the result digests of that object; null for an extra table, and
 *     before release 3.0.0
 */
public record ObjectUpload(
    String uploadId,
    String previousEntityTag,
    @Nullable String previousDigest,
    @Nullable String previousResultDigests) {
  public ObjectUpload(String uploadId, String previousEntityTag) {
    this(uploadId, previousEntityTag, null, null);
  }

  /** Primary objects of different results have the same {@code entityTag} if their bytes match. */
  public boolean canReplace(String entityTag, String resultDigests) {
    return entityTag.equals(previousEntityTag)
        && (previousResultDigests == null || previousResultDigests.equals(resultDigests));
  }
}
