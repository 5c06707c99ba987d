package com.bilwater.winnow.server.worker.task;

import static com.bilwater.winnow.server.worker.task.InspectionCodec.decodeLayout;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.InputObservations;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.names.LoadWriter;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.page.WeightSorter;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SideTableCollector;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.InputSampler;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.formats.parquet.WorkspaceExceededException;
import com.bilwater.winnow.protocol.message.ColumnHeap;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import com.bilwater.winnow.stores.source.RangeChecksum;
import com.bilwater.winnow.stores.source.ReadAheadOpener;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Inspects, samples, counts or loads source files, which are at their location or were uploaded.
 */
final class InputTask {
  /** Bounds the time that an inspection counts, also in a highly compressed input. */
  private static final long MAX_INSPECTED_VALUES = 6 << 20;

  private final AttemptContext context;
  private final ReadAheadOpener opener;
  private final RpcClient<Message> client;
  private final ReadSession session;
  private final MemoryReservation memory;
  private final InputReader reader;

  /** The files that are being read, by their key from {@link #registerFile}. */
  private final Map<InputFile, TaskWork.SourceFile> sourcesByFile = new HashMap<>();

  private @Nullable MemorySegment uploadBuffer;
  private @Nullable RemotePartCache partCache;

  /** The end of the split that is being loaded, or 0. */
  private long splitEndByte;

  /** Set while a split of a sealed part is being loaded. */
  private @Nullable RangeChecksum splitChecksum;

  private final List<Integer> checksumTerms = new ArrayList<>();
  private final List<Long> splitRecordCounts = new ArrayList<>();

  InputTask(
      AttemptContext context,
      ByteSourceOpener opener,
      RpcClient<Message> client,
      ReadSession session,
      MemoryReservation memory) {
    this.client = client;
    this.context = context;
    this.opener = new ReadAheadOpener(opener);
    this.session = session;
    this.memory = memory;
    reader = new InputReader(this::openFile, memory);
  }

  static long getInspectionMemoryBytes(TaskWork.InspectInput work) {
    return getInspectionReaderBytes(work) + RemotePartCache.getBufferBytes(work.files());
  }

  private static long getInspectionReaderBytes(TaskWork.InspectInput work) {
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
    return getReaderBytes(inspection, splits)
        + RemotePartCache.getBufferBytes(listWholeFiles(splits));
  }

  private static List<TaskWork.SourceFile> listWholeFiles(List<TaskWork.SourceSplit> splits) {
    return splits.stream()
        .filter(split -> split.start() == 0 && split.end() >= split.source().file().sizeBytes())
        .map(TaskWork.SourceSplit::source)
        .toList();
  }

  /** A worker whose task memory holds only the reader does without the cache. */
  private void createCache(List<TaskWork.SourceFile> sources, long readerBytes, boolean readsAll) {
    long bufferBytes = RemotePartCache.getBufferBytes(sources);
    if (bufferBytes > 0 && memory.getAvailableBytes() >= readerBytes + bufferBytes) {
      MemorySegment buffer = memory.allocateBytes("remote parts", bufferBytes);
      partCache = new RemotePartCache(sources, buffer, readsAll, client);
    }
  }

  private static long getReaderBytes(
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
    createCache(work.files(), getInspectionReaderBytes(work), false);
    List<InputFile> files = work.files().stream().map(this::registerFile).toList();
    TaskWork.Inspection mainInspection = work.mainInspection();
    InputLayout layout;
    try {
      layout =
          mainInspection == null
              ? reader.inspectInput(files, work.shape(), work.options(), work.table())
              : reader.inspectSideInput(
                  files,
                  decodeLayout(mainInspection),
                  Objects.requireNonNull(work.side()),
                  work.table());
    } catch (WorkspaceExceededException e) {
      if (work.workspaceBytes() > 0) {
        throw e;
      }
      return RecordCodec.encode(
          TaskWork.InspectionSummary.class,
          new TaskWork.InspectionSummary(
              work.maxColumnBytes(),
              null,
              ParquetReader.WORKSPACE_BYTES,
              false,
              false,
              TaskWork.FileCount.NONE));
    }
    long readerBytes =
        work.files().stream()
            .mapToLong(source -> getReadMemoryBytes(layout, source))
            .max()
            .orElse(0);
    TaskWork.Inspection inspection = InspectionCodec.createInspection(layout, readerBytes);
    // Columns without a reservation must not wait for the heap of another footer.
    boolean counted =
        work.counted() && ColumnHeap.estimateBytes(inspection) <= work.maxColumnBytes();
    return RecordCodec.encode(
        TaskWork.InspectionSummary.class,
        work.createSummary(
            inspection,
            layout.hasRecords(),
            layout.isHeaderOptional(),
            counted ? countFiles(layout, work.files()) : TaskWork.FileCount.NONE));
  }

  private TaskWork.FileCount countFiles(InputLayout layout, List<TaskWork.SourceFile> sources) {
    long maxRecords = MAX_INSPECTED_VALUES / layout.schema().columns().size();
    long byteCount = 0;
    long recordCount = 0;
    for (TaskWork.SourceFile source : sources) {
      InputFile file = registerFile(source);

      long workspaceBytes = layout.isCountedByFooter() ? 0 : layout.getNativeMemoryBytes(file);
      if (source.remoteCopies() != null || memory.getAvailableBytes() < workspaceBytes) {
        break;
      }
      long fileRecordCount =
          reader.countRecords(layout, file, 0, file.sizeBytes(), maxRecords - recordCount);
      if (recordCount + fileRecordCount >= maxRecords) {
        break;
      }
      byteCount += file.sizeBytes();
      recordCount += fileRecordCount;
    }
    return new TaskWork.FileCount(byteCount, recordCount);
  }

  byte[] countRecords(TaskWork.CountRecords work) {
    createCache(
        listWholeFiles(work.splits()), getReaderBytes(work.inspection(), work.splits()), true);
    InputLayout layout = decodeLayout(work.inspection());
    long recordCount = 0;
    long byteCount = 0;
    for (TaskWork.SourceSplit split : work.splits()) {
      if (recordCount < work.maxRecords()) {
        byteCount += split.end() - split.start();
        recordCount +=
            reader.countRecords(
                layout,
                registerFile(split.source()),
                split.start(),
                split.end(),
                work.maxRecords() - recordCount);
      }
    }
    return RecordCodec.encode(
        TaskWork.RecordCount.class, new TaskWork.RecordCount(recordCount, byteCount));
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
    opener.announceFiles(
        listWholeFiles(work.splits()).stream().map(TaskWork.SourceFile::file).toList());
    try (opener) {
      return loadSplits(work, output);
    }
  }

  private byte[] loadSplits(TaskWork.LoadInput work, TaskOutputWriter output) {
    createCache(
        listWholeFiles(work.splits()), getReaderBytes(work.inspection(), work.splits()), true);
    output.setSkippedRanges(work.skippedRanges());
    SideDeclaration side = work.inspection().schema().side();
    return RecordCodec.encode(
        TaskWork.LoadSummary.class,
        side == null
            ? loadMainInput(work, output)
            : loadSideInput(work, output.startRun(work.kind(), side.partition())));
  }

  private TaskWork.LoadSummary loadSideInput(TaskWork.LoadInput work, RecordWriter writer) {
    SideTableCollector statistics =
        new SideTableCollector(work.inspection().schema(), work.sketch().seed());
    readSplits(
        work,
        reader,
        _ -> {},
        batch -> {
          statistics.addBatch(batch);
          writer.writeBatch(batch);
        });
    return new TaskWork.LoadSummary(
        statistics.encodeState(), InputObservations.NONE, checksumTerms, splitRecordCounts);
  }

  private TaskWork.LoadSummary loadMainInput(TaskWork.LoadInput work, TaskOutputWriter output) {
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
    InputObservations.Collector observer =
        new InputObservations.Collector(work.inspection().schema());
    readSplits(
        work,
        reader
            .withSkipConsumer(statistics::addOmittedRows)
            .withWeightLimits(work.sketch().weightLimits()),
        observer::addUnterminatedFile,
        batch -> {
          observer.addBatch(batch);
          writer.writeBatch(batch);
        });
    if (sorter != null) {
      sorter.finishRun();
    }
    return new TaskWork.LoadSummary(
        writer.finishLoad(), observer.getObservations(), checksumTerms, splitRecordCounts);
  }

  /**
   * Passes the location of each file without a final line terminator to {@code
   * unterminatedListener}.
   */
  private void readSplits(
      TaskWork.LoadInput work,
      InputReader loadReader,
      Consumer<String> unterminatedListener,
      RecordWriter writer) {
    InputLayout layout = decodeLayout(work.inspection());
    for (TaskWork.SourceSplit split : work.splits()) {
      splitEndByte = split.end();
      InputFile file = registerFile(split.source());
      InputReader splitReader =
          split.source().workerPart()
              ? loadReader.withRequiredTerminators()
              : loadReader.withUnterminatedLineListener(
                  () -> unterminatedListener.accept(file.location()));
      AtomicLong recordCount = new AtomicLong();
      Runnable read =
          () ->
              splitReader.readSplit(
                  layout,
                  file,
                  split.start(),
                  split.end(),
                  batch -> {
                    context.checkCancellation();
                    recordCount.addAndGet(batch.getRowCount());
                    writer.writeBatch(batch);
                  });
      if (split.checksummed()) {
        checksumTerms.add(
            checksumSplit(layout, file, new ByteRange(split.start(), split.end()), read));
      } else {
        read.run();
      }
      splitRecordCounts.add(recordCount.get());
    }
  }

  /** Returns the bytes that the reader of {@code split} reads, so that no task reads another's. */
  private static ByteRange alignSplit(InputLayout layout, OpenFile file, ByteRange split) {
    return layout.text() != null || split.getByteCount() == file.getSizeBytes()
        ? split
        : new ParquetReader(file).alignSplit(split);
  }

  /** Runs {@code read}, and returns the checksum term of the bytes that belong to {@code split}. */
  private int checksumSplit(InputLayout layout, InputFile file, ByteRange split, Runnable read) {
    try (ByteSource source = openFile(file)) {
      RangeChecksum checksum =
          new RangeChecksum(
              file,
              source,
              alignSplit(layout, new OpenFile(file, source, FileSignature.PARQUET), split));
      splitChecksum = checksum;
      read.run();
      return checksum.finishTerm();
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    } finally {
      splitChecksum = null;
    }
  }

  /**
   * Returns the file by which the reader knows {@code source}. Distinct parts of two machines can
   * have the same path, size and version, so the version of a remote one names its holders.
   */
  private InputFile registerFile(TaskWork.SourceFile source) {
    InputFile listed = source.file();
    InputFile file =
        source.remoteCopies() == null
            ? listed
            : new InputFile(
                listed.location(), listed.sizeBytes(), source.remoteCopies().toString());
    sourcesByFile.put(file, source);
    return file;
  }

  private ByteSource openFile(InputFile file) throws IOException {
    context.checkCancellation();
    if (splitChecksum != null) {
      return splitChecksum.getSource();
    }
    TaskWork.SourceFile source = Objects.requireNonNull(sourcesByFile.get(file));
    if (source.remoteCopies() != null) {
      ByteSource cached = partCache == null ? null : partCache.openPart(source);
      return cached != null
          ? cached
          : new RemotePartSource(file, source.remoteCopies(), splitEndByte, client);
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
