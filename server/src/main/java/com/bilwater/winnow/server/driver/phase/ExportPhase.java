package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.protocol.api.JobExplanation.Activity;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.export.LeaseRequest;
import com.bilwater.winnow.server.driver.export.ResultExport;
import com.bilwater.winnow.server.driver.export.TableExport;
import com.bilwater.winnow.server.driver.schedule.Stage;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes the tables of a published result to the job's output, once it has the export lease. It
 * reads the blocks that the workers' inventories report, and keeps them replicated.
 */
public final class ExportPhase implements Phase {
  private final JobServices job;
  private final List<String> knownTableNames;
  private final LeaseRequest leaseRequest;
  private final ResultManifest manifest;
  private @Nullable ExportReplication replication;
  private @Nullable ResultExport export;

  public ExportPhase(
      JobServices job, CatalogMessage.PublishedResult result, List<String> knownTableNames) {
    this.job = job;
    manifest = result.manifest();
    this.knownTableNames = knownTableNames;
    leaseRequest = new LeaseRequest(job.context);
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
    if (export == null) {
      ExportLease lease = leaseRequest.pollLease();
      if (lease == null) {
        return this;
      }
      export =
          new ResultExport(
              job.context,
              job.scheduler,
              job.storage.blocks,
              manifest.tables(),
              lease,
              knownTableNames);
    }
    if (export.advanceExport() && replication.commitHolders()) {
      job.context.endJob(
          new CatalogMessage.FinishExport(
              job.context.lease, job.context.getCounters(), export.getExportId()),
          () -> {});
    }
    return this;
  }

  @Override
  public boolean hasReplicaTargets() {
    return false;
  }

  @Override
  public Activity getActivity() {
    return Activity.PUBLISHING;
  }

  @Override
  public Stage getCurrentStage() {
    return Optional.ofNullable(export)
        .flatMap(ResultExport::findCurrentStage)
        .orElseGet(() -> new Stage(TableExport.STAGE_NAME, Stage.Output.NONE));
  }
}
