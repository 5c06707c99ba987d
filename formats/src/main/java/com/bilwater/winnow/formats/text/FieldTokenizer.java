package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.source.InputErrors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits a line into fields, without their padding and quotes. A quote is special only at the start
 * of a field, and two quotes inside a quoted field stand for one.
 */
final class FieldTokenizer {
  /** The result of splitting a line. */
  enum Outcome {
    COMPLETE,
    UNCLOSED_QUOTE,
    TEXT_AFTER_QUOTE,
    TOO_MANY_FIELDS
  }

  private final TextDialect dialect;
  private byte[] values = new byte[256];
  private int[] offsets = new int[16];
  private int fieldCount;

  FieldTokenizer(TextDialect dialect) {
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
              "a quote is not closed in %s%s"
                  .formatted(
                      InputErrors.quoteText(lines.getLineText()),
                      dialect.multiline()
                          ? ""
                          : "; if quoted fields contain line breaks, pass --format rfc4180"));
      case TEXT_AFTER_QUOTE ->
          throw new LineException(
              "text follows a closing quote in %s; write a quote inside a quoted field as two quotes"
                  .formatted(InputErrors.quoteText(lines.getLineText())));
      case TOO_MANY_FIELDS ->
          throw new LineException(
              ErrorCode.INPUT_LIMIT_EXCEEDED,
              "the line has more fields than the limit of " + InputLimits.MAX_FIELD_COUNT);
    }
  }

  /** Extends the line until it has one more quote that is not doubled; false if there is none. */
  static boolean extendToQuote(LineBuffer lines) throws IOException {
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

  Outcome splitLine(LineBuffer lines) {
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
      if (position < end && bytes[position] == '"') {
        fieldEnd = findClosingQuote(bytes, position + 1, end) + 1;
        if (fieldEnd > end) {
          return Outcome.UNCLOSED_QUOTE;
        }
        addQuotedField(bytes, position + 1, fieldEnd - 1);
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

  private static int findClosingQuote(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end) {
      if (bytes[position] != '"') {
        position++;
      } else if (position + 1 < end && bytes[position + 1] == '"') {
        position += 2;
      } else {
        break;
      }
    }
    return position;
  }

  private void addQuotedField(byte[] bytes, int start, int end) {
    int valueEnd = offsets[fieldCount];
    for (int position = start; position < end; position += bytes[position] == '"' ? 2 : 1) {
      values[valueEnd++] = bytes[position];
    }
    endField(valueEnd);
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
  int getUsedFieldCount() {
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
