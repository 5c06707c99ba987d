package com.bilwater.winnow.server.driver.export;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.output.BlockTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes all objects of a result under its export lease. Once every upload has its parts, it
 * completes those of the immutable keys, then that of the primary object, which is the commit, and
 * then those of the copies.
 *
 * <p>After a failure it logs that the export is abandoned, and only then ends the uploads. So a
 * stale driver never cleans up an export that its successor continues.
 */
public final class ResultExport {
  private final DriverContext context;
  private final TaskScheduler scheduler;
  private final BlockTable blocks;
  private final List<ResultManifest.Table> tables;
  private final ExportLease lease;
  private final ExportDescriptor export;

  /** In the order of their completion. */
  private final List<TableExport> exports = new ArrayList<>();

  private @Nullable OutputCheck outputCheck;
  private @Nullable Stage cleanup;
  private @Nullable WinnowException failure;
  private boolean abandoning;

  /** {@code knownTableNames} are the extra tables that a job of any type can have. */
  public ResultExport(
      DriverContext context,
      TaskScheduler scheduler,
      BlockTable blocks,
      List<ResultManifest.Table> tables,
      ExportLease lease,
      List<String> knownTableNames) {
    this.context = context;
    this.scheduler = scheduler;
    this.blocks = blocks;
    this.tables = tables;
    this.lease = lease;
    export = lease.export();
    context.setFailureHandler(this::handleFailure);
    if (lease.failure() != null) {
      failure = new WinnowException(lease.failure());
    } else if (lease.uploadsByLocation().isEmpty()) {
      // An earlier driver has logged an upload only after this check.
      outputCheck =
          new OutputCheck(
              TableExport.STAGE_NAME,
              context,
              new ObjectOperation.CheckOutput(export, knownTableNames, false));
      scheduler.submitStage(outputCheck.stage);
    }
  }

  public String getExportId() {
    return export.exportId();
  }

  /** Returns whether all objects are complete. A failure is thrown after the cleanup. */
  public boolean advanceExport() {
    if (failure == null && exports.isEmpty()) {
      if (outputCheck != null && !outputCheck.checkPassed()) {
        return false;
      }
      outputCheck = null;
      startTableExports();
    }
    for (TableExport tableExport : exports) {
      tableExport.advanceExport();
      failure = failure == null ? tableExport.getFailure() : failure;
    }
    if (failure != null) {
      abandonExport(failure);
      return false;
    }
    return exports.stream().allMatch(TableExport::isIdle) && advanceCompletion();
  }

  private void startTableExports() {
    List<ResultManifest.Table> extraTables = tables.subList(1, tables.size());
    extraTables.forEach(
        table -> startTableExport(table, export.formatImmutableLocation(table.name())));
    tables.forEach(table -> startTableExport(table, export.formatLocation(table.name())));
  }

  private void startTableExport(ResultManifest.Table table, String location) {
    exports.add(TableExport.startExport(context, scheduler, blocks, lease, table, location));
  }

  private boolean advanceCompletion() {
    for (TableExport tableExport : exports) {
      if (!tableExport.isFinished()) {
        tableExport.completeUpload();
        return false;
      }
    }
    if (cleanup == null) {
      ExportUpload primaryUpload = Objects.requireNonNull(listUploads().get(export.output()));
      cleanup = startOperation(new ObjectOperation.DeleteReplacedObjects(export, primaryUpload));
    }
    return cleanup.checkFinished();
  }

  /** Defers the driver's first failure until the uploads have ended. A second one ends the job. */
  private Optional<Reason> handleFailure(WinnowException exception) {
    if (failure != null) {
      return Optional.of(failure.getReason());
    }
    failure = exception;
    context.restartWaitTimeout();
    context.requestAdvance();
    return Optional.empty();
  }

  /** The leader repeats this cleanup after the job has ended, and then releases the lease. */
  private void abandonExport(WinnowException cause) {
    exports.forEach(tableExport -> tableExport.stopExport(cause));
    if (!exports.stream().allMatch(TableExport::isIdle)) {
      return;
    }
    if (!abandoning) {
      abandoning = true;
      if (cleanup != null) {
        cleanup.tasks.forEach(scheduler::withdrawTask);
        cleanup = null;
      }
      ExportLease abandoned =
          new ExportLease(lease.jobId(), export, listUploads(), cause.getReason());
      if (abandoned.uploadsByLocation().isEmpty()) {
        throw cause;
      }
      context.commitEntry(
          new CatalogMessage.AbandonExport(context.lease, cause.getReason()),
          () ->
              context.runAction(
                  () -> cleanup = startOperation(new ObjectOperation.EndUploads(abandoned))));
    }
    if (cleanup != null && cleanup.checkFinished()) {
      throw cause;
    }
  }

  private Map<String, ExportUpload> listUploads() {
    Map<String, ExportUpload> uploadsByLocation = new HashMap<>(lease.uploadsByLocation());
    for (TableExport tableExport : exports) {
      tableExport
          .findUpload()
          .ifPresent(upload -> uploadsByLocation.put(tableExport.getLocation(), upload));
    }
    return uploadsByLocation;
  }

  private Stage startOperation(ObjectOperation operation) {
    Stage stage =
        ObjectTask.createStage(TableExport.STAGE_NAME, context, export.output(), operation);
    scheduler.submitStage(stage);
    context.requestAdvance();
    return stage;
  }

  /** Returns the stage that the export waits for, if any. */
  public Optional<Stage> findCurrentStage() {
    return exports.stream()
        .filter(tableExport -> !tableExport.isIdle())
        .map(TableExport::getCurrentStage)
        .findFirst()
        .or(() -> Optional.ofNullable(outputCheck == null ? cleanup : outputCheck.stage));
  }
}
