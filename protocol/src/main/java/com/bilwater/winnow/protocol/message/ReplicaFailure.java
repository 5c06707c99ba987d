package com.bilwater.winnow.protocol.message;

/**
 * A replica that could not be read.
 *
 * @param missing true if the worker answered that the block is absent or corrupt; false if the
 *     worker was unreachable
 */
public record ReplicaFailure(long blockId, String address, boolean missing) {}
