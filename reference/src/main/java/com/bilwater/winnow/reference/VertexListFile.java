package com.bilwater.winnow.reference;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads a CSV table whose only column is {@code vertex}. */
final class VertexListFile {
  private VertexListFile() {}

  /** Returns the unquoted values after the header. */
  static List<String> readVertices(Path file) {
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
