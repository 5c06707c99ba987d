package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.ResultHeader;
import com.bilwater.winnow.stores.source.InputStore;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A result table, whose columns are selected by index. */
final class ResultFile {
  private final String location;
  private final InputReader reader;
  private final List<InputFile> files;
  private final ResultHeader header;

  ResultFile(InputStore store, String location, ColumnType idType) {
    this(
        store,
        location,
        (reader, files) ->
            reader.inspectResult(
                files.stream()
                    .max(Comparator.comparingLong(InputFile::sizeBytes))
                    .orElseThrow(() -> new InvalidResultException(location + " has no file")),
                idType == ColumnType.STRING));
  }

  private ResultFile(
      InputStore store,
      String location,
      BiFunction<InputReader, List<InputFile>, ResultHeader> inspector) {
    this.location = location;
    reader = new InputReader(store).withResultChecks();
    files = store.listFiles(location);
    header = inspector.apply(reader, files);
  }

  /**
   * Applies {@code parser} to a table whose columns after the first are numeric. If that fails, it
   * detects the dialect like that of an input, because a spreadsheet may have saved the table.
   */
  static <T> T readTable(
      InputStore store, String location, ColumnType idType, Function<ResultFile, T> parser) {
    try {
      return parser.apply(new ResultFile(store, location, idType));
    } catch (InvalidResultException | WinnowException failure) {
      try {
        return readSavedTable(store, location, parser);
      } catch (InvalidResultException | WinnowException detectedFailure) {
        // A header that does not split at commas has another delimiter.
        throw new ResultFile(store, location, idType).getNames().size() == 1
            ? detectedFailure
            : failure;
      }
    }
  }

  /** A result has no thousands separators, so any comma in a number may be a decimal mark. */
  private static <T> T readSavedTable(
      InputStore store, String location, Function<ResultFile, T> parser) {
    try {
      return parser.apply(
          new ResultFile(store, location, (reader, files) -> detectHeader(reader, files, null)));
    } catch (WinnowException failure) {
      try {
        return parser.apply(
            new ResultFile(
                store, location, (reader, files) -> detectHeader(reader, files, "comma")));
      } catch (WinnowException _) {
        throw failure;
      }
    }
  }

  private static ResultHeader detectHeader(
      InputReader reader, List<InputFile> files, @Nullable String decimalMark) {
    int columnCount = detectLayout(reader, files, 2, decimalMark).selection().fieldNames().size();
    InputLayout layout = detectLayout(reader, files, columnCount, decimalMark);
    return new ResultHeader(layout.selection().fieldNames(), layout.text(), layout.signature());
  }

  private static InputLayout detectLayout(
      InputReader reader, List<InputFile> files, int columnCount, @Nullable String decimalMark) {
    List<String> columns =
        IntStream.rangeClosed(2, columnCount).mapToObj(Integer::toString).toList();
    return reader.inspectInput(
        files,
        InputShape.POINTS,
        InputOptions.builder()
            .header(true)
            .metric("euclidean")
            .columns(columns)
            .decimalMark(decimalMark)
            .build());
  }

  List<String> getNames() {
    return header.names();
  }

  /** Throws {@link InvalidResultException} unless the columns start with {@code expectedNames}. */
  void requireNames(List<String> expectedNames) {
    for (int index = 0; index < expectedNames.size(); index++) {
      String name = index < getNames().size() ? getNames().get(index) : "";
      if (!name.strip().equals(expectedNames.get(index).strip())) {
        throw new InvalidResultException(
            "The header of %s must have %s; column %d is '%s' but must be '%s'"
                .formatted(location, expectedNames, index + 1, name, expectedNames.get(index)));
      }
    }
  }

  /** Opens the columns at the 0-based {@code indexes}, which have {@code types}. */
  FileInput selectColumns(List<ColumnType> types, List<Integer> indexes) {
    List<Column> columns = types.stream().map(type -> new Column("", type)).toList();
    return new FileInput(reader, files, (_, _) -> header.selectColumns(columns, indexes));
  }

  /** Opens the table as an input, whose format and columns are detected. */
  FileInput detectEdges(InputOptions options) {
    return new FileInput(
        reader, files, (_, _) -> reader.inspectInput(files, InputShape.EDGES, options));
  }
}
