package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.input.InputFile;

/**
 * A byte range of the file at {@code location} that the client must PUT to {@code url}, which is a
 * worker's {@code /v1/uploads/JOB/EPOCH/BLOCK?driver=WORKER_ID}. After any failure the client lists
 * the chunks again, until the job leaves LOADING.
 *
 * @param file the file as it was offered, which the client's must equal
 */
public record UploadChunk(String location, long offset, long length, String url, InputFile file) {}
