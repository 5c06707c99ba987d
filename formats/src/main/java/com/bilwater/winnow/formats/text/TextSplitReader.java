package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.ColumnMismatchException;
import com.bilwater.winnow.formats.schema.ColumnRole;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the records that start in a byte range of a text file.
 *
 * <p>Every split first reads the start of its file, to check the header against the layout and to
 * find the first record. The heap holds a buffer of at most 128 KiB (258 KiB for the longest line),
 * an index of at most 85 KiB, 19 KiB of decoder vectors and one batch.
 */
public final class TextSplitReader {
  private final TextFile text;
  private final ColumnSelection inputSelection;
  private final TextLayout layout;
  private final TextChecks checks;
  private final RowSelection rows;
  private final FieldTokenizer tokenizer;

  /** Reads the columns in the order of this file's header, once that is known. */
  private RowParser rowParser;

  private DeclaredCounts declaredCounts = DeclaredCounts.NONE;

  public TextSplitReader(
      TextFile text,
      ColumnSelection selection,
      TextLayout layout,
      TextChecks checks,
      RowSelection rows) {
    this.rows = rows;
    this.inputSelection = selection;
    this.layout = layout;
    this.text = text;
    this.checks = checks;
    rowParser = createParser(selection);
    tokenizer = new FieldTokenizer(layout.dialect());
  }

  private RowParser createParser(ColumnSelection selection) {
    return new RowParser(
        selection,
        layout,
        checks,
        RowFilter.createFilter(
            text.file().getLocation(), rows, selection.fieldNames(), layout.dialect()));
  }

  /**
   * Reads [startByte, endByte) and returns its record count. The range at byte 0 owns all records
   * of an unsplittable file.
   */
  public long readSplit(long startByte, long endByte, RecordWriter writer) {
    boolean splittable = layout.isSplittable() && !text.isCompressed();
    if (startByte == 0) {
      long endOffset = splittable ? endByte : Long.MAX_VALUE;
      long recordCount =
          readLines(
              0,
              endOffset,
              lines -> {
                skipPreamble(lines);
                return scanRecords(lines, endOffset, writer);
              });
      RowFilter filter = rowParser.getFilter();
      declaredCounts.checkRecordCount(
          text.file().getLocation(),
          recordCount + (filter == null ? 0 : filter.getRejectedCount()));
      return recordCount;
    }
    if (splittable) {
      long preambleEnd = readLines(0, 0, this::skipPreamble);
      long firstByte = Math.max(startByte - 1, preambleEnd);
      if (firstByte < endByte) {
        return readLines(
            firstByte,
            endByte - firstByte,
            lines -> {
              // The line that contains the previous byte belongs to an earlier split.
              if (firstByte < startByte) {
                lines.readLine();
              }
              return scanRecords(lines, endByte, writer);
            });
      }
    }
    return 0;
  }

  /** A result does not quote a name that starts with a byte order mark. */
  private boolean readsPreviousNames() {
    InputSchema schema = inputSelection.schema();
    SideDeclaration side = schema.side();
    return side != null
        && side.name().equals(JobSpec.PREVIOUS_SIDE_INPUT)
        && schema.getTypes().getFirst() == ColumnType.STRING
        && inputSelection.fieldIndexes().getFirst() == 0
        && layout.dialect().format() != InputFormat.JSON_LINES;
  }

  private long readLines(long startByte, long expectedBytes, TextFile.LineConsumer<Long> consumer) {
    return text.readLines(
        startByte,
        expectedBytes,
        lines -> {
          if (checks.requiresTerminators()) {
            lines.requireTerminators();
          }
          lines.setUnterminatedLineListener(checks.unterminatedLineListener());
          if (checks.isResult() || readsPreviousNames()) {
            lines.keepInnerByteOrderMarks();
          }
          return consumer.consumeLines(lines);
        });
  }

  private long scanRecords(LineBuffer lines, long endOffset, RecordWriter writer)
      throws IOException {
    List<ColumnType> types = inputSelection.schema().getTypes();
    long maxRowCount = (endOffset - lines.getOffset()) / (2L * types.size()) + 1;
    RecordBatch batch =
        new RecordBatch(
            types, Math.clamp(maxRowCount, 1, RecordBatch.getMaxCapacity(types.size())));
    if (layout.dialect().format() == InputFormat.JSON_LINES) {
      return new JsonLinesScanner(inputSelection, rowParser, batch, writer)
          .scanRecords(lines, endOffset);
    }
    return new RecordScanner(layout.dialect(), rowParser, batch, writer)
        .scanRecords(lines, endOffset);
  }

  /** Consumes and checks the title, count and header lines, and returns the offset after them. */
  private long skipPreamble(LineBuffer lines) throws IOException {
    if (layout.dialect().format() == InputFormat.JSON_LINES) {
      return lines.getOffset();
    }
    checkFormat(lines);
    if (layout.dialect().format().hasCountLines()) {
      skipCountLines(lines);
    } else if (layout.hasHeaderRow()) {
      skipHeaderRow(lines);
    } else {
      skipTitles(lines);
    }
    return lines.getOffset();
  }

  /** Refuses a file of another format among the parts, such as the manifest of an export. */
  private void checkFormat(LineBuffer lines) throws IOException {
    if (layout.formatInferred() && lines.readLine()) {
      String problem = ForeignFormats.findProblem(lines.getLineText(), layout.dialect());
      if (problem != null) {
        throw InputErrors.createMalformed(text.file().getLocation(), problem);
      }
      lines.unreadLine();
    }
  }

  private void skipCountLines(LineBuffer lines) throws IOException {
    List<String> fields = new ArrayList<>();
    for (int line = 0; line < layout.titleLineCount() && readContentLine(lines); line++) {
      fields.addAll(tokenizer.getTexts());
    }
    if (fields.isEmpty()) {
      return;
    }
    declaredCounts =
        DeclaredCounts.parseFields(text.file().getLocation(), layout.dialect().format(), fields);
    if (declaredCounts.vertexCount() != inputSelection.schema().declaredVertexCount()) {
      throw new LineException(
          "the file declares %d vertices, but the first part declares %d; all parts must belong to one graph"
              .formatted(
                  declaredCounts.vertexCount(), inputSelection.schema().declaredVertexCount()));
    }
  }

  private void skipHeaderRow(LineBuffer lines) throws IOException {
    ColumnMismatchException mismatch = null;
    long mismatchOffset = 0;
    for (int line = 0; readContentLine(lines); line++) {
      if (layout.dialect().multiline()) {
        tokenizer.splitRecord(lines);
      }
      List<String> fields = tokenizer.getTexts();
      try {
        selectColumns(HeaderDetector.getColumnNames(fields, layout.headerStyle()));
        return;
      } catch (ColumnMismatchException e) {
        if (line > layout.titleLineCount()) {
          break;
        }
        mismatch = e;
        mismatchOffset = lines.getLineOffset();
      }
      // A part may have one more title than the first part.
      if (line == layout.titleLineCount()
          && !HeaderDetector.isTitle(fields, rowParser.getFieldCount(), layout.dialect())) {
        break;
      }
    }
    if (mismatch != null) {
      throw mismatch.toRefusal(text.describeLine(mismatchOffset));
    }
  }

  private void selectColumns(List<String> names) throws ColumnMismatchException {
    if (!names.equals(inputSelection.fieldNames())) {
      rowParser = createParser(inputSelection.matchNames(HeaderDetector.describeNames(names)));
    }
  }

  private void skipTitles(LineBuffer lines) throws IOException {
    int titleCount = 0;
    while (lines.readLine()) {
      if (isCommentedHeader(lines) || skipSeparatedComment(lines)) {
        continue;
      }
      RowParser.RowKind kind = rowParser.classifyRow(lines);
      // A spreadsheet has empty rows around its title.
      if (kind == RowParser.RowKind.IGNORABLE
          || (kind == RowParser.RowKind.EMPTY && layout.titleLineCount() > 0)) {
        continue;
      }
      tokenizer.splitLine(lines);
      if (titleCount++ == layout.titleLineCount()
          || !HeaderDetector.isTitle(
              tokenizer.getTexts(), rowParser.getFieldCount(), layout.dialect())) {
        checkAbsentHeader(tokenizer.getTexts());
        lines.unreadLine();
        return;
      }
    }
  }

  /** Above records that whitespace delimits, a marker that is a word of its own is no id. */
  private boolean skipSeparatedComment(LineBuffer lines) {
    boolean comment =
        layout.dialect().delimiter() == TextDialect.WHITESPACE
            && LineKind.classifyLine(lines, layout.dialect().format()) == LineKind.COMMENT;
    if (comment) {
      rowParser.checkCommentedHeader(lines);
    }
    return comment;
  }

  /** In a part of a headerless input, a header would be an edge between string ids. */
  private void checkAbsentHeader(List<String> fields) {
    if ((fields.size() == 2 || !layout.dialect().hasLegacyRules())
        && (ColumnRole.containsKnownPair(fields) || completesPartitionKeys(fields))
        && !HeaderDetector.resemblesVertexNames(fields)
        && fields.stream().noneMatch(NumberParser::isNumber)) {
      throw new LineException(
          "%s is a header, but the input is read without one; all parts must have the same header%s"
              .formatted(
                  InputErrors.quoteText(String.join(",", fields)),
                  completesPartitionKeys(fields) ? ", or pass --header=false if it is an id" : ""));
    }
  }

  private boolean completesPartitionKeys(List<String> fields) {
    return layout.findsKnownHeaders()
        && new InputRequest(InputShape.EDGES, InputOptions.DEFAULTS, null)
            .completesPartitionKeys(fields, text.file().getLocation());
  }

  private boolean isCommentedHeader(LineBuffer lines) {
    if (layout.headerStyle() != TextLayout.HeaderStyle.COMMENT
        || LineKind.classifyLine(lines, layout.dialect().format()) == LineKind.CONTENT) {
      return false;
    }
    List<String> names =
        HeaderDetector.splitComment(
            lines.getLineText(), layout.dialect(), inputSelection.fieldNames().size());
    // A sentence may contain the names too.
    boolean directive = HeaderDetector.isFieldsDirective(lines.getLineText());
    if (names.size() != inputSelection.fieldNames().size() && !directive) {
      return false;
    }
    try {
      selectColumns(names);
      return true;
    } catch (ColumnMismatchException e) {
      if (directive || ColumnRole.containsKnownPair(names)) {
        throw e.toRefusal(text.describeLine(lines.getLineOffset()));
      }
      return false;
    }
  }

  /** Reads and splits the next line that is neither a comment nor empty. */
  private boolean readContentLine(LineBuffer lines) throws IOException {
    while (lines.readLine()) {
      if (LineKind.classifyLine(lines, layout.dialect().format()) == LineKind.CONTENT
          && (tokenizer.splitLine(lines) != FieldTokenizer.Outcome.COMPLETE
              || tokenizer.getUsedFieldCount() > 0)) {
        return true;
      }
    }
    return false;
  }
}
