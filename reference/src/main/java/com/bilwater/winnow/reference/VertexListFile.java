package com.bilwater.winnow.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.schema.ColumnSelection;
import com.bilwater.winnow.formats.source.FileSignature;
import com.bilwater.winnow.formats.source.InputStore;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Reads a CSV or Parquet table whose only column is {@code vertex}. */
final class VertexListFile {
  private VertexListFile() {}

  /** Returns the ids of {@code file} as text; {@code idType} is the type of the input's ids. */
  static List<String> readVertices(InputStore store, Path file, ColumnType idType) {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".parquet")
        ? readParquet(store, file, idType)
        : readCsv(file);
  }

  private static List<String> readParquet(InputStore store, Path file, ColumnType idType) {
    Column vertex = new Column("vertex", idType);
    InputSchema schema = new InputSchema(List.of(vertex), false, false, 0);
    ColumnSelection selection = new ColumnSelection(schema, List.of(0), List.of("vertex"));
    List<String> values = new ArrayList<>();
    new InputReader(store)
        .readFiles(
            new InputLayout(selection, null, FileSignature.PARQUET, true),
            store.listFiles(file.toAbsolutePath().toString()),
            batch -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                values.add(
                    idType == ColumnType.STRING
                        ? getName(batch.getStrings(0), row)
                        : Long.toString(batch.getLongs(0)[row]));
              }
            });
    return values;
  }

  private static String getName(StringColumn values, int row) {
    return new String(values.getBytes(), values.getOffset(row), values.getLength(row), UTF_8);
  }

  /** Returns the unquoted values after the header. */
  private static List<String> readCsv(Path file) {
    List<String> values = new ArrayList<>();
    try (Reader reader = Files.newBufferedReader(file)) {
      StringBuilder value = new StringBuilder();
      boolean quoted = false;
      for (int character = reader.read(); character >= 0; character = reader.read()) {
        quoted ^= character == '"';
        if (!quoted && (character == '\n' || character == '\r')) {
          finishValue(value, values);
        } else {
          value.append((char) character);
        }
      }
      finishValue(value, values);
    } catch (NoSuchFileException e) {
      throw new InvalidResultException("The unmatched list " + file + " does not exist");
    } catch (IOException e) {
      throw new InvalidResultException("Cannot read the unmatched list " + file + ": " + e);
    }
    if (values.isEmpty() || !values.getFirst().equals("vertex")) {
      throw new InvalidResultException(file + " does not start with the header 'vertex'");
    }
    return values.subList(1, values.size());
  }

  private static void finishValue(StringBuilder value, List<String> values) {
    if (value.length() > 1 && value.charAt(0) == '"') {
      values.add(value.substring(1, value.length() - 1).replace("\"\"", "\""));
    } else if (!value.isEmpty()) {
      values.add(value.toString());
    }
    value.setLength(0);
  }
}
