package com.bilwater.winnow.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a job's input was read.
 *
 * @param metric {@code euclidean} or {@code geographic} for points; null for a graph
 */
public record InputReport(
    List<String> columns,
    int fileCount,
    long byteCount,
    long recordCount,
    @Nullable String metric) {}
