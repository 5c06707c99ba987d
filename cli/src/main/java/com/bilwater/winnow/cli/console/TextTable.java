package com.bilwater.winnow.cli.console;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A table with aligned columns. A heading that starts with {@code >} is aligned to the right. */
public final class TextTable {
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
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (Character.isISOControl(characters[index])) {
        characters[index] = ' ';
      }
    }
    return new String(characters);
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
