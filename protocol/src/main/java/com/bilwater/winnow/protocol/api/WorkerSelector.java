package com.bilwater.winnow.protocol.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/workers/drain}, {@code /undrain} and {@code /remove}, which return a
 * {@link ClusterStatus} of the selected workers. Exactly one component is set.
 */
public record WorkerSelector(@Nullable String workerId, @Nullable String rack) {}
