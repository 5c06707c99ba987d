package com.bilwater.winnow.server.coordinator;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.server.node.ProcessInfo;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;

/** Checks responses against the subset of JSON Schema that the OpenAPI description uses. */
final class OpenApiChecker {
  private final JsonObject description =
      JsonParser.parseString(
              new String(ProcessInfo.readResource("/web/openapi.json"), StandardCharsets.UTF_8))
          .getAsJsonObject();

  JsonObject getPaths() {
    return description.getAsJsonObject("paths");
  }

  /** Asserts that the description allows {@code response}. */
  void checkResponse(HttpResponse<String> response) {
    String path =
        response.uri().getPath().replaceFirst("^/v1/jobs/(?!wait$)[^/]+", "/v1/jobs/{job}");
    JsonObject responses =
        getPaths()
            .getAsJsonObject(path)
            .getAsJsonObject(response.request().method().toLowerCase(Locale.ROOT))
            .getAsJsonObject("responses");
    String status = Integer.toString(response.statusCode());
    assertTrue(
        responses.has(status) || response.statusCode() >= 400, path + " has no status " + status);
    JsonObject content =
        resolveReference(responses.get(responses.has(status) ? status : "default"))
            .getAsJsonObject("content");
    if (content != null && content.has("application/json")) {
      checkValue(
          content.getAsJsonObject("application/json").get("schema"),
          JsonParser.parseString(response.body()),
          path);
    }
  }

  /** Asserts that the JSON form of {@code value} matches the schema with the name of its class. */
  void checkRecord(Record value) {
    String name = value.getClass().getSimpleName();
    checkValue(
        description.getAsJsonObject("components").getAsJsonObject("schemas").get(name),
        ApiJson.GSON.toJsonTree(value),
        name);
  }

  private void checkValue(JsonElement schemaOrReference, JsonElement value, String path) {
    JsonObject schema = resolveReference(schemaOrReference);
    if (schema.has("oneOf")) {
      checkValue(schema.getAsJsonArray("oneOf").get(value.isJsonNull() ? 1 : 0), value, path);
      return;
    }
    String types = schema.get("type").toString().replace("number", "number integer");
    assertTrue(
        types.contains(getJsonType(value)), path + " is " + value + " but must have type " + types);
    assertTrue(
        !schema.has("enum") || schema.getAsJsonArray("enum").contains(value),
        path + " is " + value);
    if (value instanceof JsonArray array) {
      array.forEach(element -> checkValue(schema.get("items"), element, path + "[]"));
    } else if (value instanceof JsonObject object) {
      JsonObject properties =
          Objects.requireNonNullElse(schema.getAsJsonObject("properties"), new JsonObject());
      properties.keySet().forEach(name -> assertTrue(object.has(name), path + " lacks " + name));
      object
          .asMap()
          .forEach(
              (name, member) -> {
                JsonElement memberSchema =
                    properties.has(name)
                        ? properties.get(name)
                        : schema.get("additionalProperties");
                assertTrue(
                    memberSchema.isJsonObject(),
                    path + "." + name + " is missing from web/openapi.json");
                checkValue(memberSchema, member, path + "." + name);
              });
    }
  }

  private static String getJsonType(JsonElement value) {
    return switch (value.toString().charAt(0)) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 'n' -> "null";
      case 't', 'f' -> "boolean";
      default -> value.toString().matches("-?\\d+") ? "integer" : "number";
    };
  }

  private JsonObject resolveReference(JsonElement element) {
    JsonObject object = element.getAsJsonObject();
    if (!object.has("$ref")) {
      return object;
    }
    JsonObject target = description;
    for (String name : object.get("$ref").getAsString().substring("#/".length()).split("/")) {
      target = target.getAsJsonObject(name);
    }
    return target;
  }
}
