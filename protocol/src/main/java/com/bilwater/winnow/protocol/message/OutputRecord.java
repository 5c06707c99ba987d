package com.bilwater.winnow.protocol.message;

/**
 * The output of a successful attempt, which a worker keeps for a successor driver. It proves no
 * replica of the blocks that it names.
 *
 * @param workBytes see {@link Attempt#workBytes}
 */
public record OutputRecord(
    TaskIdentity identity, long attemptId, long workBytes, TaskOutput output) {}
