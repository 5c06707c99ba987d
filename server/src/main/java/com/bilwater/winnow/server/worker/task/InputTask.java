package com.bilwater.winnow.server.worker.task;

import static com.bilwater.winnow.server.worker.task.InspectionCodec.decodeLayout;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.InputObservations;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.names.LoadWriter;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.page.WeightSorter;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.InputSampler;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.formats.parquet.WorkspaceExceededException;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Inspects, samples, counts or loads source files, which are at their location or were uploaded.
 */
final class InputTask {
  private final AttemptContext context;
  private final ByteSourceOpener opener;
  private final RpcClient<Message> client;
  private final ReadSession session;
  private final MemoryReservation memory;
  private final InputReader reader;

  /** The files that are being read, by location. */
  private final Map<InputFile, TaskWork.SourceFile> sourcesByFile = new HashMap<>();

  private @Nullable MemorySegment uploadBuffer;

  /** The end of the split that is being loaded, or 0. */
  private long splitEndByte;

  InputTask(
      AttemptContext context,
      ByteSourceOpener opener,
      RpcClient<Message> client,
      ReadSession session,
      MemoryReservation memory) {
    this.client = client;
    this.context = context;
    this.opener = opener;
    this.session = session;
    this.memory = memory;
    reader = new InputReader(this::openFile, memory);
  }

  static long getInspectionMemoryBytes(TaskWork.InspectInput work) {
    return work.files().stream()
        .mapToLong(
            source ->
                getUploadBufferBytes(source)
                    + Math.max(
                        work.workspaceBytes(), InputReader.getInspectionMemoryBytes(source.file())))
        .max()
        .orElse(0);
  }

  private static long getUploadBufferBytes(TaskWork.SourceFile source) {
    return source.chunks() == null ? 0 : UploadedFileSource.BUFFER_BYTES;
  }

  static long getReadMemoryBytes(
      TaskWork.Inspection inspection, List<TaskWork.SourceSplit> splits) {
    InputLayout layout = decodeLayout(inspection);
    long memoryBytes = 0;
    for (TaskWork.SourceSplit split : splits) {
      memoryBytes = Math.max(memoryBytes, getReadMemoryBytes(layout, split.source()));
    }
    return memoryBytes + inspection.getWriterBytes();
  }

  private static long getReadMemoryBytes(InputLayout layout, TaskWork.SourceFile source) {
    return getUploadBufferBytes(source) + layout.getNativeMemoryBytes(source.file());
  }

  byte[] inspectInput(TaskWork.InspectInput work) {
    List<InputFile> files = work.files().stream().map(this::registerFile).toList();
    TaskWork.Inspection mainInspection = work.mainInspection();
    InputLayout layout;
    try {
      layout =
          mainInspection == null
              ? reader.inspectInput(files, work.shape(), work.options())
              : reader.inspectSideInput(files, decodeLayout(mainInspection));
    } catch (WorkspaceExceededException e) {
      if (work.workspaceBytes() > 0) {
        throw e;
      }
      return RecordCodec.encode(
          TaskWork.InspectionSummary.class,
          new TaskWork.InspectionSummary(
              work.maxColumnBytes(), null, ParquetReader.WORKSPACE_BYTES, false, false));
    }
    long readerBytes =
        work.files().stream()
            .mapToLong(source -> getReadMemoryBytes(layout, source))
            .max()
            .orElse(0);
    return RecordCodec.encode(
        TaskWork.InspectionSummary.class,
        work.createSummary(
            InspectionCodec.createInspection(layout, readerBytes),
            layout.hasRecords(),
            layout.isHeaderOptional()));
  }

  byte[] countRecords(TaskWork.CountRecords work) {
    InputLayout layout = decodeLayout(work.inspection());
    long recordCount = 0;
    for (TaskWork.SourceSplit split : work.splits()) {
      if (recordCount < work.maxRecords()) {
        recordCount +=
            reader.countRecords(
                layout,
                registerFile(split.source()),
                split.start(),
                split.end(),
                work.maxRecords() - recordCount);
      }
    }
    return RecordCodec.encode(TaskWork.RecordCount.class, new TaskWork.RecordCount(recordCount));
  }

  byte[] sampleFile(TaskWork.SampleFile work) {
    InputFile file = registerFile(work.source());
    long recordBytes =
        InputSampler.estimateRecordBytes(
            this::openFile, memory, decodeLayout(work.inspection()), file);
    return RecordCodec.encode(
        TaskWork.FileSample.class,
        new TaskWork.FileSample((double) recordBytes / (double) file.sizeBytes()));
  }

  byte[] loadInput(TaskWork.LoadInput work, TaskOutputWriter output) {
    output.setSkippedRanges(work.skippedRanges());
    InputStatisticsCollector statistics =
        new InputStatisticsCollector(work.inspection().schema(), work.sketch());
    int runRows = work.inspection().sortedRunRows();
    WeightSorter sorter =
        runRows == 0
            ? null
            : new WeightSorter(
                memory, runRows, () -> output.startRun(work.kind(), Run.SORTED_INPUT_PARTITION));
    LoadWriter writer =
        new LoadWriter(
            statistics,
            NameHash.createHash(work.sketch().seed(), NameHash.BIT_COUNT),
            memory,
            work.inspection().nameCacheBytes(),
            work.kind(),
            kind -> sorter == null ? output.startRun(kind, 0) : sorter);
    InputLayout layout = decodeLayout(work.inspection());
    InputReader loadReader = reader.withSkipConsumer(statistics::addOmittedRows);
    InputObservations.Collector observer = new InputObservations.Collector(layout.schema());
    for (TaskWork.SourceSplit split : work.splits()) {
      splitEndByte = split.end();
      InputFile file = registerFile(split.source());
      InputReader splitReader =
          split.source().workerPart()
              ? loadReader.withRequiredTerminators()
              : loadReader.withUnterminatedLineListener(
                  () -> observer.addUnterminatedFile(file.location()));
      splitReader.readSplit(
          layout,
          file,
          split.start(),
          split.end(),
          batch -> {
            context.checkCancellation();
            observer.addBatch(batch);
            writer.writeBatch(batch);
          });
    }
    if (sorter != null) {
      sorter.finishRun();
    }
    return RecordCodec.encode(
        TaskWork.LoadSummary.class,
        new TaskWork.LoadSummary(writer.finishLoad(), observer.getObservations()));
  }

  private InputFile registerFile(TaskWork.SourceFile source) {
    sourcesByFile.put(source.file(), source);
    return source.file();
  }

  private ByteSource openFile(InputFile file) throws IOException {
    context.checkCancellation();
    TaskWork.SourceFile source = Objects.requireNonNull(sourcesByFile.get(file));
    if (source.remoteCopies() != null) {
      return new RemotePartSource(file, source.remoteCopies(), splitEndByte, client);
    }
    List<TaskWork.StoredChunk> chunks = source.chunks();
    if (chunks == null) {
      return opener.openFile(file);
    }
    if (uploadBuffer == null) {
      uploadBuffer = memory.allocateBytes("upload buffer", UploadedFileSource.BUFFER_BYTES);
    }
    return new UploadedFileSource(file, chunks, session, uploadBuffer);
  }
}
