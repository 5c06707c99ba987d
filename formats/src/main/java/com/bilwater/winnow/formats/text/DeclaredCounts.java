package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.schema.InputFormat;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.List;

/**
 * The counts that a graph file declares before its edges.
 *
 * @param vertexCount 0 if it is not declared
 * @param recordCount -1 if it is not declared
 */
public record DeclaredCounts(long vertexCount, long recordCount) {
  public static final DeclaredCounts NONE = new DeclaredCounts(0, -1);

  /** Parses the concatenated fields of the count lines of {@code format}. */
  public static DeclaredCounts parseFields(
      String location, InputFormat format, List<String> fields) {
    boolean problemLine =
        format == InputFormat.DIMACS && fields.size() == 4 && fields.getFirst().equals("p");
    List<String> counts = problemLine ? fields.subList(2, 4) : fields;
    boolean valid =
        switch (format) {
          case DIMACS -> problemLine;
          case MATRIX_MARKET -> counts.size() == 3;
          default -> !counts.isEmpty() && counts.size() <= 3;
        };
    if (!valid || !counts.stream().allMatch(NumberParser::isCount)) {
      String expected =
          switch (format) {
            case DIMACS -> "p sp VERTICES EDGES";
            case MATRIX_MARKET -> "ROWS COLUMNS ENTRIES";
            default -> "VERTICES EDGES";
          };
      throw InputErrors.createMalformed(
          location,
          "a file in the %s format must start with \"%s\", but this one starts with %s"
              .formatted(
                  format.getOptionValue(),
                  expected,
                  InputErrors.quoteText(String.join(" ", fields))));
    }
    if (counts.size() == 3 && !counts.get(0).equals(counts.get(1))) {
      throw InputErrors.createAmbiguous(
          location,
          "the matrix has %s rows and %s columns, so rows and columns are different vertices; export an edge list with distinct ids"
              .formatted(counts.get(0), counts.get(1)));
    }
    // A single count may be that of the vertices or that of the edges.
    return counts.size() == 1
        ? NONE
        : new DeclaredCounts(Long.parseLong(counts.getFirst()), Long.parseLong(counts.getLast()));
  }

  void checkRecordCount(String location, long actualCount) {
    if (recordCount >= 0 && actualCount != recordCount) {
      throw new WinnowException(
          actualCount < recordCount ? ErrorCode.INPUT_INCOMPLETE : ErrorCode.INPUT_MALFORMED,
          "%s: the count line at the start of the file declares %d vertices and %d edges, but %d edges follow; export the file again or correct that line"
              .formatted(location, vertexCount, recordCount, actualCount));
    }
  }
}
