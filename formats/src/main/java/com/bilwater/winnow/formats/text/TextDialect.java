package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.InputFormat;

/**
 * The syntax of the lines of a text input.
 *
 * @param delimiter an ASCII character; {@link #WHITESPACE} stands for any run of spaces and tabs
 * @param multiline whether a quoted field may contain line breaks
 * @param ruleVersion the version of the reading rules; 0 in the layouts of releases before 3.0.0
 * @param dashIsNull whether {@code -} is a missing value, as in a W3C extended log
 */
public record TextDialect(
    InputFormat format,
    int delimiter,
    Quoting quoting,
    boolean decimalComma,
    boolean multiline,
    int ruleVersion,
    boolean dashIsNull) {
  public static final int WHITESPACE = ' ';

  private static final int RULE_VERSION = 1;

  /** The values of {@code --quoting}: how a quoted field contains a quote. */
  public enum Quoting {
    DOUBLED,
    BACKSLASH,
    /** A quote is an ordinary character. */
    NONE
  }

  /** Creates a dialect with doubled quotes, decimal points and one line per record. */
  public TextDialect(InputFormat format, int delimiter) {
    this(format, delimiter, Quoting.DOUBLED, false, false, RULE_VERSION, false);
  }

  public TextDialect withQuoting(Quoting newQuoting, boolean hasLineBreaks) {
    return new TextDialect(
        format, delimiter, newQuoting, decimalComma, hasLineBreaks, ruleVersion, dashIsNull);
  }

  public TextDialect withDecimalComma(boolean hasDecimalComma) {
    return new TextDialect(
        format, delimiter, quoting, hasDecimalComma, multiline, ruleVersion, dashIsNull);
  }

  public TextDialect withDashAsNull() {
    return new TextDialect(format, delimiter, quoting, decimalComma, multiline, ruleVersion, true);
  }

  /** Returns whether the format defines a field that is not empty as a missing value. */
  boolean isNull(byte[] bytes, int start, int end) {
    return dashIsNull && isDash(bytes, start, end);
  }

  static boolean isDash(byte[] bytes, int start, int end) {
    return end - start == 1 && bytes[start] == '-';
  }

  /**
   * Returns whether a release before 3.0.0 accepted the input. A reload must then read every line
   * as that release did, to reproduce the accepted digest.
   */
  boolean hasLegacyRules() {
    return ruleVersion == 0;
  }

  public String describeDelimiter() {
    return switch (delimiter) {
      case WHITESPACE -> "space";
      case '\t' -> "tab";
      default ->
          Character.isISOControl(delimiter) ? "byte " + delimiter : Character.toString(delimiter);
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

  boolean isQuote(byte value) {
    return value == '"' && quoting != Quoting.NONE;
  }

  /** Returns whether {@code value} may start an escape sequence in a quoted field. */
  boolean isEscape(byte value) {
    return value == (quoting == Quoting.BACKSLASH ? '\\' : '"');
  }
}
