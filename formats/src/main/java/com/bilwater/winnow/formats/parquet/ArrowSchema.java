package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import com.bilwater.winnow.formats.schema.InputLimits;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the durations in the {@code ARROW:schema} metadata. Parquet has no duration type, so Arrow
 * and polars store plain integers, and record the unit only in this FlatBuffers message.
 */
final class ArrowSchema {
  static final String METADATA_KEY = "ARROW:schema";

  private static final String INVALID = "its Arrow schema is invalid";
  private static final int MAX_DEPTH = 32;
  private static final int MAX_FIELD_COUNT = 8 * InputLimits.MAX_FIELD_COUNT;
  private static final int MAX_NAME_LENGTH = 4 << 20;

  // The slots and constants of Arrow's Message.fbs and Schema.fbs.
  private static final int MESSAGE_HEADER = 2;
  private static final int SCHEMA_FIELDS = 1;
  private static final int FIELD_NAME = 0;
  private static final int FIELD_TYPE_ID = 2;
  private static final int FIELD_TYPE = 3;
  private static final int FIELD_CHILDREN = 5;
  private static final int DURATION_UNIT = 0;
  private static final int STRUCT_TYPE_ID = 13;
  private static final int DURATION_TYPE_ID = 18;
  private static final List<String> UNITS = List.of("s", "ms", "us", "ns");
  private static final int DEFAULT_UNIT = 1;

  private final ByteBuffer message;
  private final Map<String, String> unitsByColumn = new HashMap<>();
  private int fieldCount;
  private long nameLength;

  private ArrowSchema(InputStream base64, int encodedBytes) throws IOException {
    byte[] bytes = new byte[encodedBytes * 3 / 4];
    int byteCount =
        Base64.getDecoder()
            .wrap(new BufferedInputStream(base64))
            .readNBytes(bytes, 0, bytes.length);
    message = ByteBuffer.wrap(bytes, 0, byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the unit of each duration, by its {@link ParquetColumn#name}. */
  static Map<String, String> readUnits(InputStream base64, int encodedBytes) {
    try {
      ArrowSchema schema = new ArrowSchema(base64, encodedBytes);
      // The message follows an optional continuation marker and its length.
      int root =
          schema.followOffset(schema.message.getInt(0) == -1 ? 2 * Integer.BYTES : Integer.BYTES);
      int header = schema.followOffset(schema.findSlot(root, MESSAGE_HEADER));
      schema.readFields(schema.findSlot(header, SCHEMA_FIELDS), "", true, 0);
      return schema.unitsByColumn;
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
      throw new ParquetException(INVALID);
    }
  }

  /** Reads a vector of fields. The members of a struct are {@code named}; list elements are not. */
  private void readFields(int slot, String parentName, boolean named, int depth) {
    int vector = slot < 0 ? -1 : followOffset(slot);
    for (int index = 0; vector >= 0 && index < message.getInt(vector); index++) {
      int field = followOffset(vector + Integer.BYTES * (index + 1));
      String name =
          named
              ? (depth == 0 ? "" : parentName + ".") + readString(findSlot(field, FIELD_NAME))
              : parentName;
      nameLength += name.length();
      checkFormat(
          depth < MAX_DEPTH && ++fieldCount <= MAX_FIELD_COUNT && nameLength <= MAX_NAME_LENGTH,
          INVALID);
      int typeId = message.get(findSlot(field, FIELD_TYPE_ID));
      if (typeId == DURATION_TYPE_ID) {
        int unitSlot = findSlot(followOffset(findSlot(field, FIELD_TYPE)), DURATION_UNIT);
        unitsByColumn.put(
            name, UNITS.get(unitSlot < 0 ? DEFAULT_UNIT : message.getShort(unitSlot)));
      }
      readFields(findSlot(field, FIELD_CHILDREN), name, typeId == STRUCT_TYPE_ID, depth + 1);
    }
  }

  private String readString(int slot) {
    if (slot < 0) {
      return "";
    }
    int start = followOffset(slot);
    return StandardCharsets.UTF_8
        .decode(message.slice(start + Integer.BYTES, message.getInt(start)))
        .toString();
  }

  /** Returns the position of a table's value, or -1 if it is absent. */
  private int findSlot(int table, int slotIndex) {
    int vtable = table - message.getInt(table);
    int entry = Short.BYTES * (2 + slotIndex);
    int offset = entry < message.getChar(vtable) ? message.getChar(vtable + entry) : 0;
    return offset == 0 ? -1 : table + offset;
  }

  private int followOffset(int position) {
    return position + message.getInt(position);
  }
}
