package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Replicates the round output that a worker's attempts write, as soon as each block is complete.
 * Thread-safe.
 */
public final class OutputReplicator {
  private final ReplicationEnvironment environment;

  /**
   * Each job has its own request windows, so that a small one never waits behind a large one's
   * backlog.
   */
  private final Map<JobLease, CopyQueue> queues = new ConcurrentHashMap<>();

  public OutputReplicator(ReplicationEnvironment environment) {
    this.environment = environment;
  }

  /** Returns the reply to a writer that has copies for this worker. */
  public TaskMessage.Activity describeActivity(JobLease lease) {
    CopyQueue queue = queues.get(lease);
    return new TaskMessage.Activity(
        environment.getActivity(lease), queue == null ? 0 : queue.getBacklogBlockCount());
  }

  void replicateBlock(
      JobLease lease, String driverAddress, BlockQuota quota, DriverMessage.WrittenBlock block) {
    environment.scheduleAction(
        0,
        () ->
            queues
                .computeIfAbsent(
                    lease,
                    _ ->
                        new CopyQueue(
                            lease, driverAddress, environment, () -> queues.remove(lease)))
                .addBlock(quota, block));
  }

  /** Reports the replicas of {@code quota}, if it has any, once its copies have ended. */
  void closeQuota(JobLease lease, BlockQuota quota) {
    updateQueue(lease, quota, queue -> queue.closeQuota(quota));
  }

  void cancelQuota(JobLease lease, BlockQuota quota) {
    updateQueue(lease, quota, queue -> queue.cancelQuota(quota));
  }

  private void updateQueue(JobLease lease, BlockQuota quota, Consumer<CopyQueue> update) {
    if (!quota.successors().isEmpty()) {
      environment.scheduleAction(0, () -> Optional.ofNullable(queues.get(lease)).ifPresent(update));
    }
  }
}
