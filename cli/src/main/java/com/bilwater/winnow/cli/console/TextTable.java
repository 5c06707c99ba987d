package com.bilwater.winnow.cli.console;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** A table with aligned columns. A heading that starts with {@code >} is aligned to the right. */
public final class TextTable {
  /** Includes the bidirectional embeddings, overrides and isolates, which reorder a line. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\x{202a}-\\x{202e}\\x{2066}-\\x{2069}]");

  private final String[] headings;
  private final int[] widths;
  private final List<String[]> rows = new ArrayList<>();

  public TextTable(String... headings) {
    this.headings = headings;
    widths = new int[headings.length];
    addRow(Arrays.stream(headings).map(heading -> heading.replace(">", "")).toArray());
  }

  /** Appends a row; {@code Long} cells get digit grouping. */
  public void addRow(Object... cells) {
    String[] row = new String[cells.length];
    for (int column = 0; column < cells.length; column++) {
      row[column] =
          cells[column] instanceof Long count
              ? Units.formatCount(count)
              : escapeControlCharacters(cells[column].toString());
      widths[column] = Math.max(widths[column], row[column].length());
    }
    rows.add(row);
  }

  /** Keeps text from input files and job names from acting as terminal commands. */
  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER.matcher(text).replaceAll(" ");
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (String[] row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.length; column++) {
        int padding = widths[column] - row[column].length();
        int leftPadding = headings[column].startsWith(">") ? padding : 0;
        line.repeat(' ', leftPadding).append(row[column]).repeat(' ', padding - leftPadding + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
