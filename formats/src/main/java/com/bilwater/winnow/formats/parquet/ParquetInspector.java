package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.AscendingFields;
import com.bilwater.winnow.formats.schema.ColumnResolver;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.RoleChecks;
import com.bilwater.winnow.formats.schema.RowSelection.FieldCondition;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.stores.source.MetadataPermit;
import com.bilwater.winnow.stores.source.OpenFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the columns of a Parquet file from its footer and its first selected values. */
final class ParquetInspector {
  private static final RowCondition EXCEEDS_SIGNED_RANGE =
      RowCondition.parseCondition("id > " + Long.MAX_VALUE);

  private final OpenFile file;
  private final InputRequest request;
  private final ParquetFooter footer;
  private final MetadataPermit permit;
  private final FieldDescriptions descriptions;
  private final NullColumns nulls;
  private final @Nullable ColumnSampler sampler;

  /** Empty without conditions on the file's columns, and if no row can match. */
  private final List<FieldCondition> conditions;

  private boolean conclusive;

  ParquetInspector(
      OpenFile file,
      InputRequest request,
      ParquetFooter footer,
      MetadataPermit permit,
      Supplier<MemorySegment> workspace) {
    this.file = file;
    this.request = request;
    this.footer = footer;
    this.permit = permit;
    descriptions = new FieldDescriptions(footer, workspace);
    ParquetFooter.RowGroupMetadata group = descriptions.getFirstGroup();
    sampler = group == null ? null : new ColumnSampler(file, footer, group, workspace);
    nulls = new NullColumns(file.getLocation(), footer.getColumns(), request.getRowSelection());
    Optional<List<FieldCondition>> bound =
        group == null ? Optional.empty() : nulls.bindConditions(nulls.listStoredNames());
    conditions = bound.orElse(List.of());
    conclusive = group == null || bound.isPresent();
  }

  ParquetReader.Inspection inspectFile() {
    measureSelectedLists();
    List<SourceField> fields = listFields();
    descriptions.checkRangeIndex(file.getLocation(), request, fields);
    ColumnSelection selection = resolveColumns(fields);
    if (ignoreRejectedLargeIds(selection, fields)) {
      fields = listFields();
      selection = resolveColumns(fields);
    }
    ColumnSelection stored = selection.withStoredFieldCount(footer.getColumns().size());
    ParquetReader.checkColumns(file, footer, fields, stored);
    // A stalled read of a page must not block the inspections of other inputs.
    permit.releasePermit();
    for (int column = 0; column < selection.fieldIndexes().size(); column++) {
      conclusive &=
          !selection.isStored(column)
              || selection.schema().isOptional(column)
              || !nulls.isNull(selection.fieldIndexes().get(column));
    }
    AscendingFields ascendingFields = AscendingFields.NONE;
    List<Integer> keyCandidates = List.of();
    if (sampler != null) {
      StatisticsSample sample =
          new StatisticsSample(footer.getColumns(), sampler.firstGroup(), sampler);
      ascendingFields =
          new ColumnResolver(file.getLocation(), request, fields).checkRoles(selection, sample);
      keyCandidates = RoleChecks.listKeyCandidates(request, selection, sample);
    }
    return new ParquetReader.Inspection(
        selection
            .withUntypedOptionalColumns(nulls::isNull)
            .withSchema(ParquetReader.addWeightBits(footer, nulls.rows(), stored)),
        nulls.rows().withUnits(conditions, fields),
        descriptions.hasRecords(),
        conclusive,
        sampler == null ? 0 : sampler.firstGroup().rowCount(),
        ascendingFields,
        keyCandidates);
  }

  private ColumnSelection resolveColumns(List<SourceField> fields) {
    try {
      return new ColumnResolver(file.getLocation(), request, fields).resolveColumns();
    } catch (WinnowException e) {
      boolean typed = IntStream.range(0, fields.size()).noneMatch(nulls::isNull);
      throw conclusive && typed ? e : new InconclusivePartException(e);
    }
  }

  private List<SourceField> listFields() {
    TableSnapshot table = request.table();
    return nulls.addOmittedFields(
        descriptions.listFields(this::readVectorSize),
        table == null
            ? Stream.of()
            : IntStream.range(0, table.columnNames().size())
                .filter(index -> request.selectsColumn(table.columnNames().get(index), index))
                .mapToObj(table.columnNames()::get));
  }

  /** Returns the size of the first selected vector or list, or else that of the first one. */
  private int readVectorSize(int field) {
    if (sampler == null || request.isGraph()) {
      return 1;
    }
    permit.releasePermit();
    int size = conditions.isEmpty() ? 0 : sampler.readSelectedSize(field, conditions);
    conclusive &= conditions.isEmpty() || size > 0;
    return size > 0 ? size : sampler.readVectorSize(field);
  }

  private void measureSelectedLists() {
    List<ParquetColumn> columns = footer.getColumns();
    for (int field = 0; !conditions.isEmpty() && field < columns.size(); field++) {
      ParquetColumn column = columns.get(field);
      if (!request.isGraph()
          && column.isList()
          && column.isNumeric()
          && (column.structure() == SourceField.Structure.NONE
              || column.structure() == SourceField.Structure.STRUCT_FIELD)
          && (request.getRequestedColumns().isEmpty()
              || request.selectsColumn(column.name(), field))) {
        descriptions.setListLength(field, readVectorSize(field));
      }
    }
  }

  /** Returns whether an id column exceeds the signed range only in rejected rows. */
  private boolean ignoreRejectedLargeIds(ColumnSelection selection, List<SourceField> fields) {
    if (sampler == null || conditions.isEmpty() || request.options().idType() != null) {
      return false;
    }
    boolean changed = false;
    for (int column = 0; column < selection.fieldIndexes().size(); column++) {
      int field = selection.fieldIndexes().get(column);
      if (selection.isStored(column)
          && selection.schema().columns().get(column).type() == ColumnType.STRING
          && fields.get(field).kind() == SourceField.Kind.LARGE_INTEGER) {
        permit.releasePermit();
        List<FieldCondition> largeIdConditions = new ArrayList<>(conditions);
        largeIdConditions.add(new FieldCondition(field, EXCEEDS_SIGNED_RANGE, null, false));
        if (!sampler.hasSelectedRow(
            largeIdConditions,
            group ->
                footer.getColumns().get(field).exceedsSignedRange(group.chunks().get(field)))) {
          descriptions.clearLargeIntegers(field);
          conclusive &= sampler.hasSelectedRow(conditions, _ -> true);
          changed = true;
        }
      }
    }
    return changed;
  }
}
