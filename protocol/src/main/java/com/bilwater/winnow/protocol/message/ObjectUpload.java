package com.bilwater.winnow.protocol.message;

/**
 * The multipart upload of one table. It is logged before its first part, and drivers write and
 * complete no other.
 *
 * @param previousEntityTag the tag of the only object that it may replace, or empty for none
 */
public record ObjectUpload(String uploadId, String previousEntityTag) {}
