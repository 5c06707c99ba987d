package com.bilwater.winnow.protocol.api;

/**
 * A byte range of the file at {@code location} that the client must PUT to {@code url}, which is a
 * worker's {@code /v1/uploads/JOB/EPOCH/BLOCK?driver=WORKER_ID}. After any failure the client lists
 * the chunks again, until the job leaves LOADING.
 */
public record UploadChunk(String location, long offset, long length, String url) {}
