package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits a line into fields, without their padding and quotes. A quote is special only at the start
 * of a field, and is escaped inside a quoted field as the dialect defines.
 */
public final class FieldTokenizer {
  /** The result of splitting a line. */
  public enum Outcome {
    COMPLETE,
    UNCLOSED_QUOTE,
    TEXT_AFTER_QUOTE,
    TOO_MANY_FIELDS
  }

  private static final int ATTRIBUTES_FIELD = 2;

  private final TextDialect dialect;
  private byte[] values = new byte[256];
  private int[] offsets = new int[16];
  private int fieldCount;

  public FieldTokenizer(TextDialect dialect) {
    this.dialect = dialect;
  }

  /** Splits the current line, which is extended to the end of its record if the dialect allows. */
  void splitRecord(LineBuffer lines) throws IOException {
    Outcome outcome = splitLine(lines);
    while (outcome == Outcome.UNCLOSED_QUOTE && dialect.multiline() && extendToQuote(lines)) {
      outcome = splitLine(lines);
    }
    switch (outcome) {
      case COMPLETE -> {}
      case UNCLOSED_QUOTE ->
          throw new LineException(
              dialect.multiline() ? ErrorCode.INPUT_MALFORMED : ErrorCode.INPUT_AMBIGUOUS,
              describeUnclosedQuote(lines.getLineText(), dialect));
      case TEXT_AFTER_QUOTE ->
          throw new LineException(
              "text follows a closing quote in %s; pass --quoting doubled if a quoted field writes a quote as \"\", --quoting backslash if as \\\", or --quoting none if quotes are ordinary characters"
                  .formatted(InputErrors.quoteText(lines.getLineText())));
      case TOO_MANY_FIELDS ->
          throw new LineException(
              ErrorCode.INPUT_LIMIT_EXCEEDED,
              "the line has more fields than the limit of " + InputLimits.MAX_FIELD_COUNT);
    }
  }

  public static String describeUnclosedQuote(String line, TextDialect dialect) {
    return "a quote is not closed in %s; pass %s--quoting none if quotes are ordinary characters"
        .formatted(
            InputErrors.quoteText(line),
            dialect.multiline()
                ? ""
                : "--format rfc4180 if quoted fields contain line breaks, or ");
  }

  /** Extends the line until it has one more quote that is not escaped; false if there is none. */
  private boolean extendToQuote(LineBuffer lines) throws IOException {
    int length = lines.getLineEnd() - lines.getLineStart();
    while (lines.extendLine()) {
      if (findClosingQuote(lines.getBytes(), lines.getLineStart() + length, lines.getLineEnd())
          < lines.getLineEnd()) {
        return true;
      }
      length = lines.getLineEnd() - lines.getLineStart();
    }
    return false;
  }

  public Outcome splitLine(LineBuffer lines) {
    return splitLine(lines.getBytes(), lines.getLineStart(), lines.getLineEnd());
  }

  Outcome splitLine(byte[] bytes, int start, int end) {
    if (values.length < end - start) {
      values =
          new byte[Math.max(end - start, Math.min(2 * values.length, LineBuffer.MAX_LINE_BYTES))];
    }
    boolean whitespace = dialect.delimiter() == TextDialect.WHITESPACE;
    fieldCount = 0;
    int position = skipPadding(bytes, start, end);
    while (fieldCount < InputLimits.MAX_FIELD_COUNT) {
      int fieldEnd;
      if (position < end && dialect.isQuote(bytes[position])) {
        fieldEnd = findClosingQuote(bytes, position + 1, end) + 1;
        if (fieldEnd > end) {
          return Outcome.UNCLOSED_QUOTE;
        }
        addQuotedField(bytes, position + 1, fieldEnd - 1);
      } else if (dialect.format() == InputFormat.NETWORKX
          && fieldCount == ATTRIBUTES_FIELD
          && position < end
          && bytes[position] == '{') {
        fieldEnd = addWeightAttribute(bytes, position, end);
      } else {
        fieldEnd = addPlainField(bytes, position, end);
      }
      position = skipPadding(bytes, fieldEnd, end);
      if (position == end) {
        return Outcome.COMPLETE;
      }
      if (whitespace ? position == fieldEnd : !dialect.isDelimiter(bytes[position])) {
        return Outcome.TEXT_AFTER_QUOTE;
      }
      position = whitespace ? position : skipPadding(bytes, position + 1, end);
    }
    return Outcome.TOO_MANY_FIELDS;
  }

  private int skipPadding(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end && dialect.isPadding(bytes[position])) {
      position++;
    }
    return position;
  }

  private int findClosingQuote(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end) {
      if (isEscapeSequence(bytes, position, end)) {
        position += 2;
      } else if (bytes[position] != '"') {
        position++;
      } else {
        break;
      }
    }
    return position;
  }

  /** An escape character applies only to a quote and to itself. */
  private boolean isEscapeSequence(byte[] bytes, int position, int end) {
    return dialect.isEscape(bytes[position])
        && position + 1 < end
        && (bytes[position + 1] == '"' || bytes[position + 1] == bytes[position]);
  }

  private void addQuotedField(byte[] bytes, int start, int end) {
    int valueEnd = offsets[fieldCount];
    for (int position = start; position < end; position++) {
      position += isEscapeSequence(bytes, position, end) ? 1 : 0;
      values[valueEnd++] = bytes[position];
    }
    endField(valueEnd);
  }

  private int addWeightAttribute(byte[] bytes, int start, int end) {
    String attributes = new String(bytes, start, end - start, StandardCharsets.ISO_8859_1).strip();
    byte[] valueBytes =
        EdgeAttributes.findWeight(attributes, dialect).getBytes(StandardCharsets.ISO_8859_1);
    System.arraycopy(valueBytes, 0, values, offsets[fieldCount], valueBytes.length);
    endField(offsets[fieldCount] + valueBytes.length);
    return end;
  }

  private int addPlainField(byte[] bytes, int start, int end) {
    int valueStart = offsets[fieldCount];
    int valueEnd = valueStart;
    int position = start;
    while (position < end && !dialect.isDelimiter(bytes[position])) {
      values[valueEnd++] = bytes[position++];
    }
    while (valueEnd > valueStart && dialect.isPadding(values[valueEnd - 1])) {
      valueEnd--;
    }
    endField(valueEnd);
    return position;
  }

  private void endField(int valueEnd) {
    if (++fieldCount == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[fieldCount] = valueEnd;
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Returns the field count without trailing empty fields. */
  public int getUsedFieldCount() {
    int count = fieldCount;
    while (count > 0 && offsets[count] == offsets[count - 1]) {
      count--;
    }
    return count;
  }

  /** Returns the concatenated values of the fields. */
  byte[] getValues() {
    return values;
  }

  /** Returns the start of {@code field} in {@link #getValues}, which ends the previous field. */
  int getOffset(int field) {
    return offsets[field];
  }

  String getText(int field) {
    return new String(
        values, offsets[field], offsets[field + 1] - offsets[field], StandardCharsets.UTF_8);
  }

  /** Returns the stripped fields, without trailing empty ones. */
  List<String> getTexts() {
    List<String> texts = new ArrayList<>();
    int usedCount = getUsedFieldCount();
    for (int field = 0; field < usedCount; field++) {
      texts.add(getText(field).strip());
    }
    return texts;
  }
}
