package com.bilwater.winnow.formats.table;

import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import com.google.gson.stream.JsonReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Access to the members of a table's metadata, which throws {@link JsonParseException} for an
 * absent one.
 */
final class JsonMembers {
  private JsonMembers() {}

  static JsonReader openReader(InputStream input) {
    return new JsonReader(new InputStreamReader(input, StandardCharsets.UTF_8));
  }

  static JsonElement requireMember(JsonElement object, String name) {
    return findMember(object, name)
        .orElseThrow(() -> new JsonParseException("the member " + name + " is absent"));
  }

  /** Returns nothing for a null too. */
  static Optional<JsonElement> findMember(JsonElement object, String name) {
    return Optional.ofNullable(object.getAsJsonObject().get(name))
        .filter(value -> !value.isJsonNull());
  }

  static String requireString(JsonElement object, String name) {
    return requireMember(object, name).getAsString();
  }

  /**
   * Returns the members of an object of strings, in which a null is empty; none if it is absent.
   */
  static Map<String, String> readStrings(JsonElement object, String name) {
    Map<String, String> strings = new HashMap<>();
    findMember(object, name)
        .map(members -> members.getAsJsonObject().asMap())
        .orElse(Map.of())
        .forEach((key, value) -> strings.put(key, value.isJsonNull() ? "" : value.getAsString()));
    return strings;
  }

  /** Returns the elements of an array; none if it is absent. */
  static List<JsonElement> listElements(JsonElement object, String name) {
    return findMember(object, name).map(array -> array.getAsJsonArray().asList()).orElse(List.of());
  }
}
