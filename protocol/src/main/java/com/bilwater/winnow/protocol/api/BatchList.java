package com.bilwater.winnow.protocol.api;

import java.util.List;

/** The reply to {@code GET /v1/batches}, in the order of their first submissions. */
public record BatchList(List<BatchStatus> batches) {}
