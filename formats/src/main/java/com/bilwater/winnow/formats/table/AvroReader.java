package com.bilwater.winnow.formats.table;

import static com.bilwater.winnow.formats.table.JsonMembers.listElements;
import static com.bilwater.winnow.formats.table.JsonMembers.requireMember;
import static com.bilwater.winnow.formats.table.JsonMembers.requireString;

import com.bilwater.winnow.formats.schema.InputLimits;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.airlift.compress.v3.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Streams the records of an Avro container file, such as an Iceberg manifest, under the file's own
 * schema. A record or map becomes a {@link Map}, an array a {@link List}, an integer a {@link
 * Long}, and a float its bytes.
 */
final class AvroReader {
  private static final byte[] MAGIC = {'O', 'b', 'j', 1};
  private static final int SYNC_BYTES = 16;
  private static final int MAX_VALUE_BYTES = 2 * InputLimits.MAX_SCHEMA_BYTES;
  private static final int MAX_RECORD_VALUE_COUNT = 200_000;
  private static final int MAX_DEPTH = 32;
  private static final int SNAPPY_WINDOW_BYTES = 64 << 10;
  private static final JsonElement HEADER_SCHEMA =
      JsonParser.parseString("{\"type\": \"map\", \"values\": \"bytes\"}");

  private final Map<String, JsonElement> typesByName = new HashMap<>();
  private DataInputStream input;
  private int valueCount;

  private AvroReader(InputStream file) {
    input = new DataInputStream(file);
  }

  /** Creates the visitor of a file's records from the entries of its header. */
  @FunctionalInterface
  interface VisitorFactory {
    Consumer<Map<?, ?>> createVisitor(Map<?, ?> header);
  }

  /** Passes each record of {@code file} to the visitor, with its fields in the schema's order. */
  static void readRecords(InputStream file, VisitorFactory factory) throws IOException {
    new AvroReader(file).readFile(factory);
  }

  private void readFile(VisitorFactory factory) throws IOException {
    if (!Arrays.equals(readBytes(MAGIC.length), MAGIC)) {
      throw new IOException("it is not an Avro file");
    }
    Map<?, ?> header = (Map<?, ?>) Objects.requireNonNull(readValue(HEADER_SCHEMA, 0));
    JsonElement schema = JsonParser.parseString(decodeEntry(header, "avro.schema", "\"null\""));
    registerTypes(schema);
    Consumer<Map<?, ?>> visitor = factory.createVisitor(header);
    String codec = decodeEntry(header, "avro.codec", "null");
    byte[] sync = readBytes(SYNC_BYTES);
    DataInputStream file = input;
    while (hasMoreBytes(file)) {
      long recordCount = readLong();
      BoundedInputStream block =
          BoundedInputStream.builder()
              .setInputStream(file)
              .setMaxCount(Math.max(0, readLong()))
              .setPropagateClose(false)
              .get();
      try (Inflater inflater = new Inflater(true)) {
        input = new DataInputStream(new BufferedInputStream(openBlock(codec, block, inflater)));
        for (long index = 0; index < recordCount; index++) {
          valueCount = 0;
          if (!(readValue(schema, 0) instanceof Map<?, ?> entry)) {
            throw new IOException("its values are not records");
          }
          visitor.accept(entry);
        }
      }
      file.skipNBytes(block.getRemaining());
      input = file;
      if (!Arrays.equals(readBytes(SYNC_BYTES), sync)) {
        throw new IOException("a block lacks its marker");
      }
    }
  }

  static String decodeEntry(Map<?, ?> header, String key, String defaultValue) {
    return header.get(key) instanceof byte[] bytes
        ? new String(bytes, StandardCharsets.UTF_8)
        : defaultValue;
  }

  private static boolean hasMoreBytes(InputStream file) throws IOException {
    file.mark(1);
    boolean found = file.read() >= 0;
    file.reset();
    return found;
  }

  private static InputStream openBlock(String codec, InputStream block, Inflater inflater)
      throws IOException {
    return switch (codec) {
      case "null" -> block;
      case "deflate" -> new InflaterInputStream(block, inflater);
      case "snappy" -> new SnappyCompressorInputStream(block, SNAPPY_WINDOW_BYTES);
      case "zstandard" -> new ZstdInputStream(block);
      default -> throw new IOException("the Avro codec " + codec + " is not supported");
    };
  }

  /**
   * Records the named types, because a later field may refer to one whose definition has no value.
   */
  private void registerTypes(JsonElement schema) {
    if (schema instanceof JsonArray elements) {
      elements.forEach(this::registerTypes);
    } else if (schema instanceof JsonObject object) {
      if (object.has("name")
          && (object.has("fields") || object.has("size") || object.has("symbols"))) {
        typesByName.put(removeNamespace(requireString(object, "name")), object);
      }
      object.asMap().values().forEach(this::registerTypes);
    }
  }

  private static String removeNamespace(String name) {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  private @Nullable Object readValue(JsonElement schema, int depth) throws IOException {
    if (depth > MAX_DEPTH || ++valueCount > MAX_RECORD_VALUE_COUNT) {
      throw new IOException(
          "a record has more than %d levels or %d values"
              .formatted(MAX_DEPTH, MAX_RECORD_VALUE_COUNT));
    }
    if (schema instanceof JsonArray union) {
      long branch = readLong();
      if (branch < 0 || branch >= union.size()) {
        throw new IOException("a union has no branch " + branch);
      }
      return readValue(union.get((int) branch), depth + 1);
    }
    String type = schema.isJsonObject() ? requireString(schema, "type") : schema.getAsString();
    return switch (type) {
      case "null" -> null;
      case "boolean" -> input.readBoolean();
      case "int", "long", "enum" -> readLong();
      case "float" -> readBytes(Float.BYTES);
      case "double" -> readBytes(Double.BYTES);
      case "bytes" -> readBytes(readLong());
      case "fixed" -> readBytes(requireMember(schema, "size").getAsLong());
      case "string" -> new String(readBytes(readLong()), StandardCharsets.UTF_8);
      case "record" -> readRecord(schema, depth + 1);
      case "array" -> readArray(requireMember(schema, "items"), depth + 1);
      case "map" -> readMap(requireMember(schema, "values"), depth + 1);
      default ->
          readValue(
              Optional.ofNullable(typesByName.get(removeNamespace(type)))
                  .orElseThrow(() -> new IOException("the type " + type + " is unknown")),
              depth + 1);
    };
  }

  private Map<String, @Nullable Object> readRecord(JsonElement schema, int depth)
      throws IOException {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (JsonElement field : listElements(schema, "fields")) {
      values.put(requireString(field, "name"), readValue(requireMember(field, "type"), depth));
    }
    return values;
  }

  private List<@Nullable Object> readArray(JsonElement itemSchema, int depth) throws IOException {
    List<@Nullable Object> items = new ArrayList<>();
    for (long count = readBlockCount();
        count > 0;
        count = count > 1 ? count - 1 : readBlockCount()) {
      items.add(readValue(itemSchema, depth));
    }
    return items;
  }

  private Map<String, @Nullable Object> readMap(JsonElement valueSchema, int depth)
      throws IOException {
    Map<String, @Nullable Object> values = new HashMap<>();
    for (long count = readBlockCount();
        count > 0;
        count = count > 1 ? count - 1 : readBlockCount()) {
      values.put(
          new String(readBytes(readLong()), StandardCharsets.UTF_8), readValue(valueSchema, depth));
    }
    return values;
  }

  /** A negative count precedes the size of its items. */
  private long readBlockCount() throws IOException {
    long count = readLong();
    if (count < 0) {
      var _ = readLong();
    }
    return Math.abs(count);
  }

  private long readLong() throws IOException {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int value = input.readUnsignedByte();
      bits |= (long) (value & 0x7f) << shift;
      if (value < 0x80) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new IOException("an integer exceeds 64 bits");
  }

  private byte[] readBytes(long byteCount) throws IOException {
    if (byteCount < 0 || byteCount > MAX_VALUE_BYTES) {
      throw new IOException(
          "a value has %d bytes, but the limit is %d".formatted(byteCount, MAX_VALUE_BYTES));
    }
    byte[] bytes = new byte[(int) byteCount];
    input.readFully(bytes);
    return bytes;
  }
}
