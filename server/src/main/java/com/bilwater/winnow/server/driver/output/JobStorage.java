package com.bilwater.winnow.server.driver.output;

import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;

/** The blocks of one job on all workers. */
public final class JobStorage {
  public final BlockTable blocks;
  public final EarlierOutputs earlierOutputs;
  public final Inventory inventory;
  public final ShareIssuer shares;
  public final Placement placement;
  public final Replicator replicator;
  public final ReplicaReporter reporter;
  public final GrantTable grants;

  public final ReplicaRebalancer replicaRebalancer;
  public final DiskRebalancer diskRebalancer;
  public final ThirdReplicaEvictor thirdReplicaEvictor;

  private final WorkerTable workers;

  public JobStorage(DriverContext context, WorkerTable workers) {
    this.workers = workers;
    blocks = new BlockTable(context);
    earlierOutputs = new EarlierOutputs(blocks);
    inventory = new Inventory(context, workers, blocks, earlierOutputs);
    shares = new ShareIssuer(context, workers);
    placement = new Placement(context, workers, blocks.unusableFiles, shares);
    replicator = new Replicator(context, workers, blocks, placement);
    reporter = new ReplicaReporter(context, workers, blocks, replicator);
    grants = new GrantTable(context, blocks, placement);

    replicaRebalancer = new ReplicaRebalancer(blocks, placement, replicator);
    diskRebalancer = new DiskRebalancer(context, workers, blocks, replicator);
    thirdReplicaEvictor = new ThirdReplicaEvictor(context, workers, blocks, placement, replicator);
  }

  /**
   * Keeps the acceptance from counting the replicas at {@code address} until they are listed again.
   * A holder without attempts would otherwise count until the leader declares it down.
   */
  public void recordDisconnect(String address) {
    if (!placement.isAccepted()) {
      workers.getRing().stream()
          .filter(worker -> worker.disk.hasReplicas() && worker.getInfo().address().equals(address))
          .forEach(WorkerState::invalidateInventory);
    }
  }

  /** Returns whether a block's replication waits for a reply or a report of {@code worker}. */
  public boolean isWaitingFor(WorkerState worker) {
    return replicator.hasPendingRequest(worker) || grants.countCopyingGrants(worker) > 0;
  }
}
