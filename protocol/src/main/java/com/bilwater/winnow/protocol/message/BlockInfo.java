package com.bilwater.winnow.protocol.message;

/**
 * An immutable block of one job.
 *
 * @param blockId the allocating epoch in the upper 32 bits, and a sequence number
 * @param recordCount 0 for a raw block, which holds a manifest or an uploaded chunk
 * @param capped whether the records count against the input-fraction cap
 */
public record BlockInfo(long blockId, long recordCount, long byteCount, boolean capped) {}
