package com.bilwater.winnow.server.coordinator.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A durable, totally ordered log of opaque commands, applied to one state machine per member. */
public interface ReplicatedLog extends AutoCloseable {
  /** The value of {@link #getLeaderTerm} on a member that does not lead. */
  long NOT_LEADER = -1;

  /** The size limit of one command. */
  int MAX_COMMAND_BYTES = 1_000_000;

  /** Consumes a backup before its file is deleted. */
  interface BackupReader {
    void readFile(Path file) throws IOException;
  }

  /**
   * Appends {@code command} and completes with the state machine's result once it is applied here.
   * After a failure the command may or may not commit, so commands must be idempotent.
   */
  CompletableFuture<byte[]> appendCommand(byte[] command);

  /**
   * Returns whether a majority confirmed, after this call began, that this member leads. If so,
   * reading the local state machine afterwards is linearizable. No clock is involved in that claim.
   */
  boolean confirmLeadership() throws InterruptedException;

  /**
   * Returns the term in which this member leads, has applied every earlier command and reaches a
   * majority, or {@link #NOT_LEADER}. State that only a leader keeps is valid for one such value.
   */
  long getLeaderTerm();

  /** Returns this member's current view of every member, by member index. */
  List<MemberState> getMemberStates();

  /** Returns the reply to a request that another member passed to its {@link RaftNetwork}. */
  byte[] handleMessage(byte[] message) throws IOException;

  /** Returns the random id of this process. */
  long getProcessId();

  /** Returns whether the directory started empty, and this process cannot vote or store yet. */
  boolean isUnadmittedReplacement();

  /** Returns the process ids of the reachable members, this one included. */
  List<Long> listProcessIds();

  /** Returns whether a majority of the members is reachable and has one of {@code processIds}. */
  boolean isMajorityAmong(List<Long> processIds);

  /** Passes a temporary {@link BackupFile} of the applied state to {@code reader}. */
  void readBackup(String clusterId, BackupReader reader) throws IOException;

  /** Explains why there is no leader, and names the remedy. */
  String describeOutage();

  /** Describes this member's disk if it hangs or fails. */
  Optional<String> findDiskProblem();

  /** Returns whether no leader is elected until a member returns or {@link #resumeWithout} runs. */
  boolean isWaitingForResume();

  /**
   * Lets the other members continue without those at {@code excludedIndexes}, whose logs become
   * foreign. Returns false, and changes nothing, if they can elect a leader without the command.
   *
   * @throws com.bilwater.winnow.core.error.WinnowException {@code INVALID_PARAMETER} unless exactly
   *     those members must be excluded, or {@code CLUSTER_UNAVAILABLE} if the call can be repeated
   */
  boolean resumeWithout(Set<Integer> excludedIndexes) throws InterruptedException;

  /**
   * If no leader is elected because committed entries may be gone, lets the members continue from
   * the most recent remaining log. Returns whether that was the case. Every member must be
   * reachable.
   */
  boolean acceptLoss();

  /**
   * Returns the durable id of the latest restore or {@link #acceptLoss}, or 0 if there was none.
   */
  long getRecoveryId();

  @Override
  void close();
}
