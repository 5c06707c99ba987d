package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.MissingValues;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Parses one line of any form that the dialect allows, and explains every defect. */
public final class RowParser {
  /** What a line below the header is. */
  enum RowKind {
    /**
     * A comment, a line without values that has fewer fields than a record, or a row that {@code
     * --where} rejects.
     */
    IGNORABLE,
    /** The fields of a record, all empty: a row of nulls, or the padding of a spreadsheet. */
    EMPTY,
    RECORD
  }

  private static final byte[] NO_BYTES = new byte[0];

  private final TextLayout layout;
  private final HeaderNames headerNames;
  private final TextDialect dialect;
  private final FieldTokenizer tokenizer;
  private final @Nullable FieldParser[] fieldParsers;
  private final boolean skipsInvalidRows;
  private final RecordBatch trialBatch;
  private final @Nullable RowFilter filter;
  private final @Nullable RepeatedHeaderFinder headerFinder;

  RowParser(
      ColumnSelection selection, TextLayout layout, TextChecks checks, @Nullable RowFilter filter) {
    this.filter = filter;
    this.layout = layout;
    dialect = layout.dialect();
    headerNames = new HeaderNames(selection.fieldNames(), selection.fieldIndexes(), layout);
    tokenizer = new FieldTokenizer(dialect);
    fieldParsers = new FieldParser[selection.fieldNames().size()];
    for (int column = 0; column < selection.fieldIndexes().size(); column++) {
      if (selection.isStored(column)) {
        fieldParsers[selection.fieldIndexes().get(column)] =
            new FieldParser(selection, column, dialect);
      }
    }
    skipsInvalidRows = selection.schema().skipsInvalidRows();
    trialBatch = new RecordBatch(selection.schema().getTypes(), 1);
    headerFinder = checks.isResult() ? null : RepeatedHeaderFinder.createFinder(selection, layout);
  }

  /** Returns whether a field is the DIMACS line descriptor of an arc or an edge. */
  static boolean isEdgeDescriptor(byte[] bytes, int start, int end) {
    return end == start + 1 && (bytes[start] == 'a' || bytes[start] == 'e');
  }

  @Nullable RowFilter getFilter() {
    return filter;
  }

  /** Returns the field count of a record, including a DIMACS line descriptor. */
  int getFieldCount() {
    return fieldParsers.length;
  }

  /** Returns the field count of the last record, including trailing empty fields. */
  int getLastFieldCount() {
    return tokenizer.getFieldCount();
  }

  /** Returns the parser of {@code field}, or null if the job does not read it. */
  @Nullable FieldParser getFieldParser(int field) {
    return field < fieldParsers.length ? fieldParsers[field] : null;
  }

  /** Returns whether an invalid value needs {@link #storeRow}, because its row may be a header. */
  boolean mayBeColumnName(byte[] bytes, int start, int end) {
    return !dialect.hasLegacyRules() && headerNames.mayBeName(bytes, start, end);
  }

  /** Refuses the current line, a comment of {@code kind}, if it is also a record or a header. */
  private void checkComment(LineBuffer lines, LineKind kind) {
    boolean mayBeRecord =
        kind == LineKind.POSSIBLE_COMMENT
            || !(dialect.hasLegacyRules() || layout.declaresComments());
    if (mayBeRecord && isValidRecord(lines)) {
      throw new LineException(
          ErrorCode.INPUT_AMBIGUOUS, describeAmbiguousComment(lines.getLineText()));
    }
    checkCommentedHeader(lines);
  }

  /** Refuses the current line, a comment, if it names other columns than the input has. */
  void checkCommentedHeader(LineBuffer lines) {
    if (!dialect.hasLegacyRules() && !dialect.format().isGraphFormat()) {
      headerNames.checkComment(lines.getLineText());
    }
  }

  public static String describeAmbiguousComment(String line) {
    return "%s may be a comment or a record; start each comment with \"# \" and pass --format text, or pass --format rfc4180 to read every line as a record"
        .formatted(InputErrors.quoteText(line));
  }

  private boolean isValidRecord(LineBuffer lines) {
    return tokenizer.splitLine(lines) == FieldTokenizer.Outcome.COMPLETE
        && hasExpectedFields()
        && storeFields(trialBatch, 0, false) == fieldParsers.length;
  }

  /** Classifies the current line without extending it; refuses an ambiguous comment. */
  RowKind classifyRow(LineBuffer lines) {
    if (skipComment(lines)) {
      return RowKind.IGNORABLE;
    }
    return tokenizer.splitLine(lines) == FieldTokenizer.Outcome.COMPLETE
        ? classifyFields()
        : RowKind.RECORD;
  }

  /** As {@link #classifyRow}, but splits a whole record for {@link #storeRow}. */
  RowKind splitRow(LineBuffer lines) throws IOException {
    if (skipComment(lines)) {
      return RowKind.IGNORABLE;
    }
    tokenizer.splitRecord(lines);
    RowKind kind = classifyFields();
    if (filter != null
        && kind != RowKind.IGNORABLE
        && hasExpectedFields()
        && !filter.acceptRow(
            tokenizer.getValues(), tokenizer::getOffset, field -> tokenizer.getOffset(field + 1))) {
      if (layout.findsKnownHeaders() && !filter.hasLegacyRules()) {
        headerNames.checkRejectedRow(tokenizer);
      }
      return RowKind.IGNORABLE;
    }
    // Where invalid rows are allowed, a row of nulls is one of them even at the end of its file.
    boolean invalid =
        kind == RowKind.EMPTY
            && skipsInvalidRows
            && (tokenizer.getFieldCount() > 1
                || LineKind.classifyLine(lines, dialect.format()) != LineKind.BLANK);
    return invalid ? RowKind.RECORD : kind;
  }

  private boolean skipComment(LineBuffer lines) {
    LineKind kind = LineKind.classifyLine(lines, dialect.format());
    boolean comment = kind == LineKind.COMMENT || kind == LineKind.POSSIBLE_COMMENT;
    if (comment) {
      checkComment(lines, kind);
    }
    return comment;
  }

  private RowKind classifyFields() {
    if (tokenizer.getUsedFieldCount() > 0) {
      return RowKind.RECORD;
    }
    return tokenizer.getFieldCount() < fieldParsers.length || dialect.hasLegacyRules()
        ? RowKind.IGNORABLE
        : RowKind.EMPTY;
  }

  /** Marks {@code row} as invalid, or refuses the empty row at {@code lineOffset}. */
  void storeEmptyRow(long lineOffset, RecordBatch batch, int row) {
    for (FieldParser parser : fieldParsers) {
      if (parser != null && !parser.skipValue(NO_BYTES, 0, 0, batch, row)) {
        throw new LineException(
            ErrorCode.INPUT_MALFORMED,
            "the row is empty and precedes a record, so it may be a record of nulls; remove the row"
                + MissingValues.REMEDY,
            lineOffset);
      }
    }
  }

  /** Stores the record that {@link #splitRow} has just split in {@code row}. */
  void storeRow(LineBuffer lines, RecordBatch batch, int row) {
    if (!hasExpectedFields()) {
      throw createStructureError(InputErrors.quoteText(lines.getLineText()));
    }
    int invalidField = storeFields(batch, row, true);
    FieldParser invalidParser = getFieldParser(invalidField);
    if (invalidParser != null) {
      throw invalidParser.createError(tokenizer.getText(invalidField));
    }
    if (headerFinder != null && headerFinder.findHeader(batch, row, row + 1) == row) {
      throw new LineException(
          ErrorCode.INPUT_AMBIGUOUS,
          "%s may be a repeated header or an edge; remove the row, pass the parts as a directory, or %s"
              .formatted(
                  InputErrors.quoteText(lines.getLineText()),
                  headerFinder.hasColumnNames(batch, row)
                      ? "rename the columns"
                      : "pass --format rfc4180 if it is an edge"));
    }
  }

  /** Returns the first of the stored rows that repeats the header, or else {@code endRow}. */
  int findRepeatedHeader(RecordBatch batch, int startRow, int endRow) {
    return headerFinder == null ? endRow : headerFinder.findHeader(batch, startRow, endRow);
  }

  private boolean hasExpectedFields() {
    return tokenizer.getFieldCount() >= fieldParsers.length
        && tokenizer.getUsedFieldCount() <= fieldParsers.length
        && hasExpectedDescriptor();
  }

  private boolean hasExpectedDescriptor() {
    return dialect.format() != InputFormat.DIMACS
        || isEdgeDescriptor(tokenizer.getValues(), 0, tokenizer.getOffset(1));
  }

  /** Returns the index of the first invalid field, or else the field count. */
  private int storeFields(RecordBatch batch, int row, boolean maySkip) {
    for (int field = 0; field < fieldParsers.length; field++) {
      FieldParser parser = fieldParsers[field];
      byte[] bytes = tokenizer.getValues();
      int start = tokenizer.getOffset(field);
      int end = tokenizer.getOffset(field + 1);
      if (parser == null || parser.storeValue(bytes, start, end, batch, row)) {
        continue;
      }
      if (!maySkip || !parser.skipValue(bytes, start, end, batch, row)) {
        return field;
      }
      if (mayBeColumnName(bytes, start, end)) {
        headerNames.checkInvalidRow(tokenizer.getTexts());
      }
    }
    return fieldParsers.length;
  }

  private LineException createStructureError(String quotedLine) {
    if (!hasExpectedDescriptor()) {
      return new LineException(
          "the DIMACS line %s is not an arc (a), an edge (e) or a comment (c)"
              .formatted(quotedLine));
    }
    if (tokenizer.getFieldCount() == 1) {
      return new LineException(
          "the row %s lacks the delimiter of the input (%s), so it has 1 field, but %d are expected; remove the row, or pass --delimiter"
              .formatted(quotedLine, dialect.describeDelimiter(), fieldParsers.length));
    }
    boolean missing = tokenizer.getFieldCount() < fieldParsers.length;
    return new LineException(
        "the row %s has %d fields, but %d are expected; %s"
            .formatted(
                quotedLine,
                tokenizer.getFieldCount(),
                fieldParsers.length,
                missing
                    ? "add the missing field or remove the row"
                    : "remove the surplus field, or quote values that contain the delimiter, and"
                        + " write numbers without a decimal comma or thousands separator"));
  }
}
