package com.bilwater.winnow.server.driver.export;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ObjectOperation.PartSummary;
import com.bilwater.winnow.protocol.message.ObjectOperation.UploadState;
import com.bilwater.winnow.protocol.message.ObjectUpload;
import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.BlockRange;
import com.bilwater.winnow.server.driver.output.BlockTable;
import com.bilwater.winnow.server.driver.schedule.Stage;
import com.bilwater.winnow.server.driver.schedule.TaskScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes one table as one multipart upload: it opens the upload, logs it, has the workers write the
 * parts, and completes it when {@link ResultExport} requests that.
 *
 * <p>Only a logged upload gets parts, and S3 completes an upload once. So a stale driver can at
 * most repeat what its successor does, with the same bytes.
 */
public final class TableExport {
  public static final String STAGE_NAME = "exporting";

  /** Opening the upload again tells whether it was completed, aborted or overtaken. */
  private static final int MAX_OPEN_COUNT = 4;

  private static final int MAX_RESTART_COUNT = 3;

  private enum Step {
    OPEN,
    LOG,
    WRITE_PARTS,
    UPLOADED,
    COMPLETE,
    ABORT,
    FAILED,
    FINISHED
  }

  private final DriverContext context;
  private final TaskScheduler scheduler;
  private final ResultManifest.Table table;
  private final String location;
  private final ResultFormat format;
  private final List<List<BlockRange>> parts;
  private final List<PartSummary> writtenParts = new ArrayList<>();
  private @Nullable ObjectUpload upload;
  private Set<Integer> storedPartNumbers = Set.of();
  private Step step = Step.OPEN;
  private Stage stage;
  private int openCount;
  private int restartCount;
  private @Nullable WinnowException failure;

  private TableExport(
      DriverContext context,
      TaskScheduler scheduler,
      ResultManifest.Table table,
      List<BlockRange> rows) {
    this.context = context;
    this.scheduler = scheduler;
    this.table = table;
    location =
        ResultTable.formatLocation(
            requireNonNull(context.assignment.spec().output()), table.name());
    format = ResultFormat.fromLocation(location);
    parts = PartPlanner.planParts(rows, table.columns().size());
    upload = requireNonNull(context.assignment.export()).uploadsByTable().get(table.name());
    stage = new Stage(STAGE_NAME, Stage.Output.NONE);
    openUpload();
  }

  /** Starts the export. Only the parts wait for unavailable blocks. */
  public static TableExport startExport(
      DriverContext context,
      TaskScheduler scheduler,
      BlockTable blocks,
      ResultManifest.Table table) {
    List<BlockRange> rows = new ArrayList<>();
    for (BlockSlice slice : table.slices()) {
      Block block = requireNonNull(blocks.findBlock(slice.blockId()));
      rows.add(new BlockRange(block, slice.firstRecord(), slice.recordCount()));
    }
    return new TableExport(context, scheduler, table, rows);
  }

  /** Returns the metadata that lists the tables of a result. */
  static String formatDigests(List<ResultManifest.Table> tables) {
    return tables.stream().map(ResultManifest.Table::digest).collect(Collectors.joining(","));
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

  @Nullable ObjectUpload getUpload() {
    return upload;
  }

  /** Returns the upload, or null once the table is complete. */
  @Nullable ObjectUpload getPendingUpload() {
    return isFinished() ? null : upload;
  }

  String getUploadId() {
    return requireNonNull(upload).uploadId();
  }

  String getLocation() {
    return location;
  }

  /** Writes a finished table again, with a new upload that may replace the present object. */
  void restartExport() {
    if (++restartCount > MAX_RESTART_COUNT) {
      throw new WinnowException(
          ErrorCode.OUTPUT_CHANGED,
          "Another writer has deleted or replaced %s %d times; give each job its own --output"
              .formatted(location, restartCount));
    }
    context.logEvent("writes %s again, because it was deleted or replaced".formatted(location));
    upload = null;
    openCount = 0;
    openUpload();
  }

  /** Cancels the part tasks and aborts the upload, unless another operation on it is pending. */
  void abortIfOpen(WinnowException cause) {
    if (step == Step.WRITE_PARTS || step == Step.UPLOADED) {
      stage.tasks.forEach(scheduler::withdrawTask);
      abortUpload(cause);
    }
  }

  private void abortUpload(WinnowException cause) {
    failure = cause;
    startOperation(Step.ABORT, new ObjectOperation.AbortUpload(requireNonNull(upload)));
  }

  /** After a failure, the export is idle once its upload is aborted. */
  void advanceExport() {
    try {
      if (!isIdle() && stage.checkFinished()) {
        finishStep();
      }
    } catch (WinnowException e) {
      if (upload == null || step == Step.ABORT) {
        failure = failure == null ? e : failure;
        step = Step.FAILED;
      } else if (e.getCode() == ErrorCode.OUTPUT_CHANGED
          && step != Step.OPEN
          && openCount < MAX_OPEN_COUNT) {
        openUpload();
      } else {
        abortUpload(e);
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
      case ABORT -> step = Step.FAILED;
      case LOG, UPLOADED, FAILED, FINISHED -> {}
    }
  }

  private void openUpload() {
    openCount++;
    writtenParts.clear();
    ResultManifest result = requireNonNull(context.assignment.export()).result().manifest();
    startOperation(
        Step.OPEN,
        new ObjectOperation.OpenUpload(
            requireNonNull(context.assignment.spec().output()),
            table.digest(),
            formatDigests(result.tables()),
            upload));
  }

  private void resumeUpload(UploadState state) {
    ObjectUpload openUpload = state.upload();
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
      upload = openUpload;
      context.commitEntry(
          new CatalogMessage.RecordUpload(context.lease, table.name(), openUpload),
          () -> context.runAction(this::writeParts));
    }
  }

  /** Starts every part that can be written. A Parquet file's last part has to follow the others. */
  private void writeParts() {
    ObjectUpload loggedUpload = requireNonNull(upload);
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
                      loggedUpload, partNumber, stored, table.columns(), rows, layouts));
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
        Step.COMPLETE, new ObjectOperation.CompleteUpload(requireNonNull(upload), partSizes));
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
