package com.bilwater.winnow.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.ReplicaCheck;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.repair.ReplicaAudit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One job on a simulated cluster whose faults a test places itself. Every wait fails the test
 * unless its condition occurs.
 */
abstract class ScriptedScenario {
  static final long LARGE_DISK_BYTES = 1L << 40;
  private static final long TIMEOUT_MILLIS = 100_000;

  /** A message that a node has sent. */
  record SentMessage(String source, String target, Message message) {}

  final EventLoop loop = new EventLoop(1);
  final List<SentMessage> sentMessages = new ArrayList<>();
  SimulatedCluster cluster;
  FaultInjector faults;
  SimulatedJob job;

  void startCluster(int machineCount, int workersPerMachine, long diskBytes) {
    startCluster(new SimulatedCluster.Topology(machineCount, workersPerMachine, 0, 1, diskBytes));
  }

  void startCluster(SimulatedCluster.Topology topology) {
    cluster = new SimulatedCluster(loop, topology);
    faults = new FaultInjector(cluster);
    cluster.network.interceptor =
        (source, target, message) -> {
          if (!(message instanceof MembershipMessage)) {
            sentMessages.add(new SentMessage(source, target, message));
          }
          return message;
        };
  }

  /** Submits a job whose shared source is deleted upon acceptance. */
  void submitJob(JobShape shape, long rowCount, double fraction) {
    SimulatedInput input =
        new SimulatedInput(cluster, SimulatedInput.Location.SHARED, rowCount, 1, 8);
    input.afterAcceptance = SimulatedInput.AfterAcceptance.DELETE;
    job = cluster.submitJob(shape, input, fraction, 0);
  }

  /** Lengthens the attempts of the rounds' tasks that match {@code filter}. */
  void delayTasks(Predicate<SyntheticTask> filter, long delayMillis) {
    cluster.attemptDelayMillis =
        attempt -> {
          SyntheticTask task = SyntheticTask.findTask(attempt);
          return task != null && filter.test(task) ? delayMillis : 0;
        };
  }

  void waitUntil(String description, BooleanSupplier condition) {
    long deadlineMillis = loop.getTimeMillis() + TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      assertTrue(loop.getTimeMillis() < deadlineMillis, "Timed out waiting until " + description);
      loop.advanceTime(1);
    }
  }

  void waitForAcceptance() {
    waitUntil("the job is accepted", () -> job.input.accepted);
  }

  JobEntry getEntry() {
    return cluster.catalog.getJob(Math.max(1, cluster.catalog.getLastJobId()));
  }

  SimulatedWorker getDriverHost() {
    return cluster.getWorker(getEntry().driver().host().workerId());
  }

  /** Returns the workers with an intact replica of {@code block}. */
  List<SimulatedWorker> getHolders(SimulatedBlock block) {
    return cluster.getWorkers().stream()
        .filter(
            worker ->
                block.replicas.containsKey(worker.disk)
                    && block.replicas.get(worker.disk).isIntact())
        .toList();
  }

  boolean haveReplicaCount(Collection<SimulatedBlock> blocks, int expectedCount) {
    return !blocks.isEmpty()
        && blocks.stream()
            .allMatch(block -> block.countMachines(replica -> replica.durable) == expectedCount);
  }

  <T extends Message> Stream<T> getMessages(Class<T> type) {
    return sentMessages.stream().map(SentMessage::message).filter(type::isInstance).map(type::cast);
  }

  /** Returns the first reported end of each attempt. */
  Stream<AttemptStatus> getFinalStatuses() {
    Map<Long, AttemptStatus> statusesById = new LinkedHashMap<>();
    getMessages(DriverMessage.StageReport.class)
        .flatMap(report -> report.statuses().stream())
        .filter(AttemptStatus::hasEnded)
        .forEach(status -> statusesById.putIfAbsent(status.attemptId(), status));
    return statusesById.values().stream();
  }

  List<Attempt> getStartedAttempts() {
    return getMessages(TaskMessage.RunStage.class)
        .flatMap(update -> update.started().stream())
        .toList();
  }

  /** Returns the started attempts of the rounds' tasks that match {@code filter}. */
  List<Attempt> getStartedAttempts(Predicate<SyntheticTask> filter) {
    return getStartedAttempts().stream()
        .filter(
            attempt ->
                attempt.work() instanceof TaskWork.Compute
                    && filter.test(SyntheticTask.findTask(attempt)))
        .toList();
  }

  /** Returns the blocks that the successful {@code attempts} have reported. */
  List<SimulatedBlock> getWrittenBlocks(List<Attempt> attempts) {
    List<Long> attemptIds = attempts.stream().map(Attempt::attemptId).toList();
    return getFinalStatuses()
        .filter(status -> attemptIds.contains(status.attemptId()) && status.output() != null)
        .flatMap(status -> status.output().streams().stream())
        .flatMap(stream -> stream.blocks().stream())
        .map(info -> job.blocks.get(info.blockId()))
        .toList();
  }

  /** Returns the worker of each attempt whose work has {@code workType}. */
  Stream<String> findWorkers(Class<? extends TaskWork> workType) {
    return sentMessages.stream()
        .flatMap(
            sent ->
                sent.message() instanceof TaskMessage.RunStage update
                    ? update.started().stream()
                        .filter(attempt -> workType.isInstance(attempt.work()))
                        .map(_ -> sent.target())
                    : Stream.empty());
  }

  /** Runs what {@code winnow cluster check} does, and returns its final report. */
  ReplicaCheck runCheck() {
    ReplicaAudit audit = cluster.coordinator.leader.getAudit();
    audit.startCheck();
    waitUntil("the check ends", () -> audit.getProgress().pendingResultCount() == 0);
    return audit.getProgress();
  }

  /** Empties and restarts each worker once the check has passed after the previous one. */
  void reinstallWorkers() {
    for (SimulatedWorker worker : List.copyOf(cluster.getWorkers())) {
      worker.killProcess();
      worker.disk.restoreSnapshot(List.of());
      cluster.restartWorker(worker);
      assertEquals(List.of(), runCheck().underReplicatedJobIds());
    }
  }

  void assertJobSucceeds() {
    cluster.checker.checkTermination();
    assertEquals(JobState.SUCCEEDED, getEntry().getState());
  }
}
