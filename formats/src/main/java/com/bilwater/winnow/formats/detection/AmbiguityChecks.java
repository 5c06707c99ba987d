package com.bilwater.winnow.formats.detection;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.text.FieldTokenizer;
import com.bilwater.winnow.formats.text.HeaderDetector;
import com.bilwater.winnow.formats.text.HeaderDetector.Table;
import com.bilwater.winnow.formats.text.LineKind;
import com.bilwater.winnow.formats.text.TextDialect;
import com.bilwater.winnow.formats.text.TextFile;
import com.bilwater.winnow.formats.text.TextLayout.HeaderStyle;
import com.bilwater.winnow.formats.text.TextSample.Row;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses tables that parse, but that have a second plausible reading with another result. */
final class AmbiguityChecks {
  /** The fewest records that count as evidence about the first row. */
  private static final int MIN_EVIDENCE_ROWS = 3;

  /** Two digits, a delimiter and a line terminator. */
  private static final int MIN_EDGE_BYTES = 4;

  /** What database clients print below a header: a separator line, or the type of each column. */
  private static final Pattern SECOND_HEADER =
      Pattern.compile(
          "(?i)[-=_+:]{2,}|(nullable\\(|lowcardinality\\()*+(u?int[0-9]*|(big|small)int|integer|long|(fixed)?string|str|n?(var)?char|text|uuid|ipv[46])(\\([0-9]+)?\\)*");

  private final TextFile text;
  private final InputRequest request;
  private final Table table;
  private final boolean complete;
  private final Row firstRecord;
  private final List<Row> otherRecords;

  /** Checks a table with at least one record; {@code complete} if it is the whole file. */
  AmbiguityChecks(TextFile text, InputRequest request, Table table, boolean complete) {
    this.text = text;
    this.request = request;
    this.table = table;
    this.complete = complete;
    firstRecord = table.records().getFirst();
    otherRecords = table.records().subList(1, table.records().size());
  }

  void checkTable(TextDialect dialect) {
    int delimiter = dialect.delimiter();
    InputOptions options = request.options();
    boolean headerless = table.headerStyle() == HeaderStyle.NONE;
    if (headerless && options.header() == null && isPossibleNumberedHeader()) {
      throw createError(
          "may be a record or a header of column numbers; pass --header=true or --header=false");
    }
    if (request.isGraph()) {
      if (request.getRequestedColumns().isEmpty()
          && (headerless ? isDenseMatrix() : isLabeledMatrix())) {
        throw createError(
            "has surplus columns or is a row of a dense matrix, but an edge list is expected;"
                + " convert a matrix to source,target,weight rows, or pass --columns"
                + " SOURCE,TARGET[,WEIGHT]");
      }
      if (headerless
          && options.format() == null
          && options.header() == null
          && isPossibleCountLine(dialect)) {
        throw createError(
            "may be an edge or the vertex and edge counts; pass --format counted-edges%s or --format text"
                .formatted(Character.isWhitespace(delimiter) ? "" : " with --delimiter"));
      }
      if (headerless
          && delimiter == '\t'
          && options.delimiter() == null
          && options.format() == null
          && table.records().stream().allMatch(AmbiguityChecks::isPossibleWeightedEdge)) {
        throw createError(
            "may be two ids with a thousands separator or three numbers; pass --delimiter tab or"
                + " --delimiter whitespace");
      }
    } else if (headerless
        && delimiter == ','
        && options.delimiter() == null
        && table.titleCount() > 0
        && table.records().stream().allMatch(AmbiguityChecks::isPossibleDecimal)) {
      throw createError(
          "may be two integers or one number with a decimal comma; pass --delimiter comma for two"
              + " columns or --delimiter semicolon for one");
    }
  }

  /** Refuses a second header row, which no numeric column exposes in a graph without weights. */
  void checkFirstIds(List<Integer> idFields) {
    List<String> ids = idFields.stream().map(firstRecord::getField).toList();
    if (ids.isEmpty() || !ids.stream().allMatch(SourceField::isLabel)) {
      return;
    }
    if (table.headerStyle() != HeaderStyle.NONE
        && ids.stream().allMatch(SECOND_HEADER.asMatchPredicate())) {
      throw createError(
          "may be a separator line or column types instead of an edge; remove the row, or move it"
              + " down if it is an edge");
    }
    if (request.options().idType() == null
        && firstRecord.countNumbers() == 0
        && otherRecords.size() >= MIN_EVIDENCE_ROWS
        && otherRecords.stream()
            .allMatch(
                row -> idFields.stream().map(row::getField).allMatch(NumberParser::isCount))) {
      throw createError(
          "may be a second header row, such as units, or the only edge between string ids; remove"
              + " the row or pass --id-type string");
    }
  }

  private static boolean isPossibleWeightedEdge(Row row) {
    return row.getWidth() == 2
        && row.countNumbers() == 2
        && String.join(" ", row.fields()).split(" ", -1).length == 3;
  }

  private static boolean isPossibleDecimal(Row row) {
    return NumberParser.isNumber(String.join(",", row.fields()));
  }

  /** Returns whether the first row is 0,1,... and has the only integer of one of its columns. */
  private boolean isPossibleNumberedHeader() {
    return firstRecord.getWidth() > 1
        && HeaderDetector.isIndexSequence(firstRecord.fields())
        && otherRecords.size() > 1
        && IntStream.range(0, firstRecord.getWidth())
            .anyMatch(
                field ->
                    otherRecords.stream()
                        .noneMatch(row -> row.getField(field).matches("-?[0-9]+")));
  }

  /** Three rows of three numbers count as a matrix only if it is symmetric with a zero diagonal. */
  private boolean isDenseMatrix() {
    int width = firstRecord.getWidth();
    List<Row> records = table.records();
    if (width != 3 || records.size() != width) {
      return width > 3
          && firstRecord.countNumbers() == width
          && (!complete || records.size() == width);
    }
    for (int row = 0; row < width; row++) {
      int next = (row + 1) % width;
      if (!isZero(records.get(row).getField(row))
          || !records.get(row).getField(next).equals(records.get(next).getField(row))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the first column repeats the names of the other columns. Default names equal a
   * default row index in any square table, so they also need a zero diagonal.
   */
  private boolean isLabeledMatrix() {
    List<Row> records = table.records();
    List<String> labels = records.stream().map(row -> row.getField(0)).toList();
    return labels.size() > 1
        && table.names().subList(1, table.names().size()).equals(labels)
        && (!HeaderDetector.isIndexSequence(labels)
            || IntStream.range(0, labels.size())
                .allMatch(row -> isZero(records.get(row).getField(row + 1))));
  }

  private static boolean isZero(String field) {
    return field.matches("0(\\.0*)?");
  }

  /** Returns whether the first row "n m" or "n n m" fits m further rows of ids up to n. */
  private boolean isPossibleCountLine(TextDialect dialect) {
    int width = firstRecord.getWidth();
    boolean hasCountFields =
        width == 2 || (width == 3 && firstRecord.getField(0).equals(firstRecord.getField(1)));
    if (!hasCountFields || !firstRecord.hasOnlyCounts() || otherRecords.isEmpty()) {
      return false;
    }
    long vertexCount = Long.parseLong(firstRecord.getField(0));
    long edgeCount = Long.parseLong(firstRecord.fields().getLast());
    if (edgeCount < otherRecords.size() || !hasIdsUpTo(otherRecords, vertexCount)) {
      return false;
    }
    if (complete) {
      return edgeCount == otherRecords.size();
    }
    // An edge rarely has the two largest ids, so this row is suspect even in a truncated file.
    return (width == 2
            && edgeCount >= vertexCount - 1
            && Character.isWhitespace(dialect.delimiter()))
        || hasEdgeCount(edgeCount, dialect);
  }

  /**
   * Returns whether exactly {@code edgeCount} rows follow the first record; reads at most one more.
   */
  private boolean hasEdgeCount(long edgeCount, TextDialect dialect) {
    long sizeBytes = text.file().getSizeBytes();
    if (!text.isCompressed() && sizeBytes / MIN_EDGE_BYTES < edgeCount) {
      return false;
    }
    FieldTokenizer tokenizer = new FieldTokenizer(dialect);
    return text.readLines(
        0,
        sizeBytes,
        lines -> {
          long rowCount = 0;
          while (rowCount <= edgeCount && lines.readLine()) {
            if (lines.getLineOffset() > firstRecord.offset()
                && LineKind.classifyLine(lines, dialect.format()) == LineKind.CONTENT) {
              tokenizer.splitLine(lines);
              rowCount += tokenizer.getUsedFieldCount() > 0 ? 1 : 0;
            }
          }
          return rowCount == edgeCount;
        });
  }

  static boolean hasIdsUpTo(List<Row> edges, long maxId) {
    return edges.stream()
        .flatMap(row -> Stream.of(row.getField(0), row.getField(1)))
        .allMatch(id -> NumberParser.isCount(id) && Long.parseLong(id) <= maxId);
  }

  private WinnowException createError(String problem) {
    return InputErrors.createAmbiguous(
        text.describeLine(firstRecord.offset()),
        "the row %s of %d fields %s"
            .formatted(
                InputErrors.quoteText(String.join(",", firstRecord.fields())),
                firstRecord.getWidth(),
                problem));
  }
}
