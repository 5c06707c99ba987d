package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.InputFormat;
import java.util.List;

/** The dialect of CSV results: RFC 4180 with a header row. */
public final class ResultText {
  private static final TextDialect DIALECT = new TextDialect(InputFormat.RFC4180, ',');

  private ResultText() {}

  /**
   * Returns the dialect that Winnow writes, unless a numeric table's header has another delimiter
   * and no comma, as after a spreadsheet saved it. A comma in its rows is then a decimal mark.
   */
  public static TextDialect detectDialect(TextFile text, boolean hasStrings) {
    if (hasStrings) {
      return DIALECT;
    }
    return text.readLines(
        0,
        0,
        lines -> {
          int delimiter =
              lines.readLine()
                  ? ",;\t| "
                      .chars()
                      .filter(value -> countBytes(lines, value) > 0)
                      .findFirst()
                      .orElse(',')
                  : ',';
          boolean decimalComma = false;
          while (delimiter != ',' && !decimalComma && lines.readLine()) {
            decimalComma = countBytes(lines, ',') > 0;
          }
          return new TextDialect(DIALECT.format(), delimiter).withDecimalComma(decimalComma);
        });
  }

  /** Returns the fields of the first record, or no name if {@code text} is empty. */
  public static List<String> readNames(TextFile text, TextDialect dialect) {
    FieldTokenizer tokenizer = new FieldTokenizer(dialect.withQuoting(dialect.quoting(), true));
    return text.readLines(
        0,
        0,
        lines -> {
          if (lines.readLine()) {
            tokenizer.splitRecord(lines);
          }
          return tokenizer.getTexts();
        });
  }

  /**
   * Returns the layout. If the table {@code hasStrings}, this reads the whole text, because it can
   * be split only if no field has a line break.
   */
  public static TextLayout createLayout(TextFile text, TextDialect dialect, boolean hasStrings) {
    boolean multiline =
        text.readLines(
            0,
            hasStrings ? text.file().getSizeBytes() : 0,
            lines -> {
              boolean unclosed = lines.readLine() && hasUnclosedQuote(lines);
              while (hasStrings && !unclosed && lines.readLine()) {
                unclosed = hasUnclosedQuote(lines);
              }
              return unclosed;
            });
    return new TextLayout(
        dialect.withQuoting(dialect.quoting(), multiline),
        TextLayout.HeaderStyle.ROW,
        0,
        false,
        List.of(),
        false);
  }

  private static boolean hasUnclosedQuote(LineBuffer lines) {
    return countBytes(lines, '"') % 2 == 1;
  }

  private static int countBytes(LineBuffer lines, int value) {
    byte[] bytes = lines.getBytes();
    int count = 0;
    for (int index = lines.getLineStart(); index < lines.getLineEnd(); index++) {
      count += bytes[index] == value ? 1 : 0;
    }
    return count;
  }
}
