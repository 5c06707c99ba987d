package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.export.TableExport;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Writes the tables of a published result to the job's output, the primary table last. It reads the
 * blocks that the workers' inventories report, and keeps them replicated.
 */
public final class ExportPhase implements Phase {
  private final JobServices job;
  private final Deque<ResultManifest.Table> remainingTables;
  private final ResultManifest manifest;
  private @Nullable ExportReplication replication;
  private @Nullable TableExport export;

  public ExportPhase(JobServices job, CatalogMessage.PublishedResult result) {
    this.job = job;
    manifest = result.manifest();
    remainingTables = new ArrayDeque<>(result.manifest().tables());
    long storedRecords = result.manifest().maxStoredRecords();
    // Downloads keep the other half of the buffers.
    job.storage.placement.setCap(
        result.capRecords() == Long.MAX_VALUE
            ? RecordCap.UNLIMITED
            : new RecordCap((result.capRecords() - storedRecords) / 2, 0, storedRecords, 0, 0));
  }

  @Override
  public Phase advancePhase() {
    if (replication == null) {
      // Copies would otherwise start before all existing replicas are known.
      if (!job.storage.inventory.isComplete()) {
        return this;
      }
      replication = new ExportReplication(job, manifest);
    }
    replication.commitHoldersIfDue();
    if (export != null && export.advanceExport()) {
      export = null;
      remainingTables.removeLast();
    }
    if (remainingTables.isEmpty()) {
      if (replication.commitHolders()) {
        job.context.endJob(
            new CatalogMessage.FinishExport(job.context.lease, job.context.getCounters()),
            () -> {});
      }
    } else if (export == null) {
      export =
          TableExport.startExport(
              job.context, job.scheduler, job.storage.blocks, remainingTables.getLast());
    }
    return this;
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Stage getCurrentStage() {
    return export == null
        ? new Stage(TableExport.STAGE_NAME, Stage.Output.NONE)
        : export.getCurrentStage();
  }
}
