package com.bilwater.winnow.protocol.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/batches/cancel}.
 *
 * @param cancellationId equal in all attempts, so that a delayed one cancels no later run
 */
public record BatchSelector(String batchId, @Nullable String cancellationId) {}
