package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.OmittedRows;
import com.bilwater.winnow.core.statistics.WeightLimits;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import com.bilwater.winnow.formats.detection.TextInspector;
import com.bilwater.winnow.formats.parquet.InconclusivePartException;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.formats.parquet.WorkspaceExceededException;
import com.bilwater.winnow.formats.schema.AscendingFields;
import com.bilwater.winnow.formats.schema.ColumnResolver;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.RoleAmbiguityException;
import com.bilwater.winnow.formats.schema.RoleChecks;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.text.TextChecks;
import com.bilwater.winnow.formats.text.TextDialect;
import com.bilwater.winnow.formats.text.TextFile;
import com.bilwater.winnow.formats.text.TextLayout;
import com.bilwater.winnow.formats.text.TextSplitReader;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.ByteSourceOpener;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import com.bilwater.winnow.stores.source.RemoteSource;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Inspects inputs and reads their splits. Every defect of an input surfaces as a {@link
 * WinnowException} that names the file; the exceptions of a {@link RecordWriter} pass through.
 */
public final class InputReader {
  private static final Set<ErrorCode> LAYOUT_ERROR_CODES =
      Set.of(
          ErrorCode.INPUT_AMBIGUOUS,
          ErrorCode.INPUT_MALFORMED,
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          ErrorCode.INVALID_PARAMETER);

  private final ByteSourceOpener opener;
  private final @Nullable TaskMemory taskMemory;
  private final TextChecks textChecks;
  private final Consumer<OmittedRows> skipConsumer;
  private final @Nullable WeightLimits weightLimits;

  /** Creates a thread-safe reader, which allocates and frees native memory for each call. */
  public InputReader(ByteSourceOpener opener) {
    this(opener, null);
  }

  /** Creates a reader for one task, which reserved {@link InputLayout#getNativeMemoryBytes}. */
  public InputReader(ByteSourceOpener opener, @Nullable TaskMemory taskMemory) {
    this(opener, taskMemory, TextChecks.DEFAULTS, _ -> {}, null);
  }

  private InputReader(
      ByteSourceOpener opener,
      @Nullable TaskMemory taskMemory,
      TextChecks textChecks,
      Consumer<OmittedRows> skipConsumer,
      @Nullable WeightLimits weightLimits) {
    this.weightLimits = weightLimits;
    this.skipConsumer = skipConsumer;
    this.opener = opener;
    this.taskMemory = taskMemory;
    this.textChecks = textChecks;
  }

  /**
   * Returns a reader that refuses text whose last line has no terminator, for files that a program
   * may still be writing.
   */
  public InputReader withRequiredTerminators() {
    return new InputReader(
        opener,
        taskMemory,
        new TextChecks(true, textChecks.isResult(), () -> {}),
        skipConsumer,
        weightLimits);
  }

  /** Returns a reader that runs {@code listener} if it reads a last line without a terminator. */
  public InputReader withUnterminatedLineListener(Runnable listener) {
    return new InputReader(
        opener,
        taskMemory,
        new TextChecks(false, textChecks.isResult(), listener),
        skipConsumer,
        weightLimits);
  }

  /** Returns a reader for results, which have one header and whose ids may be any bytes. */
  public InputReader withResultChecks() {
    return new InputReader(
        opener,
        taskMemory,
        new TextChecks(textChecks.requiresTerminators(), true, () -> {}),
        skipConsumer,
        weightLimits);
  }

  /**
   * Returns a reader that passes the counts of the invalid rows that it skips to {@code consumer}.
   */
  public InputReader withSkipConsumer(Consumer<OmittedRows> consumer) {
    return new InputReader(opener, taskMemory, textChecks, consumer, weightLimits);
  }

  /**
   * Returns a reader that refuses a weight for which {@code limits} give another result in the
   * precision of its part than in that of the layout.
   */
  public InputReader withWeightLimits(@Nullable WeightLimits limits) {
    return new InputReader(opener, taskMemory, textChecks, skipConsumer, limits);
  }

  /** Returns the task memory to reserve for an inspection that may open {@code file}. */
  public static long getInspectionMemoryBytes(InputFile file) {
    String name = file.location().toLowerCase(Locale.ROOT);
    return name.endsWith(".zst") || name.endsWith(".zstd") || name.endsWith(".parquet")
        ? ZstdInputStream.MAX_WORKSPACE_BYTES
        : 0;
  }

  /** Detects the layout of an input. Opens its files in order, up to the first with a record. */
  public InputLayout inspectInput(List<InputFile> files, InputShape shape, InputOptions options) {
    return inspectInput(files, shape, options, null);
  }

  /**
   * As {@link #inspectInput(List, InputShape, InputOptions)}, for files that may be those of {@code
   * table}.
   */
  public InputLayout inspectInput(
      List<InputFile> files,
      InputShape shape,
      InputOptions options,
      @Nullable TableSnapshot table) {
    return inspectFiles(files, new InputRequest(shape, options, null, table, files.size() > 1))
        .withSkipping(Objects.requireNonNullElse(options.maxInvalidFraction(), 0.0) > 0);
  }

  /**
   * Detects the layout of a side input, whose files may be those of {@code table}. Its schema has
   * the declared columns, with the coordinates or the id type of {@code mainLayout}.
   */
  public InputLayout inspectSideInput(
      List<InputFile> files,
      InputLayout mainLayout,
      SideDeclaration declaration,
      @Nullable TableSnapshot table) {
    InputRequest.Side side =
        new InputRequest.Side(declaration, mainLayout.selection(), mainLayout.hasRecords());
    try {
      return inspectFiles(
          files,
          new InputRequest(
              InputShape.POINTS, InputOptions.DEFAULTS, side, table, files.size() > 1));
    } catch (WinnowException e) {
      throw SideInputErrors.adaptRemedy(e, declaration);
    }
  }

  /** Reads the header of a result table, which {@code hasStrings} or only numbers. */
  public ResultHeader inspectResult(InputFile file, boolean hasStrings) {
    try (ReaderMemory memory = new ReaderMemory(taskMemory)) {
      return accessFile(
          file, openFile -> ResultHeader.readHeader(openText(openFile, memory), hasStrings));
    }
  }

  /** Writes all records of {@code files}, in order. */
  public void readFiles(InputLayout layout, List<InputFile> files, RecordWriter writer) {
    readFiles(layout, files, ParquetReader.WORKSPACE_BYTES, writer);
  }

  private void readFiles(
      InputLayout layout, List<InputFile> files, long workspaceBytes, RecordWriter writer) {
    try (ReaderMemory memory = new ReaderMemory(taskMemory)) {
      for (InputFile file : files) {
        accessSplit(
            layout,
            file,
            new ByteRange(0, file.sizeBytes()),
            openFile ->
                readRange(layout, openFile, 0, file.sizeBytes(), memory, workspaceBytes, writer));
      }
    }
  }

  /**
   * Writes, in order, the records or Parquet row groups that start in [startByte, endByte).
   *
   * @return the number of rows, skipped ones included
   */
  public long readSplit(
      InputLayout layout, InputFile file, long startByte, long endByte, RecordWriter writer) {
    long limit = Math.min(endByte, file.sizeBytes());
    try (ReaderMemory memory = new ReaderMemory(taskMemory)) {
      return accessSplit(
          layout,
          file,
          new ByteRange(startByte, limit),
          openFile ->
              readRange(
                  layout,
                  openFile,
                  startByte,
                  limit,
                  memory,
                  ParquetReader.WORKSPACE_BYTES,
                  writer));
    }
  }

  /** Returns the record count of a split, or {@code maxCount} if that is less. */
  public long countRecords(
      InputLayout layout, InputFile file, long startByte, long endByte, long maxCount) {
    if (layout.isCountedByFooter() && file.sizeBytes() > 0) {
      return accessSplit(
          layout,
          file,
          new ByteRange(startByte, endByte),
          openFile ->
              Math.clamp(
                  new ParquetReader(openFile).countRecords(startByte, endByte), 0, maxCount));
    }
    LongAdder count = new LongAdder();
    try {
      readSplit(
          layout,
          file,
          startByte,
          endByte,
          batch -> {
            count.add(batch.getRowCount());
            if (count.sum() >= maxCount) {
              throw new ReadStoppedException();
            }
          });
      return count.sum();
    } catch (ReadStoppedException _) {
      return maxCount;
    }
  }

  private long readRange(
      InputLayout layout,
      OpenFile file,
      long startByte,
      long endByte,
      ReaderMemory memory,
      long workspaceBytes,
      RecordWriter target) {
    if (startByte >= endByte) {
      return 0;
    }
    checkContainer(file, layout.getFormat());
    TextLayout text = layout.text();
    Supplier<MemorySegment> workspace = () -> memory.getSegment(workspaceBytes);
    ColumnSelection selection =
        text == null && layout.schema().side() != null
            ? new ParquetReader(file, layout.rows())
                .adaptOptionalColumns(layout.selection(), workspace)
            : layout.selection();
    RecordWriter writer =
        layout.schema().skipsInvalidRows()
            ? new InvalidRowFilter(layout.schema(), target, skipConsumer)
            : target;
    if (text != null && text.stringIdsUnconfirmed()) {
      writer = new StringIdCheck(file.getLocation(), writer);
    }
    writer =
        PartitionWriter.wrapWriter(
            file.getLocation(), selection, layout.rows().table() != null, writer);
    if (text == null) {
      return new ParquetReader(file, layout.rows(), weightLimits)
          .readSplit(selection, startByte, endByte, workspace, writer);
    }
    return new TextSplitReader(
            openText(file, memory), layout.selection(), text, textChecks, layout.rows())
        .readSplit(startByte, endByte, writer);
  }

  private static TextFile openText(OpenFile file, ReaderMemory memory) {
    return new TextFile(file, () -> memory.getSegment(ZstdInputStream.MAX_WORKSPACE_BYTES));
  }

  /** Prefers the first conclusive part with records, then any with records, then any part. */
  private InputLayout inspectFiles(List<InputFile> files, InputRequest request) {
    Optional<InputLayout> firstLayout = Optional.empty();
    Supplier<InputLayout> inconclusiveOutcome = null;
    for (InputFile file : files) {
      Optional<PartInspection> inspection;
      try {
        inspection =
            file.sizeBytes() == 0
                ? Optional.empty()
                : accessFile(file, openFile -> inspectFile(openFile, request));
      } catch (InconclusivePartException e) {
        if (inconclusiveOutcome == null) {
          inconclusiveOutcome =
              () -> {
                throw e;
              };
        }
        continue;
      }
      Optional<InputLayout> layout = inspection.map(PartInspection::layout);
      if (layout.isPresent() && layout.get().hasRecords()) {
        PartInspection part = inspection.orElseThrow();
        if (part.conclusive()) {
          return checkRoles(files, file, part, request);
        }
        if (inconclusiveOutcome == null) {
          inconclusiveOutcome = () -> checkRoles(files, file, part, request);
        }
      }
      firstLayout = firstLayout.or(() -> layout);
    }
    return inconclusiveOutcome != null
        ? inconclusiveOutcome.get()
        : firstLayout.orElseGet(() -> createEmptyLayout(request));
  }

  /** Returns the layout of {@code inspection}, unless further rows oppose its inferred roles. */
  private InputLayout checkRoles(
      List<InputFile> files, InputFile file, PartInspection inspection, InputRequest request) {
    if (inspection.minRowCount() < RoleChecks.MIN_NUMBERED_ROWS
        && !request.isGraph()
        && RoleChecks.hasInferredRoles(request, inspection.layout().selection())) {
      checkRolesInOtherParts(files, file, inspection.ascendingFields(), request);
    }
    checkKeys(files, file, inspection, request);
    return inspection.layout();
  }

  /** Refuses a coordinate whose first values, across the parts, are distinct integers. */
  private void checkKeys(
      List<InputFile> files,
      InputFile inspectedFile,
      PartInspection inspection,
      InputRequest request) {
    List<Integer> fields =
        inspection.keyCandidates().stream().limit(KeyDetector.MAX_COLUMN_COUNT).toList();
    if (fields.isEmpty()) {
      return;
    }
    InputLayout layout = inspection.layout();
    InputLayout projection =
        new InputLayout(
                layout.selection().selectCoordinates(fields),
                layout.text(),
                layout.signature(),
                true,
                layout.rows())
            .withSkipping(true);
    KeyDetector detector = new KeyDetector(fields.size());
    long workspaceBytes = getInspectionWorkspaceBytes();
    try {
      withSkipConsumer(_ -> {})
          .readFiles(
              projection,
              files.stream()
                  .filter(file -> file.sizeBytes() > 0)
                  .limit(KeyDetector.MAX_PART_COUNT)
                  .toList(),
              workspaceBytes,
              detector);
    } catch (ReadStoppedException _) {
      // The detector has its verdict.
    } catch (WinnowException e) {
      if (layout.text() == null
          && workspaceBytes < ParquetReader.WORKSPACE_BYTES
          && e.getCode() == ErrorCode.INPUT_LIMIT_EXCEEDED) {
        throw WorkspaceExceededException.convertFailure(e, workspaceBytes);
      }
      // The load reports the defects of the parts.
      if (!LAYOUT_ERROR_CODES.contains(e.getCode())) {
        throw e;
      }
    }
    detector
        .findKeyColumn()
        .ifPresent(
            column ->
                RoleChecks.refuseKey(
                    inspectedFile.location(),
                    request,
                    layout.selection(),
                    fields.get(column),
                    detector.getRowCount()));
  }

  private long getInspectionWorkspaceBytes() {
    return taskMemory == null || taskMemory.getAvailableBytes() >= ParquetReader.WORKSPACE_BYTES
        ? ParquetReader.WORKSPACE_BYTES
        : ZstdInputStream.MAX_WORKSPACE_BYTES;
  }

  /** Samples the largest part, and the parts after the short {@code inspectedFile}. */
  private void checkRolesInOtherParts(
      List<InputFile> files,
      InputFile inspectedFile,
      AscendingFields firstFields,
      InputRequest request) {
    InputFile largestFile = Collections.max(files, Comparator.comparingLong(InputFile::sizeBytes));
    if (!largestFile.equals(inspectedFile)) {
      var _ = checkRolesInPart(largestFile, request);
    }
    Iterator<InputFile> nextFiles =
        files.stream()
            .skip(files.indexOf(inspectedFile) + 1L)
            .filter(file -> file.sizeBytes() > 0)
            .limit(RoleChecks.MAX_SAMPLED_ROWS)
            .iterator();
    AscendingFields fields = firstFields;
    while (fields.needsNextPart() && nextFiles.hasNext()) {
      fields = checkRolesInPart(nextFiles.next(), request).map(fields::appendPart).orElse(fields);
    }
    fields.checkRoles();
  }

  /** Returns nothing for a part without a record. */
  private Optional<AscendingFields> checkRolesInPart(InputFile file, InputRequest request) {
    try {
      return accessFile(file, openFile -> inspectFile(openFile, request))
          .filter(inspection -> inspection.layout().hasRecords())
          .map(PartInspection::ascendingFields);
    } catch (WinnowException e) {
      // The load reads this part with the first part's layout, and reports its other defects.
      if (e instanceof RoleAmbiguityException || !LAYOUT_ERROR_CODES.contains(e.getCode())) {
        throw e;
      }
      return Optional.of(AscendingFields.NONE);
    }
  }

  private record PartInspection(
      InputLayout layout,
      boolean conclusive,
      long minRowCount,
      AscendingFields ascendingFields,
      List<Integer> keyCandidates) {}

  private Optional<PartInspection> inspectFile(OpenFile file, InputRequest request) {
    InputFormat format = InputFormat.parseOption(request.options().format());
    if (format != null) {
      checkContainer(file, format);
    }
    try (ReaderMemory memory = new ReaderMemory(taskMemory)) {
      if (file.signature() == FileSignature.PARQUET) {
        long workspaceBytes = getInspectionWorkspaceBytes();
        return new ParquetReader(file, request.getRowSelection())
            .inspectFile(request, () -> memory.getSegment(workspaceBytes))
            .map(
                inspection ->
                    new PartInspection(
                        new InputLayout(
                            inspection.selection(),
                            null,
                            file.signature(),
                            inspection.hasRecords(),
                            inspection.rows()),
                        inspection.conclusive(),
                        inspection.firstGroupRowCount(),
                        inspection.ascendingFields(),
                        inspection.keyCandidates()));
      }
      return Optional.ofNullable(new TextInspector(openText(file, memory), request).inspectFile())
          .map(
              inspection ->
                  new PartInspection(
                      new InputLayout(
                          inspection.selection(),
                          inspection.layout(),
                          file.signature(),
                          inspection.hasRecords(),
                          request.getRowSelection()),
                      true,
                      inspection.sampledRowCount(),
                      inspection.ascendingFields(),
                      inspection.keyCandidates()));
    }
  }

  /** Returns the default columns, for an input that has neither a header nor a record. */
  private static InputLayout createEmptyLayout(InputRequest request) {
    InputRequest.Side side = request.side();
    List<String> names = Collections.nCopies(request.isGraph() ? 3 : 1, "");
    if (side != null) {
      InputSchema schema = side.mainSelection().schema();
      names =
          Stream.concat(
                  schema.columns().stream()
                      .limit(side.declaration().hasCoordinates() ? schema.getCoordinateCount() : 0)
                      .map(Column::name),
                  side.declaration().listNamedColumns().stream()
                      .map(column -> column.names().getFirst()))
              .toList();
    }
    List<SourceField> fields =
        names.stream()
            .map(name -> new SourceField(name, SourceField.Kind.NUMBER, false, () -> ""))
            .toList();
    InputRequest defaults = new InputRequest(request.shape(), InputOptions.DEFAULTS, side);
    TextDialect dialect = new TextDialect(InputFormat.TEXT, ',');
    return new InputLayout(
        new ColumnResolver("", defaults, fields).resolveColumns(),
        new TextLayout(dialect, TextLayout.HeaderStyle.NONE, 0, true, List.of(), false),
        FileSignature.PLAIN,
        false);
  }

  private static void checkContainer(OpenFile file, InputFormat format) {
    boolean parquet = file.signature() == FileSignature.PARQUET;
    if (parquet != (format == InputFormat.PARQUET)) {
      throw InputErrors.createMalformed(
          file.getLocation(),
          "the file is %sParquet, but the input's format is %s; all parts must have that format"
              .formatted(parquet ? "" : "not ", format.getOptionValue()));
    }
  }

  /** Runs {@code action} on a file of unknown format. */
  private <T> T accessFile(InputFile file, Function<OpenFile, T> action) {
    return accessSource(
        file,
        source -> {
          ParquetReader.announceMetadata(file, source);
          return action.apply(readSignature(file, source));
        });
  }

  /** Runs {@code action}, which reads {@code split}, and saves it requests. */
  private <T> T accessSplit(
      InputLayout layout, InputFile file, ByteRange split, Function<OpenFile, T> action) {
    return accessSource(
        file,
        source -> {
          try {
            if (layout.text() != null) {
              announceText(layout, split, source);
              return action.apply(readSignature(file, source));
            }
            return action.apply(new OpenFile(file, source, FileSignature.PARQUET));
          } catch (WinnowException e) {
            if (layout.text() == null && e.getCode() == ErrorCode.INPUT_MALFORMED) {
              checkContainer(readSignature(file, source), InputFormat.PARQUET);
            }
            throw SideInputErrors.adaptRemedy(e, layout.schema().side());
          }
        });
  }

  /** Announces the split with a margin for its last line, and the header of a remote file. */
  private static void announceText(InputLayout layout, ByteRange split, ByteSource source) {
    long endByte = split.endByte() + ByteSource.MAX_GAP_BYTES;
    if (split.startByte() > 0
        && !(layout.signature() == FileSignature.PLAIN
            && Objects.requireNonNull(layout.text()).isSplittable())) {
      return;
    }
    source.announceRanges(
        split.startByte() == 0 || !(source instanceof RemoteSource)
            ? List.of(new ByteRange(Math.max(0, split.startByte() - 1), endByte))
            : List.of(
                new ByteRange(0, ByteSource.MAX_GAP_BYTES),
                new ByteRange(split.startByte() - 1, endByte)));
  }

  private static OpenFile readSignature(InputFile file, ByteSource source) {
    return new OpenFile(file, source, FileSignature.readSignature(file, source));
  }

  /** A change of the file outranks any error that it causes. */
  private <T> T accessSource(InputFile file, Function<ByteSource, T> action) {
    try (ByteSource source = opener.openFile(file)) {
      T result;
      try {
        result = action.apply(source);
      } catch (WinnowException e) {
        source.checkUnchanged();
        throw e;
      }
      source.checkUnchanged();
      return result;
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    }
  }
}
