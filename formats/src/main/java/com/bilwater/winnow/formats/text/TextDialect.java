package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.InputFormat;

/**
 * The syntax of the lines of a text input.
 *
 * @param delimiter an ASCII character; {@link #WHITESPACE} stands for any run of spaces and tabs
 * @param multiline whether a quoted field may contain line breaks
 */
public record TextDialect(
    InputFormat format, int delimiter, boolean decimalComma, boolean multiline) {
  public static final int WHITESPACE = ' ';

  public String describeDelimiter() {
    return switch (delimiter) {
      case WHITESPACE -> "space";
      case '\t' -> "tab";
      default -> Character.toString(delimiter);
    };
  }

  byte getDecimalPoint() {
    return (byte) (decimalComma ? ',' : '.');
  }

  /** Returns whether {@code value} is ignored around a field. */
  boolean isPadding(byte value) {
    return value == ' ' || (value == '\t' && delimiter != '\t');
  }

  boolean isDelimiter(byte value) {
    return value == delimiter || (value == '\t' && delimiter == WHITESPACE);
  }
}
