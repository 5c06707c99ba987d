package com.bilwater.winnow.formats.text;

import static com.bilwater.winnow.formats.schema.SourceField.isLabel;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.schema.ColumnRole;
import com.bilwater.winnow.formats.schema.DigitGrouping;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.PartitionValues;
import com.bilwater.winnow.formats.schema.SourceField;
import com.bilwater.winnow.formats.text.TextLayout.HeaderStyle;
import com.bilwater.winnow.formats.text.TextSample.Row;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Separates the titles and the header of a sample from its records. A row is skipped only if it
 * cannot be a record, so a malformed first record is reported instead of dropped.
 */
public final class HeaderDetector {
  private static final Pattern VERTEX_NAME = Pattern.compile("(?i).|.*[12ab]");
  private static final Pattern NUMBERED_ID = Pattern.compile("\\p{L}[\\p{L}_ -]*+[0-9]++");
  private static final Pattern LETTERED_ID = Pattern.compile("(.*[_ -])?\\p{L}|.*\\p{Ll}\\p{Lu}");
  private static final Pattern SYMBOL = Pattern.compile("[^\\p{L}\\p{N}#]+");
  private static final Pattern COMMENT_MARKER = Pattern.compile("^\\s*[#%]+");

  /** Names the columns of a W3C extended log. */
  private static final String FIELDS_DIRECTIVE = "#Fields:";

  private final TextFile text;
  private final InputRequest request;
  private final TextDialect dialect;
  private final List<Row> rows;
  private final int commonWidth;

  /**
   * The structure of a sample.
   *
   * @param names the column names; empty without a header
   */
  public record Table(
      int titleCount, HeaderStyle headerStyle, List<String> names, List<Row> records) {}

  public HeaderDetector(TextFile text, InputRequest request, TextDialect dialect, List<Row> rows) {
    this.text = text;
    this.request = request;
    this.dialect = dialect;
    this.rows = rows;
    commonWidth = TextSample.findCommonWidth(rows);
  }

  /** Returns whether a line above records of {@code fieldCount} fields can only be a title. */
  static boolean isTitle(List<String> fields, int fieldCount, TextDialect dialect) {
    if (fields.isEmpty() || !isLabel(fields.getFirst()) || fields.size() == fieldCount) {
      return false;
    }
    if (dialect.delimiter() != TextDialect.WHITESPACE) {
      return fields.size() == 1 && Character.isLetter(fields.getFirst().codePointAt(0));
    }
    boolean hasOnlyLabels =
        fields.stream().limit(Math.max(fieldCount, 3)).allMatch(SourceField::isLabel);
    return hasOnlyLabels && (fields.size() == 1 || fields.size() > fieldCount);
  }

  /**
   * Splits the text after the marker of a comment into column names. If the delimiter follows the
   * marker and one of {@code fieldCount} names is missing, then the marker is an unnamed column.
   */
  public static List<String> splitComment(String comment, TextDialect dialect, int fieldCount) {
    if (isFieldsDirective(comment) && !dialect.hasLegacyRules()) {
      return List.of(comment.substring(FIELDS_DIRECTIVE.length()).strip().split("\\s+"));
    }
    String text = COMMENT_MARKER.matcher(comment).replaceFirst("");
    List<String> names = splitNames(text.stripLeading(), dialect);
    return names.size() == fieldCount - 1
            && !names.isEmpty()
            && text.charAt(0) <= ' '
            && dialect.isDelimiter((byte) text.charAt(0))
            && !dialect.hasLegacyRules()
        ? getColumnNames(names, HeaderStyle.SHORT_ROW)
        : names;
  }

  public static boolean isFieldsDirective(String comment) {
    return comment.startsWith(FIELDS_DIRECTIVE);
  }

  private static List<String> splitNames(String text, TextDialect dialect) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    FieldTokenizer tokenizer = new FieldTokenizer(dialect);
    return tokenizer.splitLine(bytes, 0, bytes.length) == FieldTokenizer.Outcome.COMPLETE
        ? tokenizer.getTexts()
        : List.of();
  }

  /** Describes the columns of a header, of which an unnamed first one is a row index. */
  public static List<SourceField> describeNames(List<String> names) {
    boolean hasRowIndex = names.size() > 1 && names.lastIndexOf("") == 0;
    return names.stream()
        .map(
            name ->
                new SourceField(
                    name, SourceField.Kind.TEXT, hasRowIndex && name.isEmpty(), () -> ""))
        .toList();
  }

  /** Returns the column names that the fields of a header in {@code style} stand for. */
  static List<String> getColumnNames(List<String> fields, HeaderStyle style) {
    return style == HeaderStyle.SHORT_ROW
        ? Stream.concat(Stream.of(""), fields.stream()).toList()
        : fields;
  }

  /** Returns whether {@code fields} are 0, 1, 2 and so on, as pandas names columns by default. */
  public static boolean isIndexSequence(List<String> fields) {
    return !fields.isEmpty()
        && IntStream.range(0, fields.size())
            .allMatch(field -> fields.get(field).equals(Integer.toString(field)));
  }

  /** Returns the fields of the {@code comments} that have a name for each column. */
  public List<List<String>> listCommentNames(List<String> comments) {
    return comments.stream()
        .map(comment -> splitComment(comment, dialect, commonWidth))
        .filter(names -> rows.isEmpty() || names.size() == commonWidth)
        .filter(names -> names.stream().noneMatch(NumberParser::isNumber))
        .toList();
  }

  /** Detects the table below the leading {@code comments}. */
  public Table detectTable(List<String> comments) {
    Boolean headerOption = request.options().header();
    boolean headerAllowed = headerOption == null || headerOption;
    List<List<String>> directives =
        listCommentNames(comments.stream().filter(HeaderDetector::isFieldsDirective).toList());
    if (headerAllowed && !directives.isEmpty()) {
      return new Table(0, HeaderStyle.COMMENT, directives.getLast(), rows);
    }
    if (headerAllowed && hasRowNames()) {
      HeaderStyle style = HeaderStyle.SHORT_ROW;
      return new Table(0, style, getColumnNames(rows.getFirst().fields(), style), getRowsAfter(0));
    }
    if (!rows.isEmpty()
        && rows.getFirst().countNumbers() > 0
        && request.isSideInputHeader(rows.getFirst().fields())) {
      return createTableWithHeader(0);
    }
    for (int index = 0;
        headerAllowed && index < rows.size() && !resemblesRecord(rows.get(index));
        index++) {
      if (isRecognizedHeader(index)) {
        checkRowsAboveHeader(index);
        if (headerOption == null && request.isGraph()) {
          checkVertexNames(index);
        }
        return createTableWithHeader(index);
      }
    }
    if (headerAllowed && startsWithPartitionedHeader(text, request, rows)) {
      return createTableWithHeader(0);
    }
    int first = 0;
    while (first < rows.size()
        && rows.get(first).getWidth() != commonWidth
        && !resemblesRecord(rows.get(first))) {
      first++;
    }
    if (headerAllowed && first == 0) {
      List<String> names = findCommentedHeader(comments);
      if (!names.isEmpty()) {
        return new Table(0, HeaderStyle.COMMENT, names, rows);
      }
    }
    if (rows.isEmpty()) {
      return new Table(0, HeaderStyle.NONE, List.of(), rows);
    }
    if (headerOption == null ? isHeader(first) : headerOption) {
      if (headerOption == null) {
        checkHeaderEvidence(first);
      }
      // With --header, a row of names above wider or narrower numbers is still the header.
      return createTableWithHeader(
          first > 0 && resemblesRecord(rows.get(first)) ? first - 1 : first);
    }
    for (int index = 0; index < first; index++) {
      Row row = rows.get(index);
      if (row.fieldCount() >= commonWidth
          && row.getWidth() < commonWidth
          && isLabel(rows.get(first).getField(0))) {
        if (headerAllowed) {
          throw createAmbiguity(
              row,
              "a title or a record with missing values; remove a title, or pass --header=false");
        }
        return createTableWithoutHeader(index);
      }
      // Above string ids, a title of several words cannot be told from a malformed record.
      boolean distinct =
          row.getWidth() == 1
              ? rows.get(first).countNumbers() > 0
              : DigitGrouping.isNumeric(rows.get(first).getField(0));
      if (!distinct || !isTitle(row.fields(), commonWidth, dialect)) {
        // The reader then reports the first row whose field count differs from this one.
        return headerAllowed && row.countNumbers() == 0
            ? createTableWithHeader(index)
            : createTableWithoutHeader(index);
      }
    }
    return createTableWithoutHeader(first);
  }

  /** Returns the names of the last comment that is a header, or no name. */
  private List<String> findCommentedHeader(List<String> comments) {
    boolean headerRequested = request.options().header() != null;
    for (int index = comments.size() - 1; index >= 0; index--) {
      List<String> laterComments = comments.subList(index + 1, comments.size());
      for (List<String> names : listCommentNames(List.of(comments.get(index)))) {
        if (request.isRecognizedHeader(names)
            && !(names.getFirst().isEmpty() && Character.isWhitespace(dialect.delimiter()))
            && outranksFirstRow(names, laterComments.isEmpty())
            && outranksComments(names, laterComments)) {
          return names;
        }
      }
    }
    List<List<String>> commentNames = listCommentNames(comments);
    if (commentNames.isEmpty() || rows.isEmpty() || createEvidence(0).hasTextAboveNumbers()) {
      return List.of();
    }
    for (List<String> names : commentNames.reversed()) {
      if (startsWithRowNumber(names)) {
        if (headerRequested) {
          return names;
        }
        throw InputErrors.createAmbiguous(
            text.file().getLocation(),
            "the leading line %s may be a comment or a header whose first column numbers the rows; pass --header=true or --header=false"
                .formatted(InputErrors.quoteText("#" + String.join(",", names))));
      }
    }
    if (headerRequested) {
      requireDeclaredHeaderRow(commentNames.getLast());
    }
    return List.of();
  }

  /** Refuses a first row that may be a record below the comment {@code names}, or the header. */
  private void requireDeclaredHeaderRow(List<String> names) {
    if (request.options().header() == null
        || InputFormat.parseOption(request.options().format()) != InputFormat.TEXT) {
      throw createAmbiguity(
          rows.getFirst(),
          "the header, or a record below the commented header %s; pass --header=true --format text if the row is the header, or --header=false if it is a record"
              .formatted(InputErrors.quoteText(String.join(",", names))));
    }
  }

  /** Returns whether the comment {@code names}, and not the first row, is the header. */
  private boolean outranksFirstRow(List<String> names, boolean isLastComment) {
    if (rows.isEmpty()) {
      return true;
    }
    HeaderEvidence evidence = createEvidence(0);
    if (!evidence.hasTextAboveNumbers()) {
      if (isLastComment
          || request.options().header() == null
          || rows.getFirst().countNumbers() > 0) {
        return true;
      }
    } else if (evidence.mayBeInvalidRecord()) {
      if (isLastComment) {
        return true;
      }
    } else if (!isLastComment || hasOnlyColumnNames(rows.getFirst().fields())) {
      return false;
    }
    requireDeclaredHeaderRow(names);
    return false;
  }

  /**
   * Returns whether the comment {@code names}, and none of {@code laterComments}, is the header. A
   * sentence may contain two known names, and a row of units has as many fields as a header.
   */
  private boolean outranksComments(List<String> names, List<String> laterComments) {
    if (!laterComments.isEmpty() && names.stream().anyMatch(SYMBOL.asMatchPredicate())) {
      return false;
    }
    boolean hasOnlyNames = hasOnlyColumnNames(names);
    for (List<String> laterNames : listCommentNames(laterComments).reversed()) {
      if (hasOnlyNames == hasOnlyColumnNames(laterNames)) {
        throw InputErrors.createAmbiguous(
            text.file().getLocation(),
            "the comments %s and %s may each be the header; remove one, or pass --header=false and select the columns by index with --columns"
                .formatted(
                    InputErrors.quoteText(String.join(",", names)),
                    InputErrors.quoteText(String.join(",", laterNames))));
      }
      if (!hasOnlyNames) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code names} only count, as x,y,z do, or are all known words or requested. */
  private boolean hasOnlyColumnNames(List<String> names) {
    return ColumnRole.isCountingSequence(names)
        || names.stream()
            .allMatch(
                name ->
                    (ColumnRole.isKnownName(name) && !name.contains(" "))
                        || request.getRequestedColumns().contains(name));
  }

  /**
   * Returns whether the marker of a comment may name a column. Whitespace follows the marker of any
   * comment, so with that delimiter the first column must also count the rows.
   */
  private boolean startsWithRowNumber(List<String> names) {
    return names.getFirst().isEmpty()
        && (dialect.delimiter() != TextDialect.WHITESPACE
            || ((request.isRecognizedHeader(names) || (!request.isGraph() && names.size() > 2))
                && rows.size() > 2
                && IntStream.range(0, 2)
                    .anyMatch(
                        base ->
                            IntStream.range(0, rows.size())
                                .allMatch(
                                    row ->
                                        rows.get(row)
                                            .getField(0)
                                            .equals(Integer.toString(base + row))))));
  }

  private HeaderEvidence createEvidence(int index) {
    return new HeaderEvidence(request, rows.get(index), getRowsAfter(index));
  }

  /** Refuses a row such as host1,host2,timeout, whose known names may be string ids. */
  private void checkVertexNames(int index) {
    if (resemblesVertexNames(rows.get(index).fields())
        && createEvidence(index).hasTextAboveNumbers()) {
      checkHeaderEvidence(index);
    }
  }

  private void checkHeaderEvidence(int index) {
    if (createEvidence(index).mayBeInvalidRecord()) {
      throw createAmbiguity(
          rows.get(index),
          "a header or a record with an invalid value; pass --header=true or --header=false");
    }
  }

  private WinnowException createAmbiguity(Row row, String readings) {
    return InputErrors.createAmbiguous(
        text.describeLine(row.offset()),
        InputErrors.quoteText(String.join(",", row.fields())) + " may be " + readings);
  }

  /** Returns whether each row after the header has one more field: a quoted, rising row number. */
  private boolean hasRowNames() {
    if (rows.size() < 2
        || !rows.getFirst().startsWithQuote()
        || rows.getFirst().countNumbers() > 0) {
      return false;
    }
    long previous = 0;
    for (Row row : getRowsAfter(0)) {
      if (!row.startsWithQuote()
          || row.getWidth() != rows.getFirst().getWidth() + 1
          || !NumberParser.isCount(row.getField(0))
          || Long.parseLong(row.getField(0)) <= previous) {
        return false;
      }
      previous = Long.parseLong(row.getField(0));
    }
    return true;
  }

  /** Refuses string pairs above the header, as in a file that was sorted with its header. */
  private void checkRowsAboveHeader(int headerIndex) {
    Row header = rows.get(headerIndex);
    if (getRowsAfter(headerIndex).stream().allMatch(row -> row.countNumbers() == 0)
        && rows.subList(0, headerIndex).stream()
            .anyMatch(row -> row.getWidth() == header.getWidth())) {
      throw InputErrors.createAmbiguous(
          text.describeLine(header.offset()),
          "the rows above this header may be titles or records; move the header to the first line,"
              + " or pass --header=false if it is a record");
    }
  }

  private Table createTableWithHeader(int index) {
    return new Table(index, HeaderStyle.ROW, rows.get(index).fields(), getRowsAfter(index));
  }

  private Table createTableWithoutHeader(int index) {
    return new Table(index, HeaderStyle.NONE, List.of(), getRowsAfter(index - 1));
  }

  private List<Row> getRowsAfter(int index) {
    return rows.subList(index + 1, rows.size());
  }

  /** Returns false for titles and for metadata such as {@code Rows,4}. */
  private boolean resemblesRecord(Row row) {
    int numberCount = row.countNumbers();
    int width = row.getWidth();
    return DigitGrouping.isNumeric(row.getField(0))
        || (width > 2 && numberCount > 0 && (width == commonWidth || 2 * numberCount >= width));
  }

  private boolean isRecognizedHeader(int index) {
    Row row = rows.get(index);
    return request.isRecognizedHeader(row.fields())
        && (row.getWidth() != 2
            || !resemblesVertexNames(row.fields())
            || request.getRequestedColumns().contains(row.getField(0)));
  }

  /** Returns whether the first row names the columns that the partition keys of the path lack. */
  public static boolean startsWithPartitionedHeader(
      TextFile text, InputRequest request, List<Row> rows) {
    if (rows.isEmpty()) {
      return false;
    }
    List<String> fields = rows.getFirst().fields();
    return request.completesPartitionKeys(fields, text.file().getLocation())
        && (!resemblesVertexNames(fields)
            || request.getRequestedColumns().contains(fields.getFirst()));
  }

  /** Returns whether known column names, such as u,v or host1,host2, may also be string ids. */
  static boolean resemblesVertexNames(List<String> fields) {
    return VERTEX_NAME.matcher(fields.getFirst()).matches();
  }

  /** Decides by contrast: a header has text in the columns in which the other rows have numbers. */
  private boolean isHeader(int index) {
    Row candidate = rows.get(index);
    List<Row> records = getRowsAfter(index);
    if (candidate.countNumbers() > 0) {
      // Numbers name the columns after an unnamed row index, or beside recognized names.
      return (candidate.getField(0).isEmpty()
              && isIndexSequence(candidate.fields().subList(1, candidate.getWidth()))
              && records.stream().noneMatch(row -> row.getField(0).isEmpty()))
          || (candidate.getWidth() > 3 && ColumnRole.containsKnownPair(candidate.fields()));
    }
    boolean hasContrast = false;
    for (int field = 0; field < candidate.getWidth(); field++) {
      String name = candidate.getField(field);
      if (isNumberColumn(records, field)) {
        if (!isLabel(name) && !(field == 0 && name.isEmpty())) {
          return false;
        }
        hasContrast = true;
      }
    }
    boolean hasEndpointNames =
        request.isGraph() && !hasContrast && request.isRecognizedHeader(candidate.fields());
    if (hasEndpointNames && areUnlikeIds(candidate, records)) {
      return true;
    }
    if (request.isGraph()
        && !hasEndpointNames
        && !candidate.getField(0).isEmpty()
        && hasRepeatedValue(index)) {
      return false;
    }
    List<String> partitionKeys = PartitionValues.listKeys(text.file().getLocation());
    if (!hasContrast
        && !request.isGraph()
        && request.isRecognizedHeader(partitionKeys)
        && candidate.fields().stream().noneMatch(createEvidence(index)::isNamedByOption)
        && candidate.fields().stream().noneMatch(ColumnRole::isKnownName)) {
      throw createAmbiguity(
          candidate,
          "a header or a point whose coordinates are in the path; pass --header=true or"
              + " --header=false");
    }
    if (hasContrast
        || !request.isGraph()
        || (records.isEmpty()
            && (candidate.getWidth() > 2 || request.isRecognizedHeader(candidate.fields())))) {
      return candidate.fields().stream().skip(1).allMatch(name -> name.isEmpty() || isLabel(name))
          || hasContrast;
    }
    boolean hasKnownNames =
        request.isRecognizedHeader(candidate.fields())
            || request.completesPartitionKeys(candidate.fields(), text.file().getLocation());
    if ((candidate.getWidth() < 2 && partitionKeys.isEmpty())
        || (!hasKnownNames && hasSameForm(candidate, records))) {
      return false;
    }
    throw createAmbiguity(
        candidate,
        "a header or an edge between string ids; pass --header=true or --header=false, or name the"
            + " columns source and target");
  }

  /**
   * Returns whether names such as site_a,site_b are above ids that have neither their stem, as
   * site_c has, nor the form of their ending, as rack_b has.
   */
  private static boolean areUnlikeIds(Row names, List<Row> records) {
    String name = names.getField(0);
    String stem = name.substring(0, Math.max(0, name.length() - 1)).toLowerCase(Locale.ROOT);
    Pattern ending = name.endsWith("1") || name.endsWith("2") ? NUMBERED_ID : LETTERED_ID;
    return !records.isEmpty()
        && records.stream()
            .flatMap(row -> row.fields().stream())
            .noneMatch(
                id -> id.toLowerCase(Locale.ROOT).startsWith(stem) || ending.matcher(id).matches());
  }

  static boolean isNumberColumn(List<Row> records, int field) {
    long numberCount =
        records.stream().filter(row -> DigitGrouping.isNumeric(row.getField(field))).count();
    return numberCount > 0 && 2 * numberCount >= records.size();
  }

  /**
   * Returns whether another row has one of the first two values of this row, but not both alike.
   */
  private boolean hasRepeatedValue(int index) {
    Row candidate = rows.get(index);
    List<String> ids = candidate.fields().stream().limit(2).toList();
    return rows.stream()
        .anyMatch(
            row ->
                !row.fields().equals(candidate.fields())
                    && (ids.contains(row.getField(0)) || ids.contains(row.getField(1))));
  }

  /**
   * Returns whether a record differs from {@code candidate} only in its digits, as addresses do.
   */
  private static boolean hasSameForm(Row candidate, List<Row> records) {
    String form = maskDigits(candidate);
    return form.contains("0") && records.stream().anyMatch(row -> maskDigits(row).equals(form));
  }

  private static String maskDigits(Row row) {
    return HeaderEvidence.maskDigits(String.join(",", row.fields()));
  }
}
