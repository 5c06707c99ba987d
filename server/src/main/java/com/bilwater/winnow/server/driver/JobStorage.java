package com.bilwater.winnow.server.driver;

/** The blocks of one job on all workers. */
final class JobStorage {
  final BlockTable blocks;
  final Inventory inventory;
  final Placement placement;
  final Replicator replicator;
  final QuotaTable quotas;
  final ReplicaRebalancer replicaRebalancer;
  final DiskRebalancer diskRebalancer;

  JobStorage(DriverContext context, WorkerTable workers) {
    blocks = new BlockTable(context);
    inventory = new Inventory(context, workers, blocks);
    placement = new Placement(context, workers);
    replicator = new Replicator(context, workers, blocks, placement);
    quotas = new QuotaTable(context, blocks);
    replicaRebalancer = new ReplicaRebalancer(blocks, placement, replicator);
    diskRebalancer = new DiskRebalancer(context, workers, blocks, replicator);
  }

  /** Returns whether a block's replication waits for a reply or a report of {@code worker}. */
  boolean isWaitingFor(WorkerState worker) {
    return replicator.hasPendingRequest(worker) || quotas.isCopying(worker);
  }
}
