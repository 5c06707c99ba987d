package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.DigitGrouping;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.RoleChecks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The first lines of a text file, from which its layout is detected.
 *
 * @param lines the lines that are neither blank, nor only delimiters, nor comments
 * @param comments the comments before those lines: the first 32 KiB of them, and the last one
 * @param possibleRecord the last comment that may also be a record with several fields
 * @param complete whether the sample covers the whole file
 */
public record TextSample(
    List<Line> lines, List<String> comments, @Nullable Line possibleRecord, boolean complete) {
  private static final int MAX_LINE_COUNT = RoleChecks.MAX_SAMPLED_ROWS;
  private static final int MIN_LINE_COUNT = 4;
  private static final int MAX_BYTES = 32 * 1024;
  private static final Pattern DELIMITED_COMMENT =
      Pattern.compile("\\s*+[^ ,;|\\t]++([,;|\\t]| [#%]).*", Pattern.DOTALL);
  private static final Pattern DELIMITERS = Pattern.compile(",++|;++|\\|++|\\x01++");

  /** A line and its offset in the text. */
  public record Line(long offset, byte[] bytes) {
    public String getText() {
      return new String(bytes, StandardCharsets.UTF_8);
    }
  }

  /** A line's stripped fields without trailing empty ones, which {@code fieldCount} includes. */
  public record Row(long offset, List<String> fields, int fieldCount, boolean startsWithQuote) {
    public int getWidth() {
      return fields.size();
    }

    /** Returns the value of {@code field}; empty if the row is too short. */
    public String getField(int field) {
      return field < fields.size() ? fields.get(field) : "";
    }

    public int countNumbers() {
      return (int) fields.stream().filter(DigitGrouping::isNumeric).count();
    }

    public boolean hasOnlyCounts() {
      return fields.stream().allMatch(NumberParser::isCount);
    }
  }

  /** Reads a sample; with a multiline {@code dialect}, each of its lines is a whole record. */
  public static TextSample readSample(TextFile text, TextDialect dialect) {
    return text.readLines(0, MAX_BYTES, buffer -> collectLines(buffer, dialect));
  }

  private static TextSample collectLines(LineBuffer buffer, TextDialect dialect)
      throws IOException {
    FieldTokenizer tokenizer = new FieldTokenizer(dialect);
    List<Line> lines = new ArrayList<>();
    List<String> comments = new ArrayList<>();
    long commentLength = 0;
    Line possibleRecord = null;
    int byteCount = 0;
    boolean complete = true;
    while (complete && buffer.readLine()) {
      LineKind kind = LineKind.classifyLine(buffer, dialect.format());
      if (kind == LineKind.CONTENT) {
        if (DELIMITERS.matcher(buffer.getLineText()).matches()) {
          continue;
        }
        if (dialect.multiline()) {
          tokenizer.splitRecord(buffer);
        }
        lines.add(copyLine(buffer));
        byteCount += lines.getLast().bytes().length;
        complete = lines.size() < (byteCount < MAX_BYTES ? MAX_LINE_COUNT : MIN_LINE_COUNT);
      } else if (kind != LineKind.BLANK && lines.isEmpty()) {
        if (commentLength > MAX_BYTES && comments.size() > 1) {
          comments.removeLast();
        }
        comments.add(buffer.getLineText().strip());
        commentLength += comments.getLast().length();
      }
      if (kind == LineKind.POSSIBLE_COMMENT
          && DELIMITED_COMMENT.matcher(buffer.getLineText()).matches()) {
        possibleRecord = copyLine(buffer);
      }
    }
    return new TextSample(lines, comments, possibleRecord, complete);
  }

  /** Returns the first leading comment, or the empty string. */
  public String getFirstComment() {
    return comments.isEmpty() ? "" : comments.getFirst();
  }

  private static Line copyLine(LineBuffer buffer) {
    byte[] bytes =
        Arrays.copyOfRange(buffer.getBytes(), buffer.getLineStart(), buffer.getLineEnd());
    for (byte value : bytes) {
      if (value == 0) {
        throw new LineException(
            "the line contains a NUL byte, so the file is binary or UTF-16; save it as UTF-8 text"
                + " or as Parquet");
      }
    }
    return new Line(buffer.getLineOffset(), bytes);
  }

  /** Splits the lines that have a field. A line with a syntax error counts as one field. */
  public List<Row> splitRows(TextDialect dialect) {
    FieldTokenizer tokenizer = new FieldTokenizer(dialect);
    List<Row> rows = new ArrayList<>();
    for (Line line : lines) {
      FieldTokenizer.Outcome outcome = tokenizer.splitLine(line.bytes(), 0, line.bytes().length);
      boolean startsWithQuote = dialect.isQuote(line.bytes()[0]);
      if (outcome == FieldTokenizer.Outcome.UNCLOSED_QUOTE
          || outcome == FieldTokenizer.Outcome.TEXT_AFTER_QUOTE) {
        rows.add(new Row(line.offset(), List.of(line.getText()), 1, startsWithQuote));
      } else if (tokenizer.getUsedFieldCount() > 0) {
        rows.add(
            new Row(
                line.offset(), tokenizer.getTexts(), tokenizer.getFieldCount(), startsWithQuote));
      }
    }
    return rows;
  }

  /** Returns the lines that {@code dialect} splits with {@code outcome}. */
  public List<Line> filterLines(TextDialect dialect, FieldTokenizer.Outcome outcome) {
    FieldTokenizer tokenizer = new FieldTokenizer(dialect);
    return lines.stream()
        .filter(line -> tokenizer.splitLine(line.bytes(), 0, line.bytes().length) == outcome)
        .toList();
  }

  /** Returns the most frequent field count; ties go to the count that reaches it last. */
  public static int findCommonWidth(List<Row> rows) {
    Map<Integer, Integer> frequencies = new HashMap<>();
    int commonWidth = 0;
    for (Row row : rows) {
      if (frequencies.merge(row.getWidth(), 1, Integer::sum)
          >= frequencies.getOrDefault(commonWidth, 0)) {
        commonWidth = row.getWidth();
      }
    }
    return commonWidth;
  }
}
