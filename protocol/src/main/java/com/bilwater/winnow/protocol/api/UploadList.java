package com.bilwater.winnow.protocol.api;

import java.util.List;

/** The reply to {@code GET /v1/jobs/ID/uploads}; empty while no chunk is due. */
public record UploadList(List<UploadChunk> chunks) {}
