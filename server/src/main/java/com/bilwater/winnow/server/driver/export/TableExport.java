package com.bilwater.winnow.server.driver.export;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ExportDescriptor;
import com.bilwater.winnow.protocol.message.ExportLease;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectOperation.PartSummary;
import com.bilwater.winnow.protocol.message.ObjectOperation.UploadState;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.BlockRange;
import com.bilwater.winnow.server.driver.output.BlockTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes one object as one multipart upload: it opens the upload, logs it, has the workers write
 * the parts, and completes it when {@link ResultExport} requests that.
 *
 * <p>Only a logged upload gets parts, and S3 completes an upload once. So a stale driver can at
 * most repeat what its successor does, with the same bytes.
 */
public final class TableExport {
  public static final String STAGE_NAME = "exporting";

  /** Opening the upload again tells whether it was completed, aborted or overtaken. */
  private static final int MAX_OPEN_COUNT = 4;

  private enum Step {
    OPEN,
    LOG,
    WRITE_PARTS,
    UPLOADED,
    COMPLETE,
    FAILED,
    FINISHED
  }

  private final DriverContext context;
  private final TaskScheduler scheduler;
  private final ExportDescriptor export;
  private final ResultManifest.Table table;
  private final String location;
  private final ResultFormat format;
  private final List<List<BlockRange>> parts;
  private final List<PartSummary> writtenParts = new ArrayList<>();
  private @Nullable ExportUpload upload;
  private Set<Integer> storedPartNumbers = Set.of();
  private Step step = Step.OPEN;
  private Stage stage;
  private int openCount;
  private @Nullable WinnowException failure;

  private TableExport(
      DriverContext context,
      TaskScheduler scheduler,
      ExportLease lease,
      ResultManifest.Table table,
      String location,
      List<BlockRange> rows) {
    this.context = context;
    this.scheduler = scheduler;
    this.table = table;
    this.location = location;
    export = lease.export();
    format = ResultFormat.fromLocation(location);
    parts = PartPlanner.planParts(rows, table.columns().size());
    upload = lease.uploadsByLocation().get(location);
    stage = new Stage(STAGE_NAME, Stage.Output.NONE);
    openUpload();
  }

  /** Starts the export. Only the parts wait for unavailable blocks. */
  public static TableExport startExport(
      DriverContext context,
      TaskScheduler scheduler,
      BlockTable blocks,
      ExportLease lease,
      ResultManifest.Table table,
      String location) {
    List<BlockRange> rows = new ArrayList<>();
    for (BlockSlice slice : table.slices()) {
      Block block = requireNonNull(blocks.findBlock(slice.blockId()));
      rows.add(new BlockRange(block, slice.firstRecord(), slice.recordCount()));
    }
    return new TableExport(context, scheduler, lease, table, location, rows);
  }

  public Stage getCurrentStage() {
    return stage;
  }

  /** Returns whether the export has ended, or has all its parts and awaits its completion. */
  boolean isIdle() {
    return step == Step.UPLOADED || step == Step.FAILED || step == Step.FINISHED;
  }

  boolean isFinished() {
    return step == Step.FINISHED;
  }

  @Nullable WinnowException getFailure() {
    return failure;
  }

  Optional<ExportUpload> findUpload() {
    return Optional.ofNullable(upload);
  }

  String getLocation() {
    return location;
  }

  /**
   * Cancels the running tasks. An upload that is being created is still logged, so that the cleanup
   * aborts it.
   */
  void stopExport(WinnowException cause) {
    failure = failure == null ? cause : failure;
    if (step == Step.WRITE_PARTS || step == Step.COMPLETE) {
      stage.tasks.forEach(scheduler::withdrawTask);
      step = Step.FAILED;
    }
  }

  void advanceExport() {
    try {
      if (!isIdle() && stage.checkFinished()) {
        finishStep();
      }
    } catch (WinnowException e) {
      if (e.getCode() == ErrorCode.OUTPUT_CHANGED
          && step != Step.OPEN
          && openCount < MAX_OPEN_COUNT) {
        openUpload();
      } else {
        stopExport(e);
        step = Step.FAILED;
      }
    }
  }

  private void finishStep() {
    switch (step) {
      case OPEN -> resumeUpload(stage.tasks.getFirst().decodeSummary(UploadState.class));
      case WRITE_PARTS -> {
        stage.tasks.forEach(task -> writtenParts.add(task.decodeSummary(PartSummary.class)));
        if (writtenParts.size() < parts.size()) {
          writeParts();
        } else {
          requirePublishedSize();
          step = Step.UPLOADED;
        }
      }
      case COMPLETE -> step = Step.FINISHED;
      case LOG, UPLOADED, FAILED, FINISHED -> {}
    }
  }

  private void openUpload() {
    openCount++;
    writtenParts.clear();
    startOperation(
        Step.OPEN, new ObjectOperation.OpenUpload(export, table.digest(), parts.size(), upload));
  }

  private void resumeUpload(UploadState state) {
    ExportUpload openUpload = state.upload();
    storedPartNumbers = Set.copyOf(state.storedPartNumbers());
    if (openUpload == null) {
      step = Step.FINISHED;
    } else if (openUpload.equals(upload)) {
      context.logEvent(
          "resumes the upload of %s with %d of %d parts"
              .formatted(location, storedPartNumbers.size(), parts.size()));
      writeParts();
    } else {
      step = Step.LOG;
      context.commitEntry(
          new CatalogMessage.RecordExportUpload(context.lease, location, openUpload, upload),
          () -> context.runAction(this::writeParts));
      upload = openUpload;
    }
  }

  /** Starts every part that can be written. A Parquet file's last part has to follow the others. */
  private void writeParts() {
    String uploadId = requireNonNull(upload).uploadId();
    boolean parquet = format == ResultFormat.PARQUET;
    boolean writesFooter = parquet && writtenParts.size() == parts.size() - 1;
    List<byte[]> layouts =
        writesFooter ? writtenParts.stream().map(PartSummary::layout).toList() : null;
    Stage partStage = new Stage(STAGE_NAME, Stage.Output.NONE);
    for (int index = writtenParts.size();
        index < parts.size() - (parquet && !writesFooter ? 1 : 0);
        index++) {
      int partNumber = index + 1;
      boolean stored = storedPartNumbers.contains(partNumber);
      var _ =
          new ObjectTask(
              partStage,
              context,
              location,
              parts.get(index),
              rows ->
                  new ObjectOperation.WritePart(
                      uploadId, partNumber, stored, table.columns(), rows, layouts));
    }
    startStep(Step.WRITE_PARTS, partStage);
  }

  private void requirePublishedSize() {
    long byteCount = writtenParts.stream().mapToLong(PartSummary::byteCount).sum();
    if (format == ResultFormat.CSV && byteCount != table.csvBytes()) {
      throw new WinnowException(
          ErrorCode.NONDETERMINISTIC_TASK,
          "The parts of %s have %d bytes, but the published table has %d"
              .formatted(location, byteCount, table.csvBytes()));
    }
  }

  void completeUpload() {
    long[] partSizes = writtenParts.stream().mapToLong(PartSummary::byteCount).toArray();
    startOperation(
        Step.COMPLETE,
        new ObjectOperation.CompleteUpload(export, requireNonNull(upload), partSizes));
  }

  private void startOperation(Step nextStep, ObjectOperation operation) {
    startStep(nextStep, ObjectTask.createStage(STAGE_NAME, context, location, operation));
  }

  private void startStep(Step nextStep, Stage nextStage) {
    step = nextStep;
    stage = nextStage;
    scheduler.submitStage(nextStage);
    context.requestAdvance();
  }
}
