package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.InputFormat;
import java.util.List;

/** The fixed dialect of CSV results: RFC 4180 with a header row. */
public final class ResultText {
  private static final TextDialect DIALECT = new TextDialect(InputFormat.RFC4180, ',');

  private ResultText() {}

  /** Returns the fields of the first record, or no name if {@code text} is empty. */
  public static List<String> readNames(TextFile text) {
    FieldTokenizer tokenizer = new FieldTokenizer(DIALECT.withQuoting(DIALECT.quoting(), true));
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
  public static TextLayout createLayout(TextFile text, boolean hasStrings) {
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
        DIALECT.withQuoting(DIALECT.quoting(), multiline),
        TextLayout.HeaderStyle.ROW,
        0,
        false,
        List.of(),
        false);
  }

  private static boolean hasUnclosedQuote(LineBuffer lines) {
    byte[] bytes = lines.getBytes();
    boolean unclosed = false;
    for (int index = lines.getLineStart(); index < lines.getLineEnd(); index++) {
      unclosed ^= bytes[index] == '"';
    }
    return unclosed;
  }
}
