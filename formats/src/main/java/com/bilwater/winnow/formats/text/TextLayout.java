package com.bilwater.winnow.formats.text;

/**
 * The structure that all parts of a text input share.
 *
 * @param titleLineCount the title or count lines before the header or the first record
 */
public record TextLayout(TextDialect dialect, HeaderStyle headerStyle, int titleLineCount) {
  /** Where the column names are. */
  public enum HeaderStyle {
    NONE,
    ROW,
    /** In a leading comment, as NumPy and SNAP write them. */
    COMMENT
  }

  /**
   * Returns false if a line start may be inside a record, or if the reader must count all records
   * of a file to check its count line.
   */
  public boolean isSplittable() {
    return !dialect.multiline() && !dialect.format().hasCountLines();
  }
}
