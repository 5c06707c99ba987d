package com.bilwater.winnow.protocol.api;

/** The body of {@code POST /v1/batches/cancel}. */
public record BatchSelector(String batchId) {}
