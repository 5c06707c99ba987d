package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.export.TableExport;
import com.bilwater.winnow.server.driver.output.JobStorage;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Writes the tables of a published result to the job's output, the primary table last. It reads the
 * blocks that the workers' inventories report, and neither copies nor deletes any.
 */
public final class ExportPhase implements Phase {
  private final DriverContext context;
  private final JobStorage storage;
  private final TaskScheduler scheduler;
  private final Deque<ResultManifest.Table> remainingTables;
  private @Nullable TableExport export;

  public ExportPhase(
      DriverContext context,
      JobStorage storage,
      TaskScheduler scheduler,
      CatalogMessage.PublishedResult result) {
    this.context = context;
    this.storage = storage;
    this.scheduler = scheduler;
    remainingTables = new ArrayDeque<>(result.manifest().tables());
    long storedRecords = result.manifest().maxStoredRecords();
    // Downloads keep the other half of the buffers.
    storage.placement.setCap(
        result.capRecords() == Long.MAX_VALUE
            ? RecordCap.UNLIMITED
            : new RecordCap((result.capRecords() - storedRecords) / 2, 0, storedRecords, 0, 0));
  }

  @Override
  public Phase advancePhase() {
    if (export != null && export.advanceExport()) {
      export = null;
      remainingTables.removeLast();
    }
    if (remainingTables.isEmpty()) {
      context.endJob(
          new CatalogMessage.FinishExport(context.lease, context.getCounters()), () -> {});
    } else if (export == null && storage.inventory.isComplete()) {
      export =
          TableExport.startExport(context, scheduler, storage.blocks, remainingTables.getLast());
    }
    return this;
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Stage getCurrentStage() {
    return export == null ? new Stage("exporting", Stage.Output.NONE) : export.getCurrentStage();
  }
}
