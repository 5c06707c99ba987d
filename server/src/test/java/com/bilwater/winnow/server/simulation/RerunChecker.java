package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.HashMap;
import java.util.Map;

/** Checks that a job with at most one failed worker reruns only the work that was lost. */
final class RerunChecker {
  private record TaskId(JobLease lease, SyntheticTask task) {}

  private final SimulatedCluster cluster;
  private final Map<Long, TaskId> tasksByAttemptId = new HashMap<>();
  private final Map<TaskId, TaskOutput> outputs = new HashMap<>();

  /** Observes {@code cluster}, which must run a single job. */
  RerunChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.reportListener =
        report ->
            report.statuses().stream()
                .filter(status -> status.output() != null)
                .forEach(
                    status ->
                        outputs.putIfAbsent(
                            tasksByAttemptId.get(status.attemptId()), status.output()));
  }

  void checkLaunch(JobLease lease, long attemptId, SyntheticTask task) {
    JobEntry entry = cluster.catalog.getJob(lease.jobId());
    TaskId taskId = new TaskId(lease, task);
    if (!lease.equals(entry.getLease()) || tasksByAttemptId.put(attemptId, taskId) != null) {
      return;
    }
    InvariantChecker.checkInvariant(
        task.roundIndex() >= entry.execution().rounds().size(),
        "S2: %s of a committed round is repeated",
        task);
    TaskOutput output = outputs.get(taskId);
    InvariantChecker.checkInvariant(
        output == null || !isReadable(cluster.getJob(lease.jobId()), output),
        "S2: %s is rerun although its output is intact",
        task);
  }

  private boolean isReadable(SimulatedJob job, TaskOutput output) {
    return output.streams().stream()
        .flatMap(stream -> stream.blocks().stream())
        .map(info -> job.blocks.get(info.blockId()))
        .allMatch(
            block ->
                block.lostReplicaCount == 0
                    && !block.replicas.isEmpty()
                    && cluster.getWorkers().stream()
                        .noneMatch(
                            worker ->
                                worker.isPaused() && block.replicas.containsKey(worker.disk)));
  }
}
