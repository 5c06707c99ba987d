package com.bilwater.winnow.protocol.message;

/**
 * The output of a successful attempt, which a worker keeps for a successor driver. It proves no
 * replica of the blocks that it names.
 *
 * @param runMillis lets a successor recognize the stragglers among the other tasks
 */
public record OutputRecord(
    TaskIdentity identity, long attemptId, long runMillis, TaskOutput output) {
  /** Returns the entry of this record, whose encoding has {@code recordBytes}. */
  public AdoptionMessage.OutputEntry createEntry(int recordBytes) {
    long[] blockIds =
        output.streams().stream()
            .flatMap(stream -> stream.blocks().stream())
            .mapToLong(BlockInfo::blockId)
            .toArray();
    return new AdoptionMessage.OutputEntry(
        identity, attemptId, output.digest(), blockIds, recordBytes);
  }
}
