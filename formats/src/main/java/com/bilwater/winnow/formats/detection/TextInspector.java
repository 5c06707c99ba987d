package com.bilwater.winnow.formats.detection;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.formats.schema.AscendingFields;
import com.bilwater.winnow.formats.schema.ColumnResolver;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.PartitionValues;
import com.bilwater.winnow.formats.schema.RoleChecks;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.text.DeclaredCounts;
import com.bilwater.winnow.formats.text.ForeignFormats;
import com.bilwater.winnow.formats.text.HeaderDetector;
import com.bilwater.winnow.formats.text.HeaderDetector.Table;
import com.bilwater.winnow.formats.text.JsonLines;
import com.bilwater.winnow.formats.text.RowFilter;
import com.bilwater.winnow.formats.text.RowParser;
import com.bilwater.winnow.formats.text.TextDialect;
import com.bilwater.winnow.formats.text.TextFile;
import com.bilwater.winnow.formats.text.TextLayout;
import com.bilwater.winnow.formats.text.TextLayout.HeaderStyle;
import com.bilwater.winnow.formats.text.TextSample;
import com.bilwater.winnow.formats.text.TextSample.Row;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.MetadataPermit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Detects the layout and the columns of a text file from its first 200 rows or 32 KiB. */
public final class TextInspector {
  private static final int MAX_NARROW_LINE_BYTES = 4096;

  private final MetadataPermit permit = new MetadataPermit();
  private final TextFile text;
  private final InputRequest request;
  private final String location;

  /**
   * What a file shows about its input; without a record that has an id, the id type is a default.
   */
  public record Inspection(
      ColumnSelection selection,
      TextLayout layout,
      boolean hasRecords,
      int sampledRowCount,
      AscendingFields ascendingFields,
      List<Integer> keyCandidates) {}

  public TextInspector(TextFile text, InputRequest request) {
    this.request = request.withTextRowIds();
    this.text = new TextFile(permit.wrapFile(text.file()), text.zstdMemory());
    location = text.file().getLocation();
  }

  /** Returns null if the file has only blank lines and comments. */
  public @Nullable Inspection inspectFile() {
    InputFormat requestedFormat = InputFormat.parseOption(request.options().format());
    InputFormat format = Objects.requireNonNullElse(requestedFormat, InputFormat.TEXT);
    TextDialect sampleDialect = new TextDialect(format, ',');
    TextSample sample = TextSample.readSample(text, sampleDialect);
    try (permit) {
      if (sample.lines().stream().anyMatch(line -> line.bytes().length > MAX_NARROW_LINE_BYTES)) {
        permit.ensureAcquired();
      }
      return inspectSample(sample, sampleDialect, requestedFormat);
    }
  }

  private @Nullable Inspection inspectSample(
      TextSample firstSample, TextDialect sampleDialect, @Nullable InputFormat requestedFormat) {
    TextSample sample = firstSample;
    InputFormat format = sampleDialect.format();
    if (format == InputFormat.JSON_LINES
        || (requestedFormat == null && JsonLines.isJsonLines(location, sample, request))) {
      Table table = JsonLines.readTable(text, sample, request);
      return table.names().isEmpty()
          ? null
          : resolveTable(sample, new TextDialect(InputFormat.JSON_LINES, ','), table, List.of());
    }
    if (requestedFormat == null) {
      String problem =
          sample.lines().isEmpty()
              ? null
              : ForeignFormats.findProblem(sample.lines().getFirst().getText(), sampleDialect);
      if (problem != null) {
        throw InputErrors.createMalformed(location, problem);
      }
      format = DialectDetector.detectFormat(sample);
    }
    TextDialect dialect = DialectDetector.detectDialect(text, sample, format, request);
    if (dialect.multiline() || format == InputFormat.DIMACS) {
      sample = TextSample.readSample(text, dialect);
    }
    List<Row> rows = sample.splitRows(dialect);
    if (requestedFormat == null
        && format == InputFormat.TEXT
        && hasCountLines(rows, sample.complete())) {
      dialect = new TextDialect(InputFormat.COUNTED_EDGES, dialect.delimiter());
    }
    return dialect.format().isGraphFormat() && !rows.isEmpty()
        ? inspectGraph(sample, dialect, rows)
        : inspectTable(sample, dialect, rows);
  }

  /**
   * Returns how many of the first two rows consist of counts and differ in width from the edges.
   */
  private static int countLeadingCountRows(List<Row> rows) {
    int edgeWidth = Math.max(2, TextSample.findCommonWidth(rows));
    if (rows.isEmpty()
        || !rows.getFirst().hasOnlyCounts()
        || rows.getFirst().getWidth() == edgeWidth) {
      return 0;
    }
    return rows.size() > 1
            && rows.get(0).getWidth() == 1
            && rows.get(1).getWidth() == 1
            && rows.get(1).hasOnlyCounts()
        ? 2
        : 1;
  }

  /** Returns whether the first rows are counts that agree with the sample, not a malformed edge. */
  private boolean hasCountLines(List<Row> rows, boolean complete) {
    int lineCount = countLeadingCountRows(rows);
    if (lineCount == 0 || !request.isGraph() || Objects.equals(request.options().header(), true)) {
      return false;
    }
    Row first = rows.getFirst();
    List<Row> edges = rows.subList(lineCount, rows.size());
    if (TextSample.findCommonWidth(edges) == 1
        || (edges.isEmpty()
            && first.getWidth() == 1
            && !PartitionValues.listKeys(location).isEmpty())) {
      return false;
    }
    long lastCount = Long.parseLong(first.fields().getLast());
    boolean countsEdges = complete ? lastCount == edges.size() : lastCount >= edges.size();
    boolean countsVertices = AmbiguityChecks.hasIdsUpTo(edges, Long.parseLong(first.getField(0)));
    return switch (first.getWidth()) {
      case 1 -> lineCount == 2 || (!edges.isEmpty() && (countsEdges || countsVertices));
      case 2 -> countsEdges && countsVertices;
      case 3 -> countsEdges && countsVertices && first.getField(0).equals(first.getField(1));
      default -> false;
    };
  }

  private Inspection inspectGraph(TextSample sample, TextDialect dialect, List<Row> rows) {
    InputFormat format = dialect.format();
    List<String> banner =
        List.of(sample.getFirstComment().toLowerCase(Locale.ROOT).split("[%\\s]+", 8));
    checkGraphBanner(format, banner);
    int countLineCount = format.hasCountLines() ? 1 : 0;
    if (format == InputFormat.COUNTED_EDGES) {
      countLineCount = Math.max(1, countLeadingCountRows(rows));
    }
    DeclaredCounts counts =
        countLineCount == 0
            ? DeclaredCounts.NONE
            : DeclaredCounts.parseFields(
                location,
                format,
                rows.stream().limit(countLineCount).flatMap(row -> row.fields().stream()).toList());
    List<Row> records = rows.subList(countLineCount, rows.size());
    int fieldCount =
        Math.max(format == InputFormat.DIMACS ? 3 : 2, TextSample.findCommonWidth(records));
    if (format == InputFormat.MATRIX_MARKET && banner.contains("coordinate")) {
      fieldCount = banner.contains("pattern") ? 2 : 3;
    }
    // KONECT's fourth field is a timestamp.
    int edgeFieldCount =
        format == InputFormat.KONECT
            ? Math.min(fieldCount, banner.contains("unweighted") ? 2 : 3)
            : fieldCount;
    boolean hasTextIds = format == InputFormat.COUNTED_EDGES || format == InputFormat.NETWORKX;
    List<Row> typedRecords = hasTextIds ? records : List.of();
    List<Row> selected = selectRecords(List.of(), fieldCount, dialect, typedRecords);
    List<SourceField> fields =
        describeFields(List.of(), fieldCount, selected, typedRecords, sample);
    if (format == InputFormat.DIMACS) {
      fields.set(0, new SourceField("", SourceField.Kind.TEXT, true, () -> ""));
    }
    ColumnSelection selection =
        new ColumnResolver(location, request, fields)
            .resolveEdges(edgeFieldCount, counts.vertexCount());
    if (format == InputFormat.DIMACS && selection.fieldIndexes().contains(0)) {
      throw InputErrors.createInvalidParameter(
          location
              + ": --columns selects column 1, which is the letter of a DIMACS line; pass --columns"
              + " 2,3,4 or --columns 2,3");
    }
    return new Inspection(
        selection,
        createLayout(
            dialect,
            HeaderStyle.NONE,
            countLineCount,
            List.of(),
            hasUnconfirmedStringIds(selection, selected)),
        !records.isEmpty(),
        records.size(),
        AscendingFields.NONE,
        List.of());
  }

  private TextLayout createLayout(
      TextDialect dialect,
      HeaderStyle headerStyle,
      int titleLineCount,
      List<List<String>> commentNames,
      boolean stringIdsUnconfirmed) {
    return new TextLayout(
        dialect,
        headerStyle,
        titleLineCount,
        InputFormat.parseOption(request.options().format()) == null,
        commentNames,
        dialect.format() != InputFormat.RFC4180
            && !dialect.format().isGraphFormat()
            && !Objects.equals(request.options().header(), false),
        stringIdsUnconfirmed);
  }

  private List<Row> selectRecords(
      List<String> names, int fieldCount, TextDialect dialect, List<Row> records) {
    return RowFilter.selectRecords(
        location,
        request.getRowSelection(),
        names.isEmpty() ? Collections.nCopies(fieldCount, "") : names,
        dialect,
        records);
  }

  /** Returns whether the rejected rows may have decided that the ids are strings. */
  private boolean hasUnconfirmedStringIds(ColumnSelection selection, List<Row> selected) {
    return selection.evidence().idTypeInferred()
        && selection.schema().hasStringIds()
        && !request.getRowSelection().conditions().isEmpty()
        && listStoredFields(selection, 0, 2).stream()
            .flatMap(field -> selected.stream().map(row -> row.getField(field)))
            .allMatch(id -> SourceField.Kind.classifyValue(id) == SourceField.Kind.NUMBER);
  }

  private void checkGraphBanner(InputFormat format, List<String> banner) {
    if (format == InputFormat.MATRIX_MARKET) {
      for (String qualifier : List.of("array", "complex", "skew-symmetric")) {
        if (banner.contains(qualifier)) {
          throw InputErrors.createMalformed(
              location,
              "the Matrix Market qualifier \"%s\" is not supported; export a coordinate matrix of real, integer or pattern entries that is general or symmetric"
                  .formatted(qualifier));
        }
      }
    }
    if (format == InputFormat.KONECT && banner.contains("bip")) {
      throw InputErrors.createAmbiguous(
          location,
          "a bipartite KONECT graph numbers both sides from 1, so equal ids are different vertices;"
              + " renumber one side and pass --format text");
    }
    if (!request.isGraph()) {
      throw InputErrors.createMalformed(
          location,
          "the file is a graph in the %s format, but the job reads points"
              .formatted(format.getOptionValue()));
    }
  }

  private @Nullable Inspection inspectTable(
      TextSample sample, TextDialect dialect, List<Row> rows) {
    HeaderDetector detector = new HeaderDetector(text, request, dialect, rows);
    List<List<String>> commentNames = detector.listCommentNames(sample.comments());
    Table table = detector.detectTable(sample.comments());
    List<Row> records = table.records();
    TextSample.Line comment = sample.possibleRecord();
    if (!records.isEmpty()) {
      new AmbiguityChecks(text, request, table, sample.complete()).checkTable(dialect);
    } else if (comment != null
        && !HeaderDetector.splitComment(comment.getText(), dialect, table.names().size())
            .equals(table.names())) {
      throw InputErrors.createAmbiguous(
          text.describeLine(comment.offset()),
          RowParser.describeAmbiguousComment(comment.getText()));
    } else if (table.names().isEmpty()) {
      return null;
    }
    boolean extendedLog = sample.comments().stream().anyMatch(HeaderDetector::isFieldsDirective);
    return resolveTable(
        sample, extendedLog ? dialect.withDashAsNull() : dialect, table, commentNames);
  }

  private Inspection resolveTable(
      TextSample sample, TextDialect dialect, Table table, List<List<String>> commentNames) {
    List<Row> records = table.records();
    boolean delimited = dialect.format() != InputFormat.JSON_LINES;
    int fieldCount =
        table.names().isEmpty()
            ? TextSample.findCommonWidth(records.reversed())
            : table.names().size();
    List<Row> selected = selectRecords(table.names(), fieldCount, dialect, records);
    ColumnResolver resolver =
        new ColumnResolver(
            location,
            request,
            describeFields(table.names(), fieldCount, selected, records, sample),
            delimited && fieldCount > 1 ? " (delimiter: " + dialect.describeDelimiter() + ")" : "");
    ColumnSelection selection = resolver.resolveColumns();
    int idCount = request.isGraph() ? 2 : 0;
    List<Integer> idFields = listStoredFields(selection, 0, idCount);
    if (delimited && !selected.isEmpty()) {
      Table selectedTable =
          new Table(table.titleCount(), table.headerStyle(), table.names(), selected);
      new AmbiguityChecks(text, request, selectedTable, sample.complete()).checkFirstIds(idFields);
    }
    // Too few selected rows would hide a wrong role that the other rows show.
    List<Row> roleRecords =
        sample.complete() || selected.size() >= RoleChecks.MIN_NUMBERED_ROWS ? selected : records;
    ValueChecks valueChecks = new ValueChecks(location, request, selection, roleRecords);
    AscendingFields ascendingFields = resolver.checkRoles(selection, valueChecks);
    new ValueChecks(location, request, selection, selected.isEmpty() ? records : selected)
        .checkIdType(idFields, sample.complete());
    List<Integer> numberFields =
        IntStream.range(0, selection.fieldIndexes().size())
            .filter(
                column ->
                    selection.isStored(column)
                        && selection.schema().columns().get(column).type() == ColumnType.FLOAT64)
            .mapToObj(selection.fieldIndexes()::get)
            .toList();
    TextDialect resolvedDialect =
        dialect.withDecimalComma(
            delimited && DialectDetector.hasDecimalComma(request, selected, records, numberFields));
    return new Inspection(
        selection,
        createLayout(
            resolvedDialect,
            table.headerStyle(),
            table.titleCount(),
            table.headerStyle() == HeaderStyle.NONE ? commentNames : List.of(),
            hasUnconfirmedStringIds(selection, selected)),
        (idFields.isEmpty() || request.options().idType() != null)
            ? !records.isEmpty()
            : idFields.stream().anyMatch(field -> findFirstValue(records, field) != null),
        roleRecords.size(),
        sample.complete() ? ascendingFields : AscendingFields.NONE,
        RoleChecks.listKeyCandidates(request, selection, valueChecks));
  }

  private static List<Integer> listStoredFields(
      ColumnSelection selection, int startColumn, int endColumn) {
    return selection.fieldIndexes().subList(startColumn, endColumn).stream()
        .filter(field -> field != ColumnSelection.NOT_STORED)
        .toList();
  }

  /**
   * The other records describe only a field that has no value in the {@code selected} ones. Their
   * leading zeros count too, because few of the sampled records may be selected.
   */
  private List<SourceField> describeFields(
      List<String> names,
      int fieldCount,
      List<Row> selected,
      List<Row> allRecords,
      TextSample sample) {
    boolean wholeInput = sample.complete() && !request.hasSeveralParts();
    List<SourceField> header =
        HeaderDetector.describeNames(names.isEmpty() ? Collections.nCopies(fieldCount, "") : names);
    List<SourceField> fields = new ArrayList<>();
    for (int field = 0; field < fieldCount; field++) {
      List<Row> records = findFirstValue(selected, field) == null ? allRecords : selected;
      Row example = findFirstValue(records, field);
      String value = example == null ? "" : example.getField(field);
      long offset = example == null ? 0 : example.offset();
      SourceField.Kind kind = classifyField(value, field, records);
      fields.add(
          new SourceField(
              header.get(field).name(),
              kind == SourceField.Kind.NUMBER && !wholeInput
                  ? classifyField(value, field, allRecords)
                  : kind,
              header.get(field).index(),
              () ->
                  "%s has the value %s"
                      .formatted(text.describeLine(offset), InputErrors.quoteText(value))));
    }
    return fields;
  }

  /** Returns the first record in which {@code field} is not missing, because a null has no type. */
  private static @Nullable Row findFirstValue(List<Row> records, int field) {
    return records.stream()
        .filter(row -> !SourceField.isMissing(row.getField(field)))
        .findFirst()
        .orElse(null);
  }

  private SourceField.Kind classifyField(String firstValue, int field, List<Row> records) {
    SourceField.Kind kind = SourceField.Kind.classifyValue(firstValue);
    List<String> values =
        records.stream()
            .map(row -> row.getField(field))
            .filter(value -> !SourceField.isMissing(value))
            .toList();
    if (request.isGraph()) {
      // In a column of postal codes, only some values have a leading zero.
      return kind == SourceField.Kind.NUMBER
              && values.stream().allMatch(NumberParser::isCount)
              && values.stream().anyMatch(value -> value.length() > 1 && value.startsWith("0"))
          ? SourceField.Kind.LARGE_INTEGER
          : kind;
    }
    // A coordinate column with numbers has a malformed first value, which the reader reports.
    return kind == SourceField.Kind.TEXT && values.stream().anyMatch(NumberParser::isNumber)
        ? SourceField.Kind.NUMBER
        : kind;
  }
}
