package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.export.ResultExport;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the tables of a published result to the job's output, the primary table last. It reads the
 * blocks that the workers' inventories report, and keeps them replicated.
 */
public final class ExportPhase implements Phase {
  private final JobServices job;
  private final ResultExport export;
  private final ResultManifest manifest;
  private @Nullable ExportReplication replication;

  public ExportPhase(
      JobServices job, CatalogMessage.PublishedResult result, List<String> extraTableNames) {
    this.job = job;
    manifest = result.manifest();
    export =
        new ResultExport(
            job.context, job.scheduler, job.storage.blocks, manifest.tables(), extraTableNames);
    job.storage.placement.avoidUnaccountedMachines();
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
    if (export.advanceExport() && replication.commitHolders()) {
      job.context.endJob(
          new CatalogMessage.FinishExport(job.context.lease, job.context.getCounters()), () -> {});
    }
    return this;
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Stage getCurrentStage() {
    return export.getCurrentStage();
  }
}
