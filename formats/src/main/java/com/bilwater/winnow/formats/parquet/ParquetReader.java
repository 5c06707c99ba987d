package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.WeightLimits;
import com.bilwater.winnow.formats.schema.AscendingFields;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.MetadataPermit;
import com.bilwater.winnow.stores.source.OpenFile;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads Parquet in an off-heap workspace whose size is independent of the row groups. The heap
 * holds one batch and the metadata of one row group.
 */
public final class ParquetReader {
  /** The workspace that a split should have. Less is valid, and lowers the page limits. */
  public static final long WORKSPACE_BYTES = 64L << 20;

  /** Up to this many columns each get enough of the workspace for a dictionary and a page. */
  private static final int MAX_INTERLEAVED_COLUMN_COUNT = 8;

  private final OpenFile file;
  private final RowSelection rows;
  private final @Nullable WeightLimits weightLimits;

  /**
   * What a file shows about its input.
   *
   * @param conclusive false if a type rests only on nulls or rejected rows, so that another part
   *     should decide
   */
  public record Inspection(
      ColumnSelection selection,
      RowSelection rows,
      boolean hasRecords,
      boolean conclusive,
      long firstGroupRowCount,
      AscendingFields ascendingFields,
      List<Integer> keyCandidates) {}

  public ParquetReader(OpenFile file) {
    this(file, RowSelection.ALL);
  }

  public ParquetReader(OpenFile file, RowSelection rows) {
    this(file, rows, null);
  }

  public ParquetReader(OpenFile file, RowSelection rows, @Nullable WeightLimits weightLimits) {
    this.weightLimits = weightLimits;
    this.file = file;
    this.rows = rows;
  }

  /**
   * Requests the signature and the footer together, if the name of {@code file} suggests Parquet.
   */
  public static void announceMetadata(InputFile file, ByteSource source) {
    if (file.location().endsWith(".parquet")) {
      source.announceRanges(
          List.of(
              new ByteRange(0, SourceInputStream.LOOKAHEAD_BYTES),
              new ByteRange(
                  Math.max(0, file.sizeBytes() - ParquetFooter.TAIL_BYTES), file.sizeBytes())));
    }
  }

  /** Returns no inspection for a file without columns, which an empty data frame produces. */
  public Optional<Inspection> inspectFile(InputRequest request, Supplier<MemorySegment> workspace) {
    try (MetadataPermit permit = new MetadataPermit()) {
      ParquetFooter footer = new ParquetFooter(file, permit, rows.table());
      if (footer.getColumns().isEmpty()) {
        return Optional.empty();
      }
      return Optional.of(
          new ParquetInspector(file, request, footer, permit, workspace).inspectFile());
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  /** Returns {@code selection} with the optional columns that this file has. */
  public ColumnSelection adaptOptionalColumns(
      ColumnSelection selection, Supplier<MemorySegment> workspace) {
    InputSchema schema = selection.schema();
    if (IntStream.range(0, schema.columns().size()).noneMatch(schema::isOptional)) {
      return selection;
    }
    try (MetadataPermit permit = new MetadataPermit()) {
      ParquetFooter footer = new ParquetFooter(file, permit, rows.table());
      return selection.adaptOptionalColumns(
          new FieldDescriptions(footer, workspace).listFields(_ -> 1));
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  public List<String> readColumnNames() {
    try (MetadataPermit permit = new MetadataPermit()) {
      return new ParquetFooter(file, permit)
          .getColumns().stream().map(ParquetColumn::name).toList();
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  /** Returns the schema of {@code selection} with the precision of this file's weights. */
  static InputSchema addWeightBits(
      ParquetFooter footer, RowSelection rows, ColumnSelection selection) {
    InputSchema schema = selection.schema().withWeightBits(0);
    int weightColumn = schema.getValueColumnCount() - 1;
    if (!schema.weighted()) {
      return schema;
    }
    if (!selection.isStored(weightColumn)) {
      TableSnapshot table = rows.table();
      String name = selection.describeColumn(weightColumn);
      return table != null
              && table.isNullIfOmitted(name)
              && table.typesByName().get(name) == TableSnapshot.ValueType.FLOAT
          ? schema.withWeightBits(Float.SIZE)
          : schema;
    }
    ParquetColumn column = footer.getColumns().get(selection.fieldIndexes().get(weightColumn));
    return column.isNarrowFloat()
            && (rows.table() == null || !rows.table().doubleColumns().contains(column.name()))
        ? schema.withWeightBits(Byte.SIZE * column.getValueBytes())
        : schema;
  }

  /** A job rounds its limits once, to the precision of the inspected part. */
  private RecordWriter addLimitCheck(
      ParquetFooter footer, ColumnSelection part, RecordWriter writer) {
    if (weightLimits == null || !part.checksWeightLimits()) {
      return writer;
    }
    WeightLimits jobLimits = weightLimits.includeRoundedLimits(part.schema());
    WeightLimits partLimits = weightLimits.includeRoundedLimits(addWeightBits(footer, rows, part));
    int column = part.schema().getValueColumnCount() - 1;
    if (jobLimits.equals(partLimits) || !part.isStored(column)) {
      return writer;
    }
    return batch -> {
      double[] weights = batch.getDoubles(column);
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (jobLimits.containsWeight(weights[row]) != partLimits.containsWeight(weights[row])) {
          throw InputErrors.createAmbiguous(
              file.getLocation(),
              "column %s has another precision than in the first part, which decides whether the weight %s is within --min-weight and --max-weight; export all parts with one type, or select the rows with --where"
                  .formatted(InputErrors.quoteText(part.describeColumn(column)), weights[row]));
        }
      }
      writer.writeBatch(batch);
    };
  }

  /** Returns, from the footer alone, the row count of the row groups that start in the range. */
  public long countRecords(long startByte, long endByte) {
    try (MetadataPermit permit = new MetadataPermit()) {
      return visitRowGroups(new ParquetFooter(file, permit), startByte, endByte, _ -> {});
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  /**
   * Moves the ends of a split to the next starts of row groups. The results partition the file, and
   * each has the row groups of its split.
   */
  public ByteRange alignSplit(ByteRange split) {
    long[] offsets = {split.startByte() == 0 ? 0 : file.getSizeBytes(), file.getSizeBytes()};
    try (MetadataPermit permit = new MetadataPermit()) {
      var _ =
          visitRowGroups(
              new ParquetFooter(file, permit),
              split.startByte(),
              file.getSizeBytes(),
              group -> {
                long groupStart = getStartByte(group);
                offsets[0] = Math.min(offsets[0], groupStart);
                offsets[1] =
                    groupStart < split.endByte() ? offsets[1] : Math.min(offsets[1], groupStart);
              });
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
    return new ByteRange(offsets[0], offsets[1]);
  }

  /** Clamping gives a row group with a corrupt offset an owner, which reports it. */
  private long getStartByte(ParquetFooter.RowGroupMetadata group) {
    return Math.clamp(group.chunks().getFirst().startByte(), 0, file.getSizeBytes() - 1);
  }

  private long visitRowGroups(
      ParquetFooter footer,
      long startByte,
      long endByte,
      Consumer<ParquetFooter.RowGroupMetadata> consumer) {
    LongAdder recordCount = new LongAdder();
    if (!footer.getColumns().isEmpty()) {
      footer
          .streamRowGroups()
          .forEach(
              group -> {
                long groupStart = getStartByte(group);
                if (groupStart >= startByte && groupStart < endByte) {
                  consumer.accept(group);
                  recordCount.add(group.rowCount());
                }
              });
    }
    return recordCount.sum();
  }

  /**
   * Writes the row groups that start in [startByte, endByte), and returns their record count. The
   * split at byte 0 checks the file's signature.
   */
  public long readSplit(
      ColumnSelection selection,
      long startByte,
      long endByte,
      Supplier<MemorySegment> workspace,
      RecordWriter writer) {
    try (MetadataPermit permit = new MetadataPermit();
        SplitSource source =
            new SplitSource(file, startByte == 0 && endByte >= file.getSizeBytes(), workspace)) {
      return new ParquetReader(
              new OpenFile(file.file(), source, file.signature()), rows, weightLimits)
          .readRowGroups(selection, new ByteRange(startByte, endByte), source, permit, writer);
    } catch (ParquetException e) {
      throw e.toRefusal(file.getLocation());
    }
  }

  private long readRowGroups(
      ColumnSelection selection,
      ByteRange split,
      SplitSource source,
      MetadataPermit permit,
      RecordWriter output) {
    ParquetFooter footer = new ParquetFooter(file, permit, rows.table());
    FieldDescriptions descriptions = new FieldDescriptions(footer, source::getDecodingMemory);
    if (footer.getColumns().isEmpty() || !descriptions.hasRecords()) {
      permit.releasePermit();
      checkSignature(split);
      return 0;
    }
    NullColumns nulls = new NullColumns(file.getLocation(), footer.getColumns(), rows);
    if (rows.table() != null && nulls.bindConditions(nulls.listStoredNames()).isEmpty()) {
      return 0;
    }
    if (!rows.conditions().isEmpty()) {
      expectListLengths(footer.getColumns(), selection, descriptions);
    }
    List<SourceField> fields =
        nulls.addOmittedFields(
            descriptions.listFields(selection.expandsVectors() ? _ -> 1 : null),
            selection.fieldNames().stream()
                .filter(name -> !selection.partitionKeys().containsValue(name)));
    ColumnSelection matched =
        ignorePartitionColumns(selection, fields)
            .matchPart(file.getLocation(), fields, nulls::isNull);
    ColumnSelection part = matched.withStoredFieldCount(footer.getColumns().size());
    checkColumns(file, footer, fields, part);
    permit.releasePermit();
    checkEndpointTypes(footer, part);
    List<ParquetColumn> columns =
        part.getStoredFields().stream().map(footer.getColumns()::get).toList();
    boolean interleaved =
        ((columns.size() <= MAX_INTERLEAVED_COLUMN_COUNT
                    || part.schema().getValueColumnCount() == 0)
                && columns.stream().noneMatch(ParquetColumn::isList))
            || SelectedChunk.hasVectors(footer.getColumns(), part);
    Optional<List<RowSelection.FieldCondition>> conditions =
        nulls.bindConditions(part.fieldNames());
    if (conditions.isEmpty()) {
      return 0;
    }
    RecordWriter writer = nulls.wrapWriter(matched, addLimitCheck(footer, part, output));
    if (!conditions.get().isEmpty()) {
      RowSelector selector = new RowSelector(file, footer.getColumns(), conditions.get());
      rows.checkUnits(file.getLocation(), conditions.get(), fields);
      checkSignature(split);
      return readSelectedRows(footer, part, selector, interleaved, split, source, writer);
    }
    // A plan has each range once, and cannot know which row groups have a matching row.
    if (!footer.hasPoints()) {
      source.applyPlan(() -> planFetch(footer, part, split, interleaved));
    }
    checkSignature(split);
    RowGroupReader reader =
        createReader(new ColumnReader.SplitState(file), part, interleaved, writer);
    long recordCount =
        visitRowGroups(
            footer,
            split.startByte(),
            split.endByte(),
            group -> {
              List<SelectedChunk> chunks =
                  SelectedChunk.selectChunks(file, footer.getColumns(), part, group);
              reader.readRowGroup(
                  chunks,
                  group.rowCount(),
                  isMostlySelected(group, chunks) ? split.endByte() : 0,
                  source.getDecodingMemory());
            });
    reader.flushBatch();
    return recordCount;
  }

  private static RowGroupReader createReader(
      ColumnReader.SplitState state,
      ColumnSelection part,
      boolean interleaved,
      RecordWriter writer) {
    return interleaved
        ? new InterleavedReader(state, part, writer)
        : new WindowReader(state, part.schema(), writer);
  }

  /** A row group whose lists differ in length is read one list at a time, as vectors are. */
  private long readSelectedRows(
      ParquetFooter footer,
      ColumnSelection part,
      RowSelector selector,
      boolean interleaved,
      ByteRange split,
      SplitSource source,
      RecordWriter writer) {
    List<ParquetColumn> columns = footer.getColumns();
    RowGroupFilter filter = new RowGroupFilter(file, selector, part, writer);
    ColumnSelection decoded = part.withSchema(part.schema().withSkipping(true));
    ColumnReader.SplitState state = new ColumnReader.SplitState(file, selector::isRejected);
    Map<Boolean, RowGroupReader> readersByKind = new HashMap<>();
    visitRowGroups(
        footer,
        split.startByte(),
        split.endByte(),
        group -> {
          Optional<MemorySegment> workspace = filter.selectRows(group, source.getDecodingMemory());
          if (workspace.isEmpty()) {
            return;
          }
          Consumer<Boolean> groupReader =
              irregular -> {
                RowGroupReader reader =
                    readersByKind.computeIfAbsent(
                        interleaved || irregular,
                        kind -> createReader(state, decoded, kind, filter));
                reader.readRowGroup(
                    SelectedChunk.selectChunks(file, columns, part, group, irregular),
                    group.rowCount(),
                    0,
                    workspace.get());
                reader.flushBatch();
              };
          try {
            groupReader.accept(
                SelectedChunk.hasVectors(columns, part)
                    || SelectedChunk.hasIrregularLists(columns, part, group));
          } catch (ListLengthException _) {
            // Shorter and longer lists add up to the regular count. Unflushed rows are read again.
            readersByKind.clear();
            filter.restartGroup();
            groupReader.accept(true);
          }
        });
    return filter.getAcceptedCount();
  }

  /** Assumes the selected length for each list. The reader checks it in the selected rows. */
  private static void expectListLengths(
      List<ParquetColumn> columns, ColumnSelection selection, FieldDescriptions descriptions) {
    for (int field = 0; field < columns.size(); field++) {
      ParquetColumn column = columns.get(field);
      int selectedField = column.isList() ? selection.fieldNames().indexOf(column.name()) : -1;
      if (selectedField >= 0 && selection.fieldIndexes().contains(selectedField)) {
        descriptions.setListLength(
            field, Collections.frequency(selection.fieldIndexes(), selectedField));
      }
    }
  }

  /** Only some files of a table may store its partition columns, which selects no other columns. */
  private ColumnSelection ignorePartitionColumns(
      ColumnSelection selection, List<SourceField> fields) {
    TableSnapshot table = rows.table();
    if (table == null || !table.describesPartitions()) {
      return selection;
    }
    Set<String> names =
        fields.stream().map(SourceField::name).collect(Collectors.toCollection(HashSet::new));
    selection.fieldNames().forEach(names::remove);
    return table.partitionsByName().keySet().containsAll(names)
        ? selection.withFixedColumns()
        : selection;
  }

  private FetchPlan planFetch(
      ParquetFooter footer, ColumnSelection part, ByteRange split, boolean interleaved) {
    FetchPlan plan = new FetchPlan(interleaved);
    if (split.startByte() == 0) {
      plan.addRange(new ByteRange(0, Integer.BYTES));
    }
    visitRowGroups(
        footer,
        split.startByte(),
        split.endByte(),
        group ->
            plan.addRowGroup(
                SelectedChunk.selectChunks(file, footer.getColumns(), part, group),
                group.rowCount()));
    return plan;
  }

  private void checkSignature(ByteRange split) {
    ParquetException.checkFormat(
        split.startByte() > 0
            || FileSignature.readSignature(file.file(), file.source()) == FileSignature.PARQUET,
        "it does not start with PAR1");
  }

  /** Returns whether reading through the other columns wastes at most a tenth of the bytes. */
  private static boolean isMostlySelected(
      ParquetFooter.RowGroupMetadata group, List<SelectedChunk> chunks) {
    return chunks.stream()
            .mapToLong(chunk -> chunk.range().endByte() - chunk.range().startByte())
            .sum()
        >= 0.9 * group.chunks().stream().mapToDouble(ChunkMetadata::compressedBytes).sum();
  }

  static void checkColumns(
      OpenFile file, ParquetFooter footer, List<SourceField> fields, ColumnSelection selection) {
    boolean hasPoints = selection.schema().getTypes().getFirst() == ColumnType.FLOAT64;
    List<Integer> idFields =
        selection
            .fieldIndexes()
            .subList(selection.schema().getValueColumnCount(), selection.fieldIndexes().size());
    for (int field : selection.getStoredFields()) {
      ParquetColumn column = footer.getColumns().get(field);
      if (fields.get(field).structure() == SourceField.Structure.VECTOR_METADATA) {
        throw InputErrors.createInvalidParameter(
            "%s: column %s is a part of the encoding of a Spark vector; select the vector with --columns %s"
                .formatted(
                    file.getLocation(),
                    InputErrors.quoteText(column.name()),
                    InputErrors.quoteText(VectorReader.getStructName(column))));
      }
      boolean coordinates =
          hasPoints
              && fields.get(field).kind() != SourceField.Kind.TEXT
              && !idFields.contains(field);
      if (!(column.isReadable() || isTextOfBooleans(selection, field, column))
          || (column.isList() && !coordinates)) {
        throw InputErrors.createMalformed(
            file.getLocation(),
            "column %s cannot be read, because %s; export it as numbers or strings, or for points as lists of numbers with one length"
                .formatted(
                    InputErrors.quoteText(column.name()), fields.get(field).example().get()));
      }
    }
  }

  /** Returns whether a side input reads the booleans of {@code field} as true and false. */
  private static boolean isTextOfBooleans(
      ColumnSelection selection, int field, ParquetColumn column) {
    return column.isBoolean()
        && selection
            .schema()
            .isSideColumn(selection.fieldIndexes().indexOf(field), SideColumn.Kind.TEXT);
  }

  /** Refuses a UUID beside raw bytes, because one id would have two spellings. */
  private void checkEndpointTypes(ParquetFooter footer, ColumnSelection selection) {
    if (!selection.schema().hasStringIds() || selection.hasLegacyRules()) {
      return;
    }
    List<ParquetColumn> endpoints =
        selection.fieldIndexes().stream()
            .limit(2)
            .filter(field -> field != ColumnSelection.NOT_STORED)
            .map(footer.getColumns()::get)
            .toList();
    if (endpoints.stream().anyMatch(ParquetColumn::isUuid)
        && endpoints.stream().anyMatch(ParquetColumn::isRawBinary)) {
      throw InputErrors.createMalformed(
          file.getLocation(),
          "of the columns %s and %s, one has UUIDs and one has binary values, so equal ids would be different vertices; export both with the same type"
              .formatted(
                  InputErrors.quoteText(selection.describeColumn(0)),
                  InputErrors.quoteText(selection.describeColumn(1))));
    }
  }
}
