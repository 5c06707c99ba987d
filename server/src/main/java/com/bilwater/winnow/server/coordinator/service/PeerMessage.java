package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request or reply on the Raft port. */
public sealed interface PeerMessage {
  /**
   * A request or reply of the replicated log, with the address that its sender lists for itself.
   *
   * @param hasFloor whether the sender may have voted or stored an entry
   * @param toCandidate whether this replies to a candidate; see {@link PeerAddresses}
   * @param replacements all that the sender knows, so that no receiver uses a replaced process
   */
  @SuppressWarnings("ArrayRecordComponent")
  record RaftFrame(
      int senderIndex,
      String senderAddress,
      boolean hasFloor,
      boolean toCandidate,
      List<Replacement> replacements,
      byte[] bytes)
      implements PeerMessage {}

  /**
   * States that the process at {@code address} is coordinator {@code index}.
   *
   * @param version that process's wall-clock time, and above that of every known earlier one
   */
  record Replacement(int index, long version, String address, List<String> replacedAddresses) {}

  /**
   * Asks for the receiver's {@link NodeDescription}.
   *
   * @param raftAddresses the sender's list of coordinators, which has its own current address
   * @param replacement see {@code ReplicatedLog.isUnadmittedReplacement}
   */
  record DescribeNode(
      int senderIndex, List<String> raftAddresses, long processId, boolean replacement)
      implements PeerMessage {}

  /**
   * Where a coordinator serves workers and clients, and what the cluster status shows of it.
   *
   * @param coordinatorCount the length of its list of coordinators
   * @param admitted see {@link CoordinatorService#isAdmitted}
   * @param diskProblem set if its disk hangs or fails
   * @param rejection see {@link CoordinatorService#findRejection}
   * @param confirmedGenerationId see {@link CoordinatorService#getConfirmedGenerationId}
   * @param raftAddress its own entry in its list of coordinators
   */
  record NodeDescription(
      String nodeAddress,
      String httpUrl,
      String host,
      String version,
      long pid,
      String dataDirectory,
      long memoryBytes,
      long peakResidentBytes,
      long freeDiskBytes,
      int coordinatorCount,
      boolean admitted,
      @Nullable String diskProblem,
      String credentialsId,
      @Nullable RejectedWorker rejection,
      long confirmedGenerationId,
      String raftAddress)
      implements PeerMessage {}

  /** A registration that showed a loss {@code ageNanos} ago. */
  record RejectedWorker(MembershipMessage.RegisterWorker registration, long ageNanos) {}
}
