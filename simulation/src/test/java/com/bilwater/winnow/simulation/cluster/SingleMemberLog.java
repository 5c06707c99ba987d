package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.raft.LogStateMachine;
import com.bilwater.winnow.server.coordinator.raft.MemberState;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Stands for Raft, whose library owns its threads: one member that always leads and loses no
 * committed entry. A process that ends may have committed an entry without learning it.
 */
final class SingleMemberLog implements ReplicatedLog {
  private static final long STEP_DELAY_MILLIS = 1;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final ScheduledExecutorService eventLoop = runtime.startEventLoop("log");
  private final long processId = runtime.getSecureRandom().nextLong();
  private final List<byte[]> committedCommands;
  private final LogStateMachine stateMachine;
  private final long term;

  /** Replays {@code committedCommands}, which outlive the process, and appends to them. */
  SingleMemberLog(List<byte[]> committedCommands, LogStateMachine stateMachine, long term) {
    this.committedCommands = committedCommands;
    this.stateMachine = stateMachine;
    this.term = term;
    committedCommands.forEach(stateMachine::applyCommand);
  }

  @Override
  public CompletableFuture<byte[]> appendCommand(byte[] command) {
    return CompletableFuture.runAsync(() -> committedCommands.add(command), this::executeLater)
        .thenApplyAsync(_ -> stateMachine.applyCommand(command), this::executeLater);
  }

  private void executeLater(Runnable step) {
    var _ = eventLoop.schedule(step, STEP_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public boolean confirmLeadership() {
    return true;
  }

  @Override
  public long getLeaderTerm() {
    return term;
  }

  @Override
  public long getProcessId() {
    return processId;
  }

  @Override
  public List<Long> listProcessIds() {
    return List.of(processId);
  }

  @Override
  public boolean isMajorityAmong(List<Long> processIds) {
    return processIds.contains(processId);
  }

  @Override
  public long getRecoveryId() {
    return 0;
  }

  @Override
  public boolean isWaitingForResume() {
    return false;
  }

  @Override
  public Optional<String> findDiskProblem() {
    return Optional.empty();
  }

  @Override
  public List<MemberState> getMemberStates() {
    throw createOperatorFailure();
  }

  @Override
  public void readBackup(String clusterId, BackupReader reader) {
    throw createOperatorFailure();
  }

  @Override
  public String describeOutage() {
    throw createOperatorFailure();
  }

  @Override
  public boolean resumeWithout(Set<Integer> excludedIndexes) {
    throw createOperatorFailure();
  }

  @Override
  public boolean acceptLoss() {
    throw createOperatorFailure();
  }

  @Override
  public void close() {
    eventLoop.shutdownNow();
  }

  private static UnsupportedOperationException createOperatorFailure() {
    return new UnsupportedOperationException("The simulated log has no operator commands");
  }
}
