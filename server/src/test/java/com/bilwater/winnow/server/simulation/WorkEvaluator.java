package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputObservations;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.ExportUpload;
import com.bilwater.winnow.protocol.message.FileListing;
import com.bilwater.winnow.protocol.message.ObjectOperation;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Computes an attempt's result from the replicas and source files that its worker can read now. */
final class WorkEvaluator {
  static final InputSchema SCHEMA =
      new InputSchema(List.of(new Column("x", ColumnType.FLOAT64)), false, false, 0);
  private static final byte[] EMPTY_STATISTICS =
      new InputStatisticsCollector(SCHEMA, SketchOptions.DEFAULTS).encodeState();
  private static final int STATISTICS_RECORD_COUNT_OFFSET = 1;

  final Set<ReplicaFailure> failures = new LinkedHashSet<>();
  private final SimulatedWorker worker;
  private final SimulatedJob job;

  WorkEvaluator(SimulatedWorker worker, SimulatedJob job) {
    this.worker = worker;
    this.job = job;
  }

  /** Returns the result of {@code work}, or throws the {@link WinnowException} that fails it. */
  TaskResult evaluateWork(TaskWork work) {
    failures.clear();
    return switch (work) {
      case TaskWork.ListInput listing when listing.location().equals(job.missingLocation) ->
          throw new WinnowException(ErrorCode.INPUT_NOT_FOUND, listing.location() + " is absent");
      case TaskWork.ListInput listing ->
          TaskResult.createSummary(
              FileListing.class,
              FileListing.compressFiles(
                  job.input.listVisibleFiles(worker.address, listing.requirement()),
                  job.input.markerByAddress.apply(worker.address)));
      case TaskWork.ChecksumSplits checksum -> {
        checksum
            .splits()
            .forEach(split -> job.input.requireVisible(split.source().file(), worker.address));
        long[] values = new long[checksum.splits().size()];
        Arrays.fill(values, job.input.checksumByAddress.applyAsLong(worker.address));
        yield TaskResult.createSummary(TaskWork.Checksums.class, new TaskWork.Checksums(values));
      }
      case TaskWork.InspectInput inspect when needsUnreachablePart(inspect) ->
          throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "No holder answers");
      case TaskWork.InspectInput inspect ->
          TaskResult.createSummary(
              TaskWork.InspectionSummary.class,
              inspect.createSummary(
                  new TaskWork.Inspection(
                      SCHEMA,
                      worker.cluster.sourceColumns,
                      new byte[worker.cluster.layoutBytes],
                      0,
                      0),
                  inspect.files().stream()
                      .anyMatch(
                          source ->
                              !source.file().location().equals(SimulatedInput.EMPTY_PART_LOCATION)),
                  false,
                  inspect.counted() ? countFiles(inspect.files()) : TaskWork.FileCount.NONE));
      case TaskWork.CountRecords count ->
          TaskResult.createSummary(TaskWork.RecordCount.class, countRecords(count));
      case TaskWork.SampleFile sample -> {
        long sourceBytes = sample.source().file().sizeBytes();
        RecordRange rows =
            readSplits(List.of(new TaskWork.SourceSplit(sample.source(), 0, sourceBytes)));
        yield TaskResult.createSummary(
            TaskWork.FileSample.class,
            new TaskWork.FileSample(
                (double) rows.recordCount()
                    * SimulatedAttempt.STORED_RECORD_BYTES
                    / (double) sourceBytes));
      }
      case TaskWork.LoadInput load -> {
        job.input.loadListener.accept(worker.address, load);
        RecordRange rows = readSplits(load.splits());
        byte[] statistics = EMPTY_STATISTICS.clone();
        ByteBuffer.wrap(statistics).putLong(STATISTICS_RECORD_COUNT_OFFSET, rows.recordCount());
        yield new TaskResult(
            RecordCodec.encode(
                TaskWork.LoadSummary.class,
                new TaskWork.LoadSummary(
                    statistics,
                    InputObservations.NONE,
                    load.splits().stream()
                        .filter(TaskWork.SourceSplit::checksummed)
                        .map(
                            split ->
                                split.start() == 0
                                    ? (int) job.input.checksumByAddress.applyAsLong(worker.address)
                                    : 0)
                        .toList(),
                    load.splits().stream().map(split -> getRows(split).recordCount()).toList())),
            List.of(new TaskResult.OutputStream(load.kind(), rows, 1)));
      }
      case TaskWork.Compute compute ->
          SyntheticTask.decodeTask(compute.arguments())
              .computeResult(
                  readRuns(compute.inputs()) + readRuns(compute.broadcast()),
                  compute.inputs().stream().mapToLong(input -> input.run().recordCount()).sum());
      case TaskWork.WriteObject write ->
          switch (write.operation()) {
            case ObjectOperation.OpenUpload open ->
                TaskResult.createSummary(
                    ObjectOperation.UploadState.class,
                    new ObjectOperation.UploadState(
                        new ExportUpload("id", open.partCount(), "", "", List.of()), List.of()));
            case ObjectOperation.CheckOutput _ ->
                TaskResult.createSummary(
                    ObjectOperation.StoredCopies.class,
                    new ObjectOperation.StoredCopies(List.of()));
            default ->
                TaskResult.createSummary(
                    ObjectOperation.PartSummary.class,
                    new ObjectOperation.PartSummary(0, new byte[0]));
          };
      case TaskWork.DigestTable table ->
          TaskResult.createSummary(
              TaskWork.TableDigest.class,
              new TaskWork.TableDigest(Long.toHexString(readRuns(table.runs())), 0));
    };
  }

  /** An inspection reads further parts only if the first has no rows. */
  private static boolean needsUnreachablePart(TaskWork.InspectInput inspect) {
    return inspect.files().stream()
        .dropWhile(source -> source.file().location().equals(SimulatedInput.EMPTY_PART_LOCATION))
        .limit(1)
        .anyMatch(source -> source.remoteCopies() != null && source.remoteCopies().isEmpty());
  }

  private TaskWork.RecordCount countRecords(TaskWork.CountRecords count) {
    long recordCount = 0;
    long byteCount = 0;
    for (TaskWork.SourceSplit split : count.splits()) {
      if (recordCount < count.maxRecords()) {
        recordCount += getRows(split).recordCount();
        byteCount += split.end() - split.start();
      }
    }
    return new TaskWork.RecordCount(Math.min(count.maxRecords(), recordCount), byteCount);
  }

  private TaskWork.FileCount countFiles(List<TaskWork.SourceFile> sources) {
    List<TaskWork.SourceSplit> splits =
        sources.stream()
            .takeWhile(source -> source.remoteCopies() == null)
            .map(source -> new TaskWork.SourceSplit(source, 0, source.file().sizeBytes()))
            .toList();
    return new TaskWork.FileCount(
        splits.stream().mapToLong(TaskWork.SourceSplit::end).sum(),
        splits.stream().mapToLong(split -> getRows(split).recordCount()).sum());
  }

  private RecordRange readSplits(List<TaskWork.SourceSplit> splits) {
    for (TaskWork.SourceSplit split : splits) {
      if (split.source().remoteCopies() != null) {
        if (split.source().remoteCopies().isEmpty()) {
          throw new WinnowException(ErrorCode.CLUSTER_UNAVAILABLE, "No holder answers");
        }
        continue;
      }
      if (split.source().chunks() == null) {
        job.input.requireVisible(split.source().file(), worker.address);
        continue;
      }
      for (TaskWork.StoredChunk chunk : split.source().chunks()) {
        if (chunk.offset() < split.end() && chunk.offset() + chunk.length() > split.start()) {
          readBlock(chunk.blockId(), List.of(chunk.address()));
        }
      }
    }
    return splits.stream().map(this::getRows).reduce(RecordRange::appendRange).orElseThrow();
  }

  private RecordRange getRows(TaskWork.SourceSplit split) {
    return job.input.getRows(
        worker.address,
        split.source().file().location(),
        split.start(),
        split.end() - split.start());
  }

  private long readRuns(List<TaskWork.LocatedRun> runs) {
    long checksum = 0;
    for (TaskWork.LocatedRun run : runs) {
      for (BlockSlice slice : run.slices()) {
        SimulatedStorage.requireChecksum(job.blocks.get(slice.blockId()), slice.checksum());
        checksum +=
            readBlock(slice.blockId(), slice.addresses())
                .sliceRange(slice.firstRecord(), slice.recordCount())
                .getChecksum();
      }
    }
    return checksum;
  }

  private RecordRange readBlock(long blockId, List<String> addresses) {
    if (!worker.storage.readBlock(job, blockId, addresses, failures)) {
      throw new WinnowException(
          ErrorCode.BLOCK_UNAVAILABLE, "Block " + blockId + " is unavailable at " + addresses);
    }
    return job.blocks.get(blockId).records;
  }
}
