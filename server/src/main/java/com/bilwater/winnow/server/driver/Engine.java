package com.bilwater.winnow.server.driver;

/** The mechanisms that every phase of a job uses: workers, blocks, replication and scheduling. */
final class Engine {
  final DriverContext context;
  final WorkerTable workers;
  final BlockTable blocks;
  final Inventory inventory;
  final Placement placement;
  final Replicator replicator;
  final TaskScheduler scheduler;
  final QuotaTable quotas;
  final QuotaAllocator allocator;
  final AttemptDispatcher dispatcher;
  final InputReloader reloader;
  final Lineage lineage;
  final CommitQueue commits;
  private final CapacityReclaimer reclaimer = new CapacityReclaimer(this);

  Engine(DriverContext context) {
    this.context = context;
    workers = new WorkerTable(context);
    blocks = new BlockTable(context);
    inventory = new Inventory(context, workers, blocks);
    placement = new Placement(context, workers);
    replicator = new Replicator(context, workers, blocks, placement);
    quotas = new QuotaTable(context, blocks);
    allocator = new QuotaAllocator(quotas, placement);
    scheduler = new TaskScheduler(context, workers, blocks, placement, quotas, allocator);
    dispatcher = new AttemptDispatcher(context, workers, scheduler);
    reloader = new InputReloader(this);
    lineage = new Lineage(context, blocks, scheduler, replicator, reloader);
    commits = new CommitQueue(context, workers, blocks, placement, replicator);
  }

  /**
   * Sends every request that the present state calls for. No replica is surplus unless {@code
   * replicaTargetsKnown}.
   */
  void sendRequests(boolean replicaTargetsKnown) {
    inventory.sendRequests();
    quotas.checkWriters();
    reloader.checkReloads();
    scheduler.launchAttempts(reclaimer.getMaxLaunchStageIndex());
    dispatcher.sendUpdates();
    replicator.sendRequests();
    if (replicaTargetsKnown) {
      reclaimer.reclaimDiskSpace();
      if (allocator.pollDeferral() || replicator.isShortOfCapacity()) {
        reclaimer.reclaimCapacity();
      }
    }
    blocks.sendDeletions();
  }
}
