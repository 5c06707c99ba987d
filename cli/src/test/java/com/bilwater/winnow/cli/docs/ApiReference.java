package com.bilwater.winnow.cli.docs;

import static com.bilwater.winnow.cli.docs.MarkdownPage.escapeText;
import static com.bilwater.winnow.cli.docs.MarkdownPage.formatCode;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Generates the page of the HTTP API from the OpenAPI description that coordinators serve. */
final class ApiReference {
  private ApiReference() {}

  static MarkdownPage createPage(JsonObject api) {
    MarkdownPage page = new MarkdownPage("HTTP API", "openapi.json");
    page.addBlock(formatDescription(api.getAsJsonObject("info")));
    page.addBlock(
        """
        `GET /openapi.json` returns this page as OpenAPI 3.1. [Clients](../clients.md#http) has a
        `curl` example, and explains redirects, errors and retries.
        """);
    page.addBlock("## Requests");
    for (var path : getMembers(api, "paths").entrySet()) {
      for (var method : path.getValue().getAsJsonObject().entrySet()) {
        page.addBlock("### " + method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey());
        addOperation(page, method.getValue().getAsJsonObject());
      }
    }
    page.addBlock("## Objects");
    page.addBlock("A member in bold is required.");
    for (var schema : getMembers(api.getAsJsonObject("components"), "schemas").entrySet()) {
      page.addBlock("### " + schema.getKey());
      page.addTable(
          List.of("Member", "Type", "Meaning"),
          listMemberRows("", schema.getValue().getAsJsonObject()));
    }
    return page;
  }

  private static void addOperation(MarkdownPage page, JsonObject operation) {
    page.addBlock(
        escapeText(operation.get("summary").getAsString())
            + (operation.has("security") ? ". It needs no token." : "."));
    page.addBlock(formatDescription(operation));
    List<List<String>> rows = new ArrayList<>();
    if (operation.get("parameters") instanceof JsonArray parameters) {
      for (JsonElement element : parameters) {
        JsonObject parameter = element.getAsJsonObject();
        if (parameter.has("name")) {
          rows.add(
              List.of(
                  formatCode("?" + parameter.get("name").getAsString()),
                  formatType(parameter.get("schema")),
                  formatDescription(parameter)));
        }
      }
    }
    if (operation.get("requestBody") instanceof JsonObject body) {
      rows.add(List.of("Body", formatContent(body), formatDescription(body)));
    }
    getMembers(operation, "responses")
        .forEach(
            (status, element) -> {
              JsonObject response = element.getAsJsonObject();
              // The shared responses are the redirect and the error of every request.
              if (!response.has("$ref")) {
                rows.add(
                    List.of(
                        "Status " + status, formatContent(response), formatDescription(response)));
              }
            });
    page.addTable(List.of("Part", "Type", "Meaning"), rows);
  }

  /** Includes the members of nested objects that have no schema name. */
  private static List<List<String>> listMemberRows(String prefix, JsonObject schema) {
    List<List<String>> rows = new ArrayList<>();
    getMembers(schema, "properties")
        .forEach(
            (name, element) -> {
              JsonObject member = element.getAsJsonObject();
              boolean required =
                  schema.get("required") instanceof JsonArray names
                      && names.contains(new JsonPrimitive(name));
              rows.add(
                  List.of(
                      (required ? "**%s**" : "%s").formatted(formatCode(prefix + name)),
                      formatType(member),
                      formatDescription(member)));
              rows.addAll(listMemberRows(prefix + name + ".", member));
              if (member.get("items") instanceof JsonObject items) {
                rows.addAll(listMemberRows(prefix + name + "[].", items));
              }
            });
    if (schema.get("additionalProperties") instanceof JsonObject values) {
      if (values.has("description")) {
        rows.add(
            List.of(formatCode(prefix + "NAME"), formatType(values), formatDescription(values)));
      }
      rows.addAll(listMemberRows(prefix + "NAME.", values));
    }
    return rows;
  }

  private static String formatContent(JsonObject message) {
    return getMembers(message, "content").entrySet().stream()
        .map(
            content ->
                content.getKey().equals("application/json")
                    ? formatType(content.getValue().getAsJsonObject().get("schema"))
                    : formatCode(content.getKey()))
        .collect(Collectors.joining(" or "));
  }

  private static String formatType(JsonElement element) {
    JsonObject schema = element.getAsJsonObject();
    if (schema.has("$ref")) {
      String name = schema.get("$ref").getAsString().replace("#/components/schemas/", "");
      return "[%s](#%s)".formatted(name, name.toLowerCase(Locale.ROOT));
    }
    if (schema.has("oneOf")) {
      return joinAlternatives(schema.get("oneOf"), ApiReference::formatType);
    }
    if (schema.has("enum")) {
      return joinAlternatives(schema.get("enum"), value -> formatCode(value.getAsString()));
    }
    return joinAlternatives(
        schema.get("type"),
        type ->
            type.getAsString().equals("array")
                ? "array of " + formatType(schema.get("items"))
                : type.getAsString());
  }

  private static String joinAlternatives(JsonElement value, Function<JsonElement, String> format) {
    return value instanceof JsonArray alternatives
        ? alternatives.asList().stream().map(format).collect(Collectors.joining(" or "))
        : format.apply(value);
  }

  private static String formatDescription(JsonObject object) {
    return object.has("description") ? escapeText(object.get("description").getAsString()) : "";
  }

  private static Map<String, JsonElement> getMembers(JsonObject object, String name) {
    return object.get(name) instanceof JsonObject members ? members.asMap() : Map.of();
  }
}
