package com.bilwater.winnow.protocol.message;

import java.util.List;

/** The requests with which a successor driver finds the work of its predecessors. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface AdoptionMessage extends Message {
  /**
   * Makes the running attempts of earlier drivers work for this one, and then acts like {@link
   * BlockMessage.ListBlocks}. The reply is a {@link WorkerInventory}.
   */
  record TakeOver(JobLease lease, String driverAddress) implements AdoptionMessage {}

  /** What a worker has of one job. No attempt is in both {@code outputs} and {@code attempts}. */
  record WorkerInventory(
      BlockMessage.BlockList blocks,
      List<OutputEntry> outputs,
      List<PlanRecord> plans,
      List<RunningAttempt> attempts)
      implements AdoptionMessage {}

  /** An {@link OutputRecord} of {@code recordBytes}, without its summary and its run table. */
  record OutputEntry(
      TaskIdentity identity, long attemptId, long digest, long[] blockIds, int recordBytes) {}

  /**
   * An attempt that now works for the successor; see {@link Attempt}.
   *
   * @param maxBufferedRecords see {@link Provenance}
   * @param requestedGrantCount the index of its next {@link DriverMessage.RequestGrant}
   * @param ranges those of all its grants, without copy targets: it no longer copies their blocks
   */
  record RunningAttempt(
      long attemptId,
      TaskIdentity identity,
      long bufferedRecords,
      long writeBufferRecords,
      long prefetchRecords,
      int maxThreadCount,
      long maxBufferedRecords,
      int requestedGrantCount,
      List<WriteGrant.Range> ranges) {}

  /** Asks for the {@link OutputRecords} of {@code attemptIds}. */
  record GetOutputRecords(JobLease lease, List<Long> attemptIds) implements AdoptionMessage {}

  /** The requested records that the worker still has. */
  record OutputRecords(List<OutputRecord> records) implements AdoptionMessage {}
}
