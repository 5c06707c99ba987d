package com.bilwater.winnow.protocol.message;

import java.util.List;

/** The requests with which a successor driver finds the work of its predecessors. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface AdoptionMessage extends Message {
  /** Like {@link BlockMessage.ListBlocks}, but the reply is a {@link WorkerInventory}. */
  record TakeOver(JobLease lease) implements AdoptionMessage {}

  /** What a worker has of one job. */
  record WorkerInventory(
      BlockMessage.BlockList blocks, List<OutputEntry> outputs, List<PlanRecord> plans)
      implements AdoptionMessage {}

  /** An {@link OutputRecord} of {@code recordBytes}, without its summary and its run table. */
  record OutputEntry(
      TaskIdentity identity, long attemptId, long digest, long[] blockIds, int recordBytes) {}

  /** Asks for the {@link OutputRecords} of {@code attemptIds}. */
  record GetOutputRecords(JobLease lease, List<Long> attemptIds) implements AdoptionMessage {}

  /** The requested records that the worker still has. */
  record OutputRecords(List<OutputRecord> records) implements AdoptionMessage {}
}
