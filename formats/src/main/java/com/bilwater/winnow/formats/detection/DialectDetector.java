package com.bilwater.winnow.formats.detection;

import com.bilwater.winnow.formats.schema.DigitGrouping;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.text.FieldTokenizer;
import com.bilwater.winnow.formats.text.HeaderDetector;
import com.bilwater.winnow.formats.text.TextDialect;
import com.bilwater.winnow.formats.text.TextDialect.Quoting;
import com.bilwater.winnow.formats.text.TextFile;
import com.bilwater.winnow.formats.text.TextSample;
import com.bilwater.winnow.formats.text.TextSample.Row;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Detects the format, the delimiter, the quoting and the decimal mark of a sample. */
final class DialectDetector {
  /**
   * In order of preference: the earlier characters are the less likely to occur in a value. Hive
   * separates fields with byte 1.
   */
  private static final String EXPLICIT_DELIMITERS = "\u0001\t;|,";

  private static final String FILE_NAME = "(?is).*\\.(%s)(\\.(gz|gzip|zst|zstd))?";
  private static final Pattern DELIMITED_FILE_NAME =
      Pattern.compile(FILE_NAME.formatted("csv|tsv|psv"));
  private static final Pattern TAB_FILE_NAME = Pattern.compile(FILE_NAME.formatted("tsv"));

  private static final Map<String, String> DELIMITER_NAMES =
      Map.of(
          "tab",
          "\t",
          "\\t",
          "\t",
          "comma",
          ",",
          "semicolon",
          ";",
          "pipe",
          "|",
          "space",
          " ",
          "whitespace",
          " ");
  private static final Pattern VALID_DELIMITER =
      Pattern.compile("[\\p{ASCII}&&[^\\p{Alnum}\"+.\\-\\r\\n\\x00]]");
  private static final Pattern KONECT_BANNER = Pattern.compile("%\\s*(a?sym\\s+\\w+|bip(\\s.*)?)");
  private static final Pattern DIMACS_START =
      Pattern.compile(
          "p\\s+([a-z]+\\s+[0-9]+\\s+[0-9]+(\n.*)?|\\S+\\s+[0-9]+\\s+[0-9]+\n[ae]\\s.*)");
  private static final Pattern NETWORKX_EDGE = Pattern.compile("\\S+ \\S+ \\{('.*)?\\}\\s*");
  private static final Pattern THOUSANDS_COMMA = Pattern.compile("[+-]?[1-9][0-9]{0,2},[0-9]{3}");
  private static final Pattern THOUSANDS_POINT = Pattern.compile("[+-]?[1-9][0-9]{0,2}\\.[0-9]{3}");
  private static final Pattern NUMBERED_NAME = Pattern.compile(".*\\s[0-9]+");
  private static final int MAX_HEADER_ROW = 20;
  private static final long HEADER_SCORE = 1L << 40;

  private DialectDetector() {}

  static InputFormat detectFormat(TextSample sample) {
    if (sample.getFirstComment().toLowerCase(Locale.ROOT).matches("%%?matrixmarket.*")) {
      return InputFormat.MATRIX_MARKET;
    }
    if (KONECT_BANNER.matcher(sample.getFirstComment()).matches()) {
      return InputFormat.KONECT;
    }
    List<String> lines = sample.lines().stream().map(line -> line.getText().strip()).toList();
    if (!lines.isEmpty() && NETWORKX_EDGE.matcher(lines.getFirst()).matches()) {
      return InputFormat.NETWORKX;
    }
    String start =
        lines.stream()
            .filter(line -> !line.startsWith("c"))
            .limit(2)
            .collect(Collectors.joining("\n"));
    return DIMACS_START.matcher(start).matches() ? InputFormat.DIMACS : InputFormat.TEXT;
  }

  /** Returns the dialect of {@code format} without its decimal mark, which needs the columns. */
  static TextDialect detectDialect(
      TextFile text, TextSample sample, InputFormat format, InputRequest request) {
    String option = request.options().quoting();
    Quoting quoting =
        option == null ? Quoting.DOUBLED : Quoting.valueOf(option.toUpperCase(Locale.ROOT));
    IntFunction<TextDialect> dialects =
        delimiter -> {
          TextDialect dialect = new TextDialect(format, delimiter).withQuoting(quoting, false);
          TextDialect escaped = dialect.withQuoting(Quoting.BACKSLASH, false);
          return option == null
                  && countValidLines(sample, escaped) > countValidLines(sample, dialect)
              ? escaped
              : dialect;
        };
    TextDialect dialect = dialects.apply(detectDelimiter(text, sample, dialects, request));
    return dialect.withQuoting(
        dialect.quoting(),
        format == InputFormat.RFC4180
            || (!format.isGraphFormat() && hasLineBreaksInQuotes(text, sample, dialect)));
  }

  private static int countValidLines(TextSample sample, TextDialect dialect) {
    return sample.filterLines(dialect, FieldTokenizer.Outcome.COMPLETE).size();
  }

  /** Refuses an unclosed quote if its line and the next are whole records without quoting. */
  private static boolean hasLineBreaksInQuotes(
      TextFile text, TextSample sample, TextDialect dialect) {
    List<TextSample.Line> unclosed =
        sample.filterLines(dialect, FieldTokenizer.Outcome.UNCLOSED_QUOTE);
    if (unclosed.isEmpty()) {
      return false;
    }
    TextSample.Line first = unclosed.getFirst();
    List<Row> rows = sample.splitRows(dialect.withQuoting(Quoting.NONE, false));
    Set<Long> offsets = unclosed.stream().map(TextSample.Line::offset).collect(Collectors.toSet());
    int width = TextSample.findCommonWidth(rows);
    if (width > 1
        && IntStream.range(0, rows.size())
            .filter(row -> offsets.contains(rows.get(row).offset()))
            .flatMap(row -> IntStream.range(row, Math.min(row + 2, rows.size())))
            .allMatch(row -> rows.get(row).getWidth() == width)) {
      throw InputErrors.createAmbiguous(
          text.describeLine(first.offset()),
          FieldTokenizer.describeUnclosedQuote(first.getText(), dialect));
    }
    return true;
  }

  /**
   * Returns the delimiter that an option, the format, a spreadsheet's {@code sep=} line or a .tsv
   * name sets. Otherwise returns the best explicit delimiter, unless {@link #prefersWhitespace}.
   */
  private static int detectDelimiter(
      TextFile text, TextSample sample, IntFunction<TextDialect> dialects, InputRequest request) {
    String option = request.options().delimiter();
    if (option != null) {
      return parseDelimiter(option);
    }
    TextDialect whitespace = dialects.apply(TextDialect.WHITESPACE);
    if (whitespace.format().isGraphFormat()) {
      return TextDialect.WHITESPACE;
    }
    if (whitespace.format() == InputFormat.TSV) {
      return '\t';
    }
    String firstLine = sample.lines().isEmpty() ? "" : sample.lines().getFirst().getText();
    if (firstLine.startsWith("sep=") && VALID_DELIMITER.matcher(firstLine.substring(4)).matches()) {
      return firstLine.charAt(4);
    }
    if (TAB_FILE_NAME.matcher(text.file().getLocation()).matches()
        && holdsForMost(sample.splitRows(dialects.apply('\t')), row -> row.getWidth() > 1)) {
      return '\t';
    }
    TextDialect explicit = dialects.apply(',');
    long explicitScore = 0;
    for (int index = 0; index < EXPLICIT_DELIMITERS.length(); index++) {
      TextDialect dialect = dialects.apply(EXPLICIT_DELIMITERS.charAt(index));
      long score = scoreRows(sample.splitRows(dialect), request);
      if (score > explicitScore) {
        explicit = dialect;
        explicitScore = score;
      }
    }
    long whitespaceScore = scoreRows(sample.splitRows(whitespace), request);
    List<Row> commaRows = sample.splitRows(dialects.apply(','));
    if (Math.max(explicitScore, whitespaceScore) < HEADER_SCORE
        && HeaderDetector.startsWithPartitionedHeader(text, request, commaRows)
        && sample.splitRows(explicit).getFirst().getWidth() == 1) {
      // Below a header of one column, the other delimiters are part of the values.
      return TAB_FILE_NAME.matcher(text.file().getLocation()).matches() ? '\t' : ',';
    }
    boolean usesWhitespace =
        whitespaceScore > 0
            && explicitScore < HEADER_SCORE
            && (whitespaceScore >= HEADER_SCORE
                || explicitScore == 0
                || prefersWhitespace(text, sample, explicit, whitespace));
    return usesWhitespace ? TextDialect.WHITESPACE : explicit.delimiter();
  }

  /**
   * Decides between two delimiters that split the sample. Whitespace wins only in a file that is
   * not named like delimited text, and only if the explicit delimiter gives no table.
   */
  private static boolean prefersWhitespace(
      TextFile text, TextSample sample, TextDialect explicit, TextDialect whitespace) {
    boolean declared =
        explicit.format() != InputFormat.TEXT
            || DELIMITED_FILE_NAME.matcher(text.file().getLocation()).matches();
    List<Row> rows = sample.splitRows(explicit);
    List<Row> splitRows = rows.stream().filter(row -> row.getWidth() > 1).toList();
    List<Row> spacedRows = sample.splitRows(whitespace);
    if (!declared && 2 * splitRows.size() < rows.size()) {
      return true;
    }
    if (holdsForMost(splitRows, DialectDetector::hasOnlyNumbers)) {
      return false;
    }
    // 1 2 0,5 is three numbers, not the ids "1 2 0" and 5.
    boolean numeric = holdsForMost(spacedRows, DialectDetector::hasOnlyNumbers);
    boolean endsWithDecimalComma =
        explicit.delimiter() == ','
            && holdsForMost(
                spacedRows,
                row ->
                    row.getWidth() > 2
                        && NumberParser.isNumber(row.fields().getLast())
                        && row.fields().stream()
                            .allMatch(
                                field -> !field.contains(",") || NumberParser.isNumber(field)));
    // Perth,WA Sydney 7 is a weighted edge, or an unweighted one to "WA Sydney 7". In Gate 1,Gate 2
    // the first name shows that the number is part of the second.
    boolean endsWithWeight =
        holdsForMost(
                splitRows,
                row ->
                    row.getWidth() == 2
                        && row.countNumbers() == 0
                        && !NUMBERED_NAME.matcher(row.getField(0)).matches())
            && holdsForMost(
                spacedRows,
                row -> row.getWidth() == 3 && NumberParser.isNumber(row.fields().getLast()));
    if (declared ? numeric : (endsWithDecimalComma || endsWithWeight) && !numeric) {
      throw InputErrors.createAmbiguous(
          text.describeLine(splitRows.getLast().offset()),
          "the delimiter may be %s or whitespace; pass --delimiter %s or --delimiter whitespace"
              .formatted(
                  explicit.describeDelimiter(),
                  explicit.delimiter() == ',' ? "comma" : explicit.describeDelimiter()));
    }
    // Perth,+WA Cairns,+QLD 7 would be three columns of text, so it would have no weight.
    return !declared
        && (numeric
            || (holdsForMost(splitRows, row -> row.getWidth() > 2 && row.countNumbers() == 0)
                && holdsForMost(spacedRows, row -> row.getWidth() > 2 && row.countNumbers() > 0)));
  }

  private static boolean holdsForMost(List<Row> rows, Predicate<Row> condition) {
    long count = rows.stream().filter(condition).count();
    return count > 0 && 2 * count >= rows.size();
  }

  private static boolean hasOnlyNumbers(Row row) {
    return row.getWidth() > 1
        && row.fields().stream()
            .allMatch(field -> field.isEmpty() || DigitGrouping.isNumeric(field));
  }

  private static int parseDelimiter(String option) {
    String delimiter = DELIMITER_NAMES.getOrDefault(option.toLowerCase(Locale.ROOT), option);
    if (!VALID_DELIMITER.matcher(delimiter).matches()) {
      throw InputErrors.createInvalidParameter(
          "--delimiter is %s, but must be comma, tab, semicolon, pipe, space, or one ASCII character that is no letter, quote, line break or part of a number"
              .formatted(InputErrors.quoteText(option)));
    }
    return delimiter.charAt(0);
  }

  /** Ranks a recognized header first, then the bytes of numbers, then the rows that are split. */
  private static long scoreRows(List<Row> rows, InputRequest request) {
    List<Row> splitRows = rows.stream().filter(row -> row.getWidth() > 1).toList();
    int width = TextSample.findCommonWidth(splitRows);
    long rowCount = 0;
    long numberBytes = 0;
    for (Row row : splitRows) {
      if (row.getWidth() == width) {
        long previousBytes = numberBytes;
        for (String field : row.fields()) {
          numberBytes += DigitGrouping.isNumeric(field) ? field.replace(" ", "").length() : 0;
        }
        if (rowCount++ < MAX_HEADER_ROW
            && numberBytes == previousBytes
            && request.isRecognizedHeader(row.fields())) {
          numberBytes += HEADER_SCORE >> Byte.SIZE;
        }
      }
    }
    // A title or a column name with spaces or commas does not split a single column of numbers.
    long singleNumberCount =
        rows.stream().filter(row -> row.getWidth() == 1 && row.countNumbers() == 1).count();
    if (!request.isGraph() && singleNumberCount >= rowCount && singleNumberCount > 0) {
      return 0;
    }
    return (numberBytes << Byte.SIZE) + rowCount;
  }

  /**
   * Follows the option, else looks for a comma that cannot be a thousands separator. The rows that
   * {@code --where} rejects count unless a {@code selected} one has a point that cannot be one.
   */
  static boolean hasDecimalComma(
      InputRequest request, List<Row> selected, List<Row> allRecords, List<Integer> fieldIndexes) {
    String option = request.options().decimalMark();
    if (option != null) {
      return option.equalsIgnoreCase("comma");
    }
    List<Row> records =
        streamNumbers(selected, fieldIndexes, ".").allMatch(THOUSANDS_POINT.asMatchPredicate())
            ? allRecords
            : selected;
    return !streamNumbers(records, fieldIndexes, ",").allMatch(THOUSANDS_COMMA.asMatchPredicate());
  }

  private static Stream<String> streamNumbers(
      List<Row> records, List<Integer> fieldIndexes, String mark) {
    return records.stream()
        .flatMap(row -> fieldIndexes.stream().map(row::getField))
        .filter(text -> text.contains(mark) && NumberParser.isNumber(text));
  }
}
