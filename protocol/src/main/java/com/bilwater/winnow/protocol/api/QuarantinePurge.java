package com.bilwater.winnow.protocol.api;

import java.util.List;

/**
 * What the workers have deleted from their quarantines.
 *
 * @param skippedWorkerIds the workers that are down or have not finished in time
 */
public record QuarantinePurge(long fileCount, long byteCount, List<String> skippedWorkerIds) {}
