package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.InputFormat;
import java.util.List;

/**
 * The structure that all parts of a text input share.
 *
 * @param titleLineCount the title or count lines before the header or the first record
 * @param formatInferred whether no option sets the format, so that a part may have another one
 * @param commentNames without a header, the fields of each leading comment of the first part that
 *     may name the columns
 * @param findsKnownHeaders whether an edge such as src,dst is refused as a possible header; false
 *     in the layouts of releases before 3.0.0
 * @param stringIdsUnconfirmed whether only rows that {@code --where} rejects made the ids strings
 */
public record TextLayout(
    TextDialect dialect,
    HeaderStyle headerStyle,
    int titleLineCount,
    boolean formatInferred,
    List<List<String>> commentNames,
    boolean findsKnownHeaders,
    boolean stringIdsUnconfirmed) {
  public TextLayout(
      TextDialect dialect,
      HeaderStyle headerStyle,
      int titleLineCount,
      boolean formatInferred,
      List<List<String>> commentNames,
      boolean findsKnownHeaders) {
    this(
        dialect,
        headerStyle,
        titleLineCount,
        formatInferred,
        commentNames,
        findsKnownHeaders,
        false);
  }

  /** Where the column names are. */
  public enum HeaderStyle {
    NONE,
    ROW,
    /** In a row that omits the first column, which has row names, as R writes them. */
    SHORT_ROW,
    /** In a leading comment, as NumPy and SNAP write them. */
    COMMENT
  }

  /** Returns whether {@code --format text} declares that a marker and a space start a comment. */
  boolean declaresComments() {
    return !formatInferred && dialect.format() == InputFormat.TEXT;
  }

  boolean hasHeaderRow() {
    return headerStyle == HeaderStyle.ROW || headerStyle == HeaderStyle.SHORT_ROW;
  }

  /**
   * Returns false if a line start may be inside a record, or if the reader must count all records
   * of a file to check its count line.
   */
  public boolean isSplittable() {
    return !dialect.multiline() && !dialect.format().hasCountLines();
  }
}
