package com.bilwater.winnow.formats.parquet;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the {@code geo} metadata of a GeoParquet file. */
final class GeoMetadata {
  static final String METADATA_KEY = "geo";

  private GeoMetadata() {}

  /** Returns, for each column that may have WKB points, the names of its x and y coordinates. */
  static Map<String, List<String>> readAxisNames(InputStream value) {
    Map<String, List<String>> axisNames = new HashMap<>();
    try {
      JsonObject metadata =
          JsonParser.parseReader(new InputStreamReader(value, StandardCharsets.UTF_8))
              .getAsJsonObject();
      for (Map.Entry<String, JsonElement> entry :
          Objects.requireNonNullElseGet(metadata.getAsJsonObject("columns"), JsonObject::new)
              .entrySet()) {
        JsonObject column = entry.getValue().getAsJsonObject();
        if (new JsonPrimitive("WKB").equals(column.get("encoding"))) {
          axisNames.put(
              entry.getKey(),
              hasDegrees(column.get("crs")) ? List.of("longitude", "latitude") : List.of("x", "y"));
        }
      }
    } catch (JsonParseException | IllegalStateException | ClassCastException _) {
      throw new ParquetException("its geo metadata is invalid");
    }
    return axisNames;
  }

  /**
   * An absent reference system is OGC:CRS84, and a null one is unknown. WKB always has the
   * longitude first.
   */
  private static boolean hasDegrees(@Nullable JsonElement crs) {
    return crs == null
        || (crs instanceof JsonObject system
            && new JsonPrimitive("GeographicCRS").equals(system.get("type"))
            && !system.toString().contains("\"grad\""));
  }
}
