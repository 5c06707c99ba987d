package com.bilwater.winnow.server.driver.export;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputSelection;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectUpload;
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
 * Writes all tables of a result. No upload is completed before every upload has its parts, and the
 * primary table is completed last. Extra tables that a concurrent export has deleted or replaced
 * are then written again.
 */
public final class ResultExport {
  private final DriverContext context;
  private final TaskScheduler scheduler;
  private final BlockTable blocks;
  private final List<ResultManifest.Table> tables;
  private final String output;
  private final List<String> obsoleteLocations;

  /** In the order of {@link #tables}, which has the primary table first. */
  private final List<TableExport> exports = new ArrayList<>();

  private boolean verified;
  private @Nullable Stage check;
  private @Nullable Stage cleanup;
  private @Nullable WinnowException failure;

  /** {@code extraTableNames} are those that an earlier job with the same output may have had. */
  public ResultExport(
      DriverContext context,
      TaskScheduler scheduler,
      BlockTable blocks,
      List<ResultManifest.Table> tables,
      List<String> extraTableNames) {
    this.context = context;
    this.scheduler = scheduler;
    this.blocks = blocks;
    this.tables = tables;
    JobSpec spec = context.assignment.spec();
    output = Objects.requireNonNull(spec.output());
    obsoleteLocations =
        extraTableNames.stream()
            .filter(name -> tables.stream().noneMatch(table -> table.name().equals(name)))
            .map(name -> ResultTable.formatLocation(output, name))
            .filter(location -> !isInput(spec, location))
            .toList();
  }

  private static boolean isInput(JobSpec spec, String location) {
    return InputSelection.canSelect(spec.input(), location)
        || (spec.sideInput() != null && InputSelection.canSelect(spec.sideInput(), location));
  }

  /** Returns whether all objects are complete. A failure is thrown after the cleanup. */
  public boolean advanceExport() {
    if (exports.isEmpty()) {
      tables.forEach(
          table -> exports.add(TableExport.startExport(context, scheduler, blocks, table)));
      context.setFailureHandler(this::handleFailure);
    }
    for (TableExport export : exports) {
      export.advanceExport();
      failure = failure == null ? export.getFailure() : failure;
    }
    if (failure != null) {
      abortExport(failure);
      return false;
    }
    if (!exports.stream().allMatch(TableExport::isIdle)) {
      return false;
    }
    if (!verified) {
      advanceCompletion();
    }
    return verified;
  }

  /** Defers the driver's first failure until the uploads are aborted. A second one ends the job. */
  private Optional<Reason> handleFailure(WinnowException exception) {
    if (failure != null) {
      return Optional.of(failure.getReason());
    }
    failure = exception;
    context.restartWaitTimeout();
    context.requestAdvance();
    return Optional.empty();
  }

  /** Checks the objects before each completion, and after the last one. */
  private void advanceCompletion() {
    Optional<TableExport> nextExport =
        exports.reversed().stream().filter(export -> !export.isFinished()).findFirst();
    if (check == null) {
      check =
          startOperation(
              nextExport
                  .map(this::createPreparation)
                  .orElseGet(
                      () ->
                          new ObjectOperation.VerifyResult(
                              tables.getFirst().digest(),
                              TableExport.formatDigests(tables),
                              listExtraTables())));
    }
    try {
      if (!check.checkFinished()) {
        return;
      }
      List<String> missingLocations =
          check.tasks.getFirst().decodeSummary(ObjectOperation.MissingTables.class).locations();
      check = null;
      if (missingLocations.isEmpty()) {
        nextExport.ifPresent(TableExport::completeUpload);
        verified = nextExport.isEmpty();
      }
      exports.stream()
          .filter(export -> missingLocations.contains(export.getLocation()))
          .forEach(TableExport::restartExport);
    } catch (WinnowException e) {
      failure = e;
      abortExport(e);
    }
  }

  private ObjectOperation createPreparation(TableExport export) {
    return new ObjectOperation.PrepareCompletion(
        export.getLocation(),
        export.getUploadId(),
        tables.getFirst().digest(),
        TableExport.formatDigests(tables),
        exports.getFirst().getPendingUpload(),
        isInput(context.assignment.spec(), output),
        listExtraTables());
  }

  private void abortExport(WinnowException cause) {
    exports.forEach(export -> export.abortIfOpen(cause));
    if (!exports.stream().allMatch(TableExport::isIdle)) {
      return;
    }
    if (exports.size() < 2) {
      throw cause;
    }
    if (cleanup == null) {
      Map<String, ObjectUpload> uploadsByLocation = new HashMap<>();
      for (TableExport export : exports) {
        ObjectUpload upload = export.getUpload();
        if (upload != null) {
          uploadsByLocation.put(export.getLocation(), upload);
        }
      }
      cleanup =
          startOperation(
              new ObjectOperation.DeleteExtraTables(
                  tables.getFirst().digest(),
                  TableExport.formatDigests(tables),
                  listExtraTables(),
                  uploadsByLocation));
    }
    if (cleanup.checkFinished()) {
      throw cause;
    }
  }

  private List<ObjectOperation.ExtraTable> listExtraTables() {
    List<ObjectOperation.ExtraTable> extraTables = new ArrayList<>();
    for (int index = 1; index < exports.size(); index++) {
      ResultManifest.Table table = tables.get(index);
      extraTables.add(
          new ObjectOperation.ExtraTable(
              ResultTable.formatLocation(output, table.name()),
              table.digest(),
              exports.get(index).isFinished()));
    }
    obsoleteLocations.forEach(
        location -> extraTables.add(new ObjectOperation.ExtraTable(location, null, false)));
    return extraTables;
  }

  private Stage startOperation(ObjectOperation operation) {
    Stage stage = ObjectTask.createStage(TableExport.STAGE_NAME, context, output, operation);
    scheduler.submitStage(stage);
    context.requestAdvance();
    return stage;
  }

  public Stage getCurrentStage() {
    return exports.stream()
        .filter(export -> !export.isIdle())
        .map(TableExport::getCurrentStage)
        .findFirst()
        .or(() -> Optional.ofNullable(cleanup == null ? check : cleanup))
        .orElseGet(() -> new Stage(TableExport.STAGE_NAME, Stage.Output.NONE));
  }
}
