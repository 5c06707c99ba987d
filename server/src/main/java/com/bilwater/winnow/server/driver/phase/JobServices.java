package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.commit.CommitQueue;
import com.bilwater.winnow.server.driver.commit.StoppedWorkerLog;
import com.bilwater.winnow.server.driver.input.InputReloader;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.schedule.Lineage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import org.jspecify.annotations.Nullable;

/** The components of a driver that all of its phases share. */
public final class JobServices {
  public final DriverContext context;
  public final WorkerTable workers;
  public final JobStorage storage;
  public final TaskScheduler scheduler;
  public final InputReloader reloader;
  public final Lineage lineage;
  public final CommitQueue commits;
  public final StoppedWorkerLog stoppedWorkers;
  final Replanner replanner;

  /** Set by the recovery of an accepted job. */
  @Nullable BlockMigration inputMigration;

  public JobServices(DriverContext context) {
    this.context = context;
    workers = new WorkerTable(context);
    storage = new JobStorage(context, workers);
    scheduler = new TaskScheduler(context, workers, storage);
    reloader = new InputReloader(context, workers, storage, scheduler);
    lineage = new Lineage(context, storage.blocks, scheduler, storage.replicator, reloader);
    stoppedWorkers = new StoppedWorkerLog(context, workers, storage);
    commits =
        new CommitQueue(context, workers, storage.blocks, storage.placement, storage.replicator);
    replanner = new Replanner(context, workers, scheduler, stoppedWorkers, commits);
  }

  /** Searches for the input files of an earlier release that have no checksum yet. */
  public void advanceMigration() {
    if (inputMigration != null) {
      inputMigration.startSearches();
    }
  }
}
