package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.worker.task.OutputRecordTable;
import com.bilwater.winnow.server.worker.task.StageReporter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The model of a worker's task service: one attempt per slot, and a FIFO queue. */
final class SimulatedExecutor implements StageReporter.Environment {
  /** An attempt that has succeeded on this worker. */
  record Success(String label, Class<?> workType, long workBytes, List<Long> blockIds) {}

  final List<Success> successes = new ArrayList<>();
  final OutputRecordTable outputRecords = new OutputRecordTable(64 << 20);
  int acceptedAttemptCount;

  /** Whether short attempts start without a free slot, as on a real worker. */
  boolean shortLaneEnabled;

  /** The failure of every new attempt, or null. */
  Reason refusal;

  private final SimulatedWorker worker;
  private final Map<JobLease, Map<Long, SimulatedAttempt>> attemptsByLease = new LinkedHashMap<>();
  private final Deque<SimulatedAttempt> queue = new ArrayDeque<>();
  private final Set<SimulatedAttempt> runningAttempts = new HashSet<>();

  SimulatedExecutor(SimulatedWorker worker) {
    this.worker = worker;
  }

  boolean hasFreeSlot() {
    return runningAttempts.size() + queue.size() < worker.info.slotCount();
  }

  JobActivity getActivity(JobLease lease) {
    return JobActivity.classifyAttempts(
        attemptsByLease.getOrDefault(lease, Map.of()).values().stream()
            .flatMap(attempt -> Stream.ofNullable(attempt.findUnfinishedAttempt())));
  }

  @Override
  public void updateAttempts(TaskMessage.RunStage request) {
    worker.checkLease(request.lease());
    Map<Long, SimulatedAttempt> attempts =
        attemptsByLease.computeIfAbsent(request.lease(), _ -> new LinkedHashMap<>());
    LongFunction<SimulatedAttempt> lookup =
        attemptId ->
            attempts.computeIfAbsent(
                attemptId, _ -> new SimulatedAttempt(worker, request.lease(), attemptId));
    request.cancelledIds().forEach(attemptId -> lookup.apply(attemptId).cancelAttempt());
    request.dequeuedIds().forEach(attemptId -> lookup.apply(attemptId).dequeueAttempt());
    for (Attempt started : request.started()) {
      SimulatedAttempt attempt = lookup.apply(started.attemptId());
      outputRecords.recordStart(request.lease().jobId(), started);
      if (attempt.acceptWork(request, started)) {
        acceptedAttemptCount++;
        if (shortLaneEnabled && started.expectedShort()) {
          attempt.runAttempt();
        } else {
          queue.add(attempt);
          startAttempts();
        }
      }
    }
    request
        .queriedIds()
        .forEach(
            attemptId -> {
              var _ = lookup.apply(attemptId);
            });
  }

  @Override
  public List<AttemptStatus> getStatuses(JobLease lease, Collection<Long> attemptIds) {
    return findAttempts(lease, attemptIds).map(SimulatedAttempt::getStatus).toList();
  }

  @Override
  public void releaseOutputs(JobLease lease, Collection<Long> attemptIds) {
    findAttempts(lease, attemptIds).forEach(SimulatedAttempt::releaseOutput);
  }

  private Stream<SimulatedAttempt> findAttempts(JobLease lease, Collection<Long> attemptIds) {
    return attemptIds.stream()
        .map(attemptsByLease.getOrDefault(lease, Map.of())::get)
        .filter(Objects::nonNull);
  }

  @Override
  public long getTimeMillis() {
    return worker.getTimeMillis();
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    worker.scheduleAction(delayMillis, action);
  }

  @Override
  public boolean isIdle() {
    return hasFreeSlot();
  }

  @Override
  public long getFreeDiskBytes() {
    return worker.disk.getSignedFreeBytes();
  }

  void recordSuccess(JobLease lease, Attempt attempt, long runMillis, TaskOutput output) {
    outputRecords.recordOutput(lease.jobId(), attempt, runMillis, output);
    successes.add(
        new Success(
            attempt.label(),
            attempt.work().getClass(),
            attempt.workBytes(),
            output.streams().stream()
                .flatMap(stream -> stream.blocks().stream())
                .map(BlockInfo::blockId)
                .toList()));
  }

  List<AdoptionMessage.RunningAttempt> transferAttempts(AdoptionMessage.TakeOver request) {
    JobLease lease = request.lease();
    var successor = new AttemptOwner.Driver(lease, request.driverAddress());
    List<AdoptionMessage.RunningAttempt> transferred = new ArrayList<>();
    Map<Long, SimulatedAttempt> moved = new LinkedHashMap<>();
    attemptsByLease.forEach(
        (earlier, attempts) -> {
          if (earlier.jobId() == lease.jobId() && earlier.epoch() <= lease.epoch()) {
            for (SimulatedAttempt attempt : List.copyOf(attempts.values())) {
              AdoptionMessage.RunningAttempt running = attempt.transferAttempt(successor);
              if (running != null) {
                moved.put(running.attemptId(), attempts.remove(running.attemptId()));
                transferred.add(running);
              }
            }
          }
        });
    attemptsByLease.computeIfAbsent(lease, _ -> new LinkedHashMap<>()).putAll(moved);
    return transferred;
  }

  void releaseSlot(SimulatedAttempt attempt) {
    queue.remove(attempt);
    runningAttempts.remove(attempt);
    worker.scheduleAction(0, this::startAttempts);
  }

  private void startAttempts() {
    while (runningAttempts.size() < worker.info.slotCount() && !queue.isEmpty()) {
      SimulatedAttempt attempt = queue.remove();
      runningAttempts.add(attempt);
      attempt.runAttempt();
    }
  }

  /** Cancels and forgets the attempts whose lease matches {@code filter}. */
  void discardAttempts(Predicate<JobLease> filter) {
    for (JobLease lease : attemptsByLease.keySet().stream().filter(filter).toList()) {
      attemptsByLease.remove(lease).values().forEach(SimulatedAttempt::cancelAttempt);
    }
  }
}
