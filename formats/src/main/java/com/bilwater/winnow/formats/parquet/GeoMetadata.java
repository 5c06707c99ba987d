package com.bilwater.winnow.formats.parquet;

import com.google.gson.JsonArray;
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

  private static final String DEFAULT_SYSTEM = "WGS 84";

  /**
   * A column that may have points.
   *
   * @param binary whether the points are WKB, instead of a struct of x and y
   * @param axisNames the names of the x and y coordinates
   * @param system identifies the reference system; empty if it is unknown or WGS 84
   */
  record Geometry(boolean binary, List<String> axisNames, String system) {}

  private GeoMetadata() {}

  static Map<String, Geometry> readGeometries(InputStream value) {
    Map<String, Geometry> geometries = new HashMap<>();
    try {
      JsonObject metadata =
          JsonParser.parseReader(new InputStreamReader(value, StandardCharsets.UTF_8))
              .getAsJsonObject();
      for (Map.Entry<String, JsonElement> entry :
          Objects.requireNonNullElseGet(metadata.getAsJsonObject("columns"), JsonObject::new)
              .entrySet()) {
        JsonObject column = entry.getValue().getAsJsonObject();
        String encoding = getText(column, "encoding");
        if (encoding.equals("WKB") || encoding.equals("point")) {
          JsonElement crs = findHorizontalSystem(column.get("crs"));
          geometries.put(
              entry.getKey(),
              new Geometry(
                  encoding.equals("WKB"),
                  hasDegrees(crs) ? List.of("longitude", "latitude") : List.of("x", "y"),
                  identifySystem(crs)));
        }
      }
    } catch (JsonParseException | IllegalStateException | ClassCastException _) {
      throw new ParquetException("its geo metadata is invalid");
    }
    return geometries;
  }

  /** A compound system adds a height to its first component, and a bound one a transformation. */
  private static @Nullable JsonElement findHorizontalSystem(@Nullable JsonElement crs) {
    if (crs instanceof JsonObject system) {
      if (system.get("components") instanceof JsonArray components && !components.isEmpty()) {
        return findHorizontalSystem(components.get(0));
      }
      if (system.has("source_crs")) {
        return findHorizontalSystem(system.get("source_crs"));
      }
    }
    return crs;
  }

  /**
   * An absent reference system is OGC:CRS84, and a null one is unknown. GeoParquet before 1.0 has
   * well-known text instead of an object. Both encodings have the longitude first.
   */
  private static boolean hasDegrees(@Nullable JsonElement crs) {
    return crs == null
        || ((crs instanceof JsonObject system
                ? getText(system, "type").equals("GeographicCRS")
                : crs instanceof JsonPrimitive text
                    && text.getAsString().matches("(?s)GEOGCR?S\\[.*|EPSG:4326|OGC:CRS84"))
            && !crs.toString().contains("grad\\\"")
            && !crs.toString().contains("\"grad\""));
  }

  private static String identifySystem(@Nullable JsonElement crs) {
    if (crs == null || crs.isJsonNull()) {
      return "";
    }
    String digest = "%08x".formatted(crs.toString().hashCode());
    if (!(crs instanceof JsonObject system)) {
      return hasDegrees(crs) ? "" : digest;
    }
    String name = getText(system, "name");
    if (hasDegrees(crs) && (name.isEmpty() || name.startsWith(DEFAULT_SYSTEM))) {
      return "";
    }
    return system.get("id") instanceof JsonObject id
        ? getText(id, "authority") + ":" + getText(id, "code")
        : digest;
  }

  private static String getText(JsonObject object, String name) {
    return object.get(name) instanceof JsonPrimitive value ? value.getAsString() : "";
  }
}
