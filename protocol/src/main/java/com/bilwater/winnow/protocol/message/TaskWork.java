package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.InputObservations;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.page.WeightSorter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.SketchOptions;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an attempt does. Summaries are encoded with {@code RecordCodec}. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface TaskWork {
  /**
   * Lists the files at a path or object URI. The summary is a {@link FileListing}. One of more than
   * {@code maxListingBytes} fails the task with {@code INPUT_LIMIT_EXCEEDED}.
   *
   * @param requirement null to ignore the marker; see {@code ExportLister}
   * @param changeTimeSum that of the client's files; other files fail with {@code INPUT_NOT_FOUND}
   * @param reload whether an accepted job lists its input again
   * @param selection prunes the files of a table; the driver prunes those of other inputs
   * @param earlierDiskHashes see {@link InputPolicy}
   */
  record ListInput(
      String location,
      long maxListingBytes,
      @Nullable MarkerRequirement requirement,
      @Nullable Long changeTimeSum,
      boolean reload,
      FileSelection selection,
      Set<Long> earlierDiskHashes)
      implements TaskWork {
    public ListInput(
        String location,
        long maxListingBytes,
        @Nullable MarkerRequirement requirement,
        @Nullable Long changeTimeSum,
        boolean reload) {
      this(
          location,
          maxListingBytes,
          requirement,
          changeTimeSum,
          reload,
          FileSelection.ALL,
          Set.of());
    }

    public ListInput(String location, long maxListingBytes) {
      this(location, maxListingBytes, null, null, false);
    }
  }

  /**
   * A file, read from {@code chunks} if it was uploaded, and otherwise from its location.
   *
   * @param workerPart whether it is on the worker's own disk, where a program may still be writing
   *     it
   * @param remoteCopies set if the part is only on other workers
   */
  record SourceFile(
      InputFile file,
      @Nullable List<StoredChunk> chunks,
      boolean workerPart,
      @Nullable List<PartCopy> remoteCopies) {
    /**
     * A worker part of up to this size costs less to fetch whole than to give a task of its own.
     */
    public static final long MAX_SMALL_PART_BYTES = 1 << 20;
  }

  /** A worker's copy of a part, with the version that it listed. */
  record PartCopy(String address, String version) {}

  /** A raw block that holds a byte range of an uploaded file. */
  record StoredChunk(long offset, long length, long blockId, String address) {}

  /**
   * Detects the format and columns from an input's first files. The summary is an {@link
   * InspectionSummary}.
   *
   * @param mainInspection set for a side input, whose columns must match the main input's
   * @param side set for a side input
   * @param table set if the files are those of a table
   * @param maxColumnBytes the {@link ColumnHeap} estimate that the driver is prepared for
   * @param workspaceBytes the task memory that an earlier summary requested, or 0
   * @param counted whether to count the records of the first files, up to a remote worker part
   */
  record InspectInput(
      List<SourceFile> files,
      InputShape shape,
      InputOptions options,
      @Nullable Inspection mainInspection,
      @Nullable SideDeclaration side,
      @Nullable TableSnapshot table,
      long maxColumnBytes,
      long workspaceBytes,
      boolean counted)
      implements TaskWork {
    public InspectionSummary createSummary(
        Inspection inspection, boolean hasRecords, boolean headerOptional, FileCount count) {
      long columnBytes = ColumnHeap.estimateBytes(inspection);
      return new InspectionSummary(
          columnBytes,
          columnBytes <= maxColumnBytes ? inspection : null,
          workspaceBytes,
          hasRecords,
          headerOptional,
          count);
    }
  }

  /**
   * Has no inspection if {@code columnBytes} exceeds the task's {@code maxColumnBytes}, or if the
   * task had less memory than {@code workspaceBytes}.
   *
   * @param hasRecords false if no inspected part has a record, so that the schema is a default
   * @param headerOptional whether the input is text whose first row may be a header
   */
  record InspectionSummary(
      long columnBytes,
      @Nullable Inspection inspection,
      long workspaceBytes,
      boolean hasRecords,
      boolean headerOptional,
      FileCount count) {}

  /** Files of {@code byteCount} bytes in all have exactly {@code recordCount} records. */
  record FileCount(long byteCount, long recordCount) {
    public static final FileCount NONE = new FileCount(0, 0);
  }

  /**
   * How to read an input; {@code layout} is opaque to the driver.
   *
   * @param sourceColumns each column's name in the files; empty where {@code schema} has that name
   * @param readerBytes the task memory that reading the inspected files can use
   * @param nameCacheBytes the cache of each load task for string ids. The stored bindings depend on
   *     it, so the driver sets it
   * @param sortedRunRows the size of the runs that each load task sorts by weight, or 0 if it keeps
   *     the order of the rows. The driver sets it too
   */
  record Inspection(
      InputSchema schema,
      List<String> sourceColumns,
      byte[] layout,
      long readerBytes,
      int nameCacheBytes,
      int sortedRunRows) {
    public Inspection(
        InputSchema schema,
        List<String> sourceColumns,
        byte[] layout,
        long readerBytes,
        int nameCacheBytes) {
      this(schema, sourceColumns, layout, readerBytes, nameCacheBytes, 0);
    }

    /** Returns the task memory that a load task needs besides its reader. */
    public long getWriterBytes() {
      return nameCacheBytes
          + (sortedRunRows == 0 ? 0 : WeightSorter.getRequiredBytes(sortedRunRows));
    }

    public List<String> listSourceColumns() {
      return IntStream.range(0, sourceColumns.size())
          .mapToObj(
              index ->
                  sourceColumns.get(index).isEmpty()
                      ? schema.columns().get(index).name()
                      : sourceColumns.get(index))
          .toList();
    }

    public Inspection withNameCache(int byteCount) {
      return new Inspection(schema, sourceColumns, layout, readerBytes, byteCount, sortedRunRows);
    }

    public Inspection withSortedRuns(int rowCount) {
      return new Inspection(schema, sourceColumns, layout, readerBytes, nameCacheBytes, rowCount);
    }
  }

  /** The records that start in a byte range. All records of a compressed file start at byte 0. */
  record SourceSplit(SourceFile source, long start, long end, boolean checksummed) {
    public SourceSplit(SourceFile source, long start, long end) {
      this(source, start, end, false);
    }
  }

  /** Reads the bytes of {@code splits}. The summary is their {@link Checksums}. */
  record ChecksumSplits(List<SourceSplit> splits) implements TaskWork {}

  /** One checksum per split. */
  record Checksums(long[] values) {}

  /**
   * Parses {@code splits} without storing them, and stops after about {@code maxRecords}. The
   * driver uses the count as a lower bound for the cap. The summary is a {@link RecordCount}.
   */
  record CountRecords(Inspection inspection, List<SourceSplit> splits, long maxRecords)
      implements TaskWork {}

  /**
   * The summary of {@link CountRecords}.
   *
   * @param byteCount the size of the splits that it has read, the last of them perhaps in part
   */
  record RecordCount(long recordCount, long byteCount) {}

  /** Parses the start of {@code source} without storing it. The summary is a {@link FileSample}. */
  record SampleFile(Inspection inspection, SourceFile source) implements TaskWork {}

  /** The estimated size of a file's records without compression, per byte of the file. */
  record FileSample(double recordBytesPerSourceByte) {}

  /**
   * Parses {@code splits} in order into one run of {@code kind}. The summary is a {@link
   * LoadSummary}. The output needs no digest.
   *
   * @param skippedRanges records that enter the digest but are not stored, in stream order
   */
  record LoadInput(
      Inspection inspection,
      List<SourceSplit> splits,
      OutputKind kind,
      SketchOptions sketch,
      List<StreamRange> skippedRanges)
      implements TaskWork {
    public LoadInput(
        Inspection inspection, List<SourceSplit> splits, OutputKind kind, SketchOptions sketch) {
      this(inspection, splits, kind, sketch, List.of());
    }
  }

  /**
   * {@code statisticsState} is that of an {@code InputStatisticsCollector} with the task's sketch,
   * or of a {@code SideTableCollector}.
   *
   * @param checksumTerms the {@code RangeChecksum} of each split that is {@code checksummed}, in
   *     their order
   * @param splitRecordCounts the records that each split has added, in their order
   */
  record LoadSummary(
      byte[] statisticsState,
      InputObservations observations,
      List<Integer> checksumTerms,
      List<Long> splitRecordCounts) {}

  /** The records from {@code start} to before {@code end} of a task's stream of {@code kind}. */
  record StreamRange(OutputKind kind, long start, long end) {}

  /** A run and the block ranges that hold it. */
  record LocatedRun(Run run, List<BlockSlice> slices) {}

  /**
   * Runs an algorithm's task.
   *
   * @param broadcastRelays the worker's ancestors in each broadcast tree, parent first. A block's
   *     id selects its tree. The worker caches each broadcast block, asking its parent, which does
   *     the same with the rest of the list; without a responsive relay it reads a replica.
   */
  record Compute(
      String type,
      int algorithmVersion,
      byte[] arguments,
      List<LocatedRun> inputs,
      List<LocatedRun> broadcast,
      List<List<String>> broadcastRelays)
      implements TaskWork {}

  /**
   * Formats a table or one segment of it as CSV without storing it. The summary is a {@link
   * TableDigest}.
   *
   * @param resumedCheckpointId unless 0, an earlier task has hashed the first of these runs. They
   *     are skipped if the worker still has the state that it saved under this id.
   * @param savedCheckpointId unless 0, the worker keeps the hash state under this id, which is
   *     unique within the job
   */
  record DigestTable(
      List<Column> columns,
      List<LocatedRun> runs,
      boolean hasHeader,
      long resumedCheckpointId,
      long savedCheckpointId)
      implements TaskWork {}

  /** Applies {@code operation} to the object at {@code location}. */
  record WriteObject(String location, ObjectOperation operation) implements TaskWork {}

  /** The SHA-256, in hexadecimal, and the size of a table's CSV form. */
  record TableDigest(String digest, long csvBytes) {}
}
