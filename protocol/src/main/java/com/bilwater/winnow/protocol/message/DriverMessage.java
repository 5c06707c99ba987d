package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.api.UploadChunk;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Requests to the worker that hosts a job's driver, and their replies. */
public sealed interface DriverMessage extends Message {
  /** From the coordinator, as soon as the lease is logged. A lease starts at most one driver. */
  record StartDriver(JobAssignment assignment, long workerIncarnation, long catalogId)
      implements DriverMessage {}

  /** A request that the host passes to the driver, or rejects if it runs none with this lease. */
  sealed interface Request extends DriverMessage {
    JobLease lease();
  }

  /** A one-way message that the host passes to the driver with this lease, or drops. */
  sealed interface Report extends DriverMessage permits StageReport, ListingMessage.WorkerListing {
    JobLease lease();
  }

  /** A complete and readable block of an attempt. */
  record WrittenBlock(OutputKind kind, BlockInfo info) {}

  /**
   * Asks for another grant, because the stream of {@code kind} has run out of block ids or targets.
   *
   * @param requestIndex the number of earlier requests of the attempt that were granted
   * @param writtenBlocks the blocks that no granted request has reported
   * @param closedGrantIds the grants in which the attempt has stopped writing since then
   * @param refusedBlockIds the blocks that their targets have not admitted since then
   */
  record RequestGrant(
      JobLease lease,
      long attemptId,
      OutputKind kind,
      int requestIndex,
      List<WrittenBlock> writtenBlocks,
      List<Long> closedGrantIds,
      List<Long> refusedBlockIds)
      implements Request {}

  /** The reply to {@link RequestGrant}. */
  record GrantIssued(WriteGrant grant) implements DriverMessage {}

  /** No machine has capacity yet; the task asks again after a few milliseconds, until cancelled. */
  record GrantDeferred() implements DriverMessage {}

  /** A block, and the addresses that have confirmed a replica as its grant requires. */
  record ReplicatedBlock(WrittenBlock block, List<String> addresses) {}

  /**
   * Sent once the writer has stopped copying the round output of a closed grant, if any. Repeated
   * until the driver answers.
   *
   * @param unconfirmedAddresses the workers with a failed or unanswered request, which may hold
   *     further replicas
   * @param slowAddresses the workers whose request a later one to another worker has overtaken
   */
  record CopyReport(
      JobLease lease,
      long grantId,
      List<ReplicatedBlock> blocks,
      Set<String> unconfirmedAddresses,
      Set<String> slowAddresses)
      implements Request {}

  /**
   * The status of each attempt that the driver's latest {@link TaskMessage.RunStage} has named.
   * Only the first report of an attempt's end, and the reply to a call, has its output.
   *
   * @param sequence orders the reports of one worker process
   * @param appliedSequence that of the latest message, which arrived {@code elapsedMillis} ago
   * @param relayAddresses the relays through which the worker reports
   * @param freeDiskBytes if negative, the bytes to delete before the worker can write again
   * @param idle whether the worker has a core without work of any job
   */
  record StageReport(
      JobLease lease,
      String workerId,
      long incarnation,
      long sequence,
      long appliedSequence,
      long elapsedMillis,
      List<String> relayAddresses,
      List<AttemptStatus> statuses,
      long freeDiskBytes,
      boolean idle)
      implements Report {
    public StageReport withoutOutputs() {
      return new StageReport(
          lease,
          workerId,
          incarnation,
          sequence,
          appliedSequence,
          elapsedMillis,
          relayAddresses,
          statuses.stream().map(AttemptStatus::withoutOutput).toList(),
          freeDiskBytes,
          idle);
    }
  }

  /** From the coordinator on behalf of the client, or from a worker that validates a chunk. */
  record ListUploads(JobLease lease, boolean fromClient) implements Request {}

  /** At most 256 chunks that the client has yet to upload. */
  record PendingUploads(List<UploadChunk> chunks) implements DriverMessage {}

  /** From the worker that stored a chunk, before it answers the client. */
  record UploadStored(JobLease lease, long blockId, long byteCount) implements Request {}

  /** From the coordinator, which compares a repeated submission with a LOADING job. */
  record GetSources(JobLease lease) implements Request {}

  /** The reply to {@link GetSources}. An input is absent until it has been listed. */
  record ListedSources(@Nullable SourceIdentity mainSource, Map<String, SourceIdentity> sideSources)
      implements DriverMessage {
    public static final ListedSources NONE = new ListedSources(null, Map.of());
  }
}
