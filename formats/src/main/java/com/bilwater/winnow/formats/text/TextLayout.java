package com.bilwater.winnow.formats.text;

/**
 * The structure that all parts of a text input share.
 *
 * @param titleLineCount the title or count lines before the header or the first record
 * @param formatInferred whether no option sets the format, so that a part may have another one
 */
public record TextLayout(
    TextDialect dialect, HeaderStyle headerStyle, int titleLineCount, boolean formatInferred) {
  /** Where the column names are. */
  public enum HeaderStyle {
    NONE,
    ROW,
    /** In a row that omits the first column, which has row names, as R writes them. */
    SHORT_ROW,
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
