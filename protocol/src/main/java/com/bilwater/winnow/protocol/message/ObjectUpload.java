package com.bilwater.winnow.protocol.message;

/** A multipart upload that a release before 4.0.0 has logged. Its other components are ignored. */
public record ObjectUpload(String uploadId) {}
