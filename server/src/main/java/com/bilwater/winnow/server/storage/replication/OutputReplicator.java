package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WriteGrant;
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

  /** Returns whether the copy that another writer asks this worker for has to wait. */
  public boolean declinesCopy(TaskMessage.StoreOutput store) {
    JobLease lease = store.request().lease();
    CopyQueue queue = queues.get(lease);
    return store.backlogBlockCount() > 0
        && !CopyDeferral.mayReceive(
            environment.getActivity(lease),
            queue == null ? 0 : queue.getBacklogBlockCount(),
            store.backlogBlockCount());
  }

  void replicateBlock(
      JobLease lease,
      String driverAddress,
      WriteGrant grant,
      WriteGrant.Range range,
      DriverMessage.WrittenBlock block) {
    environment.scheduleAction(
        0,
        () ->
            queues
                .computeIfAbsent(
                    lease,
                    _ ->
                        new CopyQueue(
                            lease, driverAddress, environment, () -> queues.remove(lease)))
                .addBlock(grant, range, block));
  }

  /** Reports the replicas of {@code grant}, if it has any, once its copies have ended. */
  void closeGrant(JobLease lease, WriteGrant grant) {
    updateQueue(lease, grant, queue -> queue.closeGrant(grant));
  }

  void cancelGrant(JobLease lease, WriteGrant grant) {
    updateQueue(lease, grant, queue -> queue.cancelGrant(grant));
  }

  private void updateQueue(JobLease lease, WriteGrant grant, Consumer<CopyQueue> update) {
    if (grant.ranges().stream().anyMatch(range -> !range.copyTargets().isEmpty())) {
      environment.scheduleAction(0, () -> Optional.ofNullable(queues.get(lease)).ifPresent(update));
    }
  }
}
