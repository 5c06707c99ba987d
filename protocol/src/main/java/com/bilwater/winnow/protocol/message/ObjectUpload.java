package com.bilwater.winnow.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * The multipart upload of one table. It is logged before its first part, and drivers write and
 * complete no other.
 *
 * @param previousEntityTag the tag of the only object that it may replace, or empty for none
 * @param previousDigest the digest of that object, or empty for none; null before release 3.0.0
 */
public record ObjectUpload(
    String uploadId, String previousEntityTag, @Nullable String previousDigest) {
  public ObjectUpload(String uploadId, String previousEntityTag) {
    this(uploadId, previousEntityTag, null);
  }
}
