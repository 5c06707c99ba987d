package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.InputRequest;
import com.bilwater.winnow.formats.schema.NameKeys;
import com.bilwater.winnow.formats.schema.NumberParser;
import com.bilwater.winnow.formats.schema.PartitionValues;
import com.bilwater.winnow.stores.source.InputErrors;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses a line of JSON Lines. A field is a member of the line's object, or of a nested object
 * under its dotted path.
 */
public final class JsonLines {
  /** The value of a field that is an array. */
  static final String ARRAY = "\0[...]";

  private static final int MAX_DEPTH = 32;
  private static final Pattern FILE_NAME = Pattern.compile("(?is).*\\.(jsonl|ndjson)(\\.\\w+)?");

  /**
   * The distinct paths of a sample. Each repeats its prefix, so they can far exceed their lines.
   */
  private static final class PathTable {
    /** Paths that differ only in their letter case may be one field. */
    private static final int MAX_PATH_COUNT = 2 * InputLimits.MAX_FIELD_COUNT;

    final Map<String, String> pathsByValue = new LinkedHashMap<>();
    private long byteCount;

    /** Returns the table's instance of {@code path}, or null if that exceeds the limits. */
    @Nullable String addPath(String path) {
      if (!pathsByValue.containsKey(path)) {
        byteCount += InputLimits.countNameBytes(path);
        if (byteCount <= InputLimits.MAX_SCHEMA_BYTES && pathsByValue.size() < MAX_PATH_COUNT) {
          pathsByValue.put(path, path);
        }
      }
      return pathsByValue.get(path);
    }
  }

  private JsonLines() {}

  private static WinnowException createLimitExceeded(TextFile text) {
    return InputErrors.createLimitExceeded(
        text.file().getLocation(),
        "the first objects have more fields than the limit of %d, or more than %d bytes of dotted names; export only the required members"
            .formatted(InputLimits.MAX_FIELD_COUNT, InputLimits.MAX_SCHEMA_BYTES));
  }

  /**
   * Passes the path and the text of each field that {@code filter} accepts. A null is the empty
   * string. {@code objectVisitor} gets the path of each nested object.
   *
   * @throws LineException if the line is not one JSON object
   */
  static void visitFields(
      String line,
      Predicate<String> filter,
      BiConsumer<String, String> visitor,
      Consumer<String> objectVisitor) {
    JsonReader json = new JsonReader(new StringReader(line));
    json.setStrictness(Strictness.STRICT);
    json.setNestingLimit(MAX_DEPTH);
    try {
      visitObject(json, "", filter, visitor, objectVisitor);
      if (json.peek() == JsonToken.END_DOCUMENT) {
        return;
      }
    } catch (IOException | IllegalStateException _) {
      // Gson's message refers to its own settings.
    }
    throw new LineException(
        "the line %s is not one JSON object of at most %d levels; correct or remove it, and write null instead of NaN"
            .formatted(InputErrors.quoteText(line), MAX_DEPTH));
  }

  private static void visitObject(
      JsonReader json,
      String prefix,
      Predicate<String> filter,
      BiConsumer<String, String> visitor,
      Consumer<String> objectVisitor)
      throws IOException {
    for (json.beginObject(); json.hasNext(); ) {
      String path = prefix.isEmpty() ? json.nextName() : prefix + json.nextName();
      JsonToken token = json.peek();
      if (token == JsonToken.BEGIN_OBJECT) {
        objectVisitor.accept(path);
        visitObject(json, path + ".", filter, visitor, objectVisitor);
      } else if (!filter.test(path)) {
        json.skipValue();
      } else if (token == JsonToken.BEGIN_ARRAY || token == JsonToken.NULL) {
        json.skipValue();
        visitor.accept(path, token == JsonToken.NULL ? "" : ARRAY);
      } else {
        visitor.accept(
            path,
            token == JsonToken.BOOLEAN ? Boolean.toString(json.nextBoolean()) : json.nextString());
      }
    }
    json.endObject();
  }

  /**
   * Returns whether the sample starts with objects, and is not just one JSON document with other
   * members than those of a record.
   */
  public static boolean isJsonLines(String location, TextSample sample, InputRequest request) {
    if (sample.lines().isEmpty()
        || !sample.lines().getFirst().getText().stripLeading().startsWith("{")) {
      return false;
    }
    PathTable paths = new PathTable();
    try {
      visitFields(
          sample.lines().getFirst().getText(),
          _ -> true,
          (path, _) -> paths.addPath(path),
          _ -> {});
    } catch (LineException _) {
      return FILE_NAME.matcher(location).matches();
    }
    return sample.lines().size() > 1
        || request.isRecognizedHeader(List.copyOf(paths.pathsByValue.keySet()))
        || FILE_NAME.matcher(location).matches();
  }

  /**
   * Returns the sample as a table, whose columns are the fields in the order of their first
   * occurrence, followed by the names of {@code --columns} and {@code --where} and the optional
   * columns of a side input that only objects after the sample may have. Letter case counts only
   * where it distinguishes two members of one object.
   */
  public static HeaderDetector.Table readTable(
      TextFile text, TextSample sample, InputRequest request) {
    List<Map<String, String>> objects = new ArrayList<>();
    PathTable paths = new PathTable();
    for (TextSample.Line line : sample.lines()) {
      Map<String, String> values = new LinkedHashMap<>();
      try {
        visitFields(
            line.getText(),
            _ -> true,
            (path, value) -> {
              String sharedPath = paths.addPath(path);
              if (sharedPath == null) {
                throw createLimitExceeded(text);
              }
              values.put(sharedPath, value.replace(ARRAY, "[...]"));
            },
            _ -> {});
      } catch (LineException e) {
        throw new WinnowException(
            e.getCode(), text.describeLine(line.offset()) + ": " + e.getMessage(), e);
      }
      objects.add(values);
    }
    NameKeys keys =
        new NameKeys(objects.stream().map(values -> List.copyOf(values.keySet())).toList());
    Map<String, String> namesByKey = new LinkedHashMap<>();
    objects.replaceAll(
        values -> {
          Map<String, String> valuesByName = new HashMap<>();
          values.forEach(
              (path, value) ->
                  valuesByName.put(
                      namesByKey.computeIfAbsent(keys.getKey(path), _ -> path), value));
          return valuesByName;
        });
    List<String> names = new ArrayList<>(namesByKey.values());
    List<String> partitionKeys = PartitionValues.listKeys(text.file().getLocation());
    InputRequest.Side side = request.side();
    for (SideColumn column : side == null ? List.<SideColumn>of() : side.declaration().columns()) {
      if (column.optional()
          && Stream.concat(names.stream(), partitionKeys.stream())
              .noneMatch(name -> column.names().stream().anyMatch(name::equalsIgnoreCase))) {
        names.add(column.names().getFirst());
      }
    }
    List<String> requestedNames = new ArrayList<>(request.getRequestedColumns());
    request
        .getRowSelection()
        .conditions()
        .forEach(condition -> requestedNames.add(condition.column()));
    for (String name : requestedNames) {
      if ((!sample.complete() || request.hasSeveralParts())
          && !NumberParser.isCount(name)
          && Stream.concat(names.stream(), partitionKeys.stream())
              .noneMatch(name::equalsIgnoreCase)) {
        names.add(name);
      }
    }
    if (names.size() > InputLimits.MAX_FIELD_COUNT) {
      throw createLimitExceeded(text);
    }
    List<TextSample.Row> rows = new ArrayList<>();
    for (Map<String, String> values : objects) {
      rows.add(
          new TextSample.Row(
              sample.lines().get(rows.size()).offset(),
              names.stream().map(name -> values.getOrDefault(name, "")).toList(),
              names.size(),
              false));
    }
    return new HeaderDetector.Table(0, TextLayout.HeaderStyle.NONE, List.copyOf(names), rows);
  }
}
