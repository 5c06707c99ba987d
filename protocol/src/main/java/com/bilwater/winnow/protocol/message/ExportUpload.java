package com.bilwater.winnow.protocol.message;

import java.util.List;

/**
 * The multipart upload of one object. It is logged before its first part, and no other upload gets
 * parts or is completed. The last three components describe the object that existed when it began,
 * and are empty if there was none.
 *
 * @param partCount how many parts the complete object has
 * @param previousTableNames the extra tables that the previous object's metadata names
 */
public record ExportUpload(
    String uploadId,
    int partCount,
    String previousEntityTag,
    String previousExportId,
    List<String> previousTableNames) {}
