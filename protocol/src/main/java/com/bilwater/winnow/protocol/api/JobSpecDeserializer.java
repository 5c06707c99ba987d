package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.job.JobSpec;
import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonDeserializationContext;
import com.google.gson.JsonDeserializer;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;

/** Reads a job, gives absent and null members their defaults, and rejects unknown members. */
final class JobSpecDeserializer implements JsonDeserializer<JobSpec> {
  private static final JobSpec DEFAULTS = JobSpec.createWithDefaults("", "", "", 0, Map.of());

  private final Gson gson;

  JobSpecDeserializer(Gson gson) {
    this.gson = gson;
  }

  @Override
  public JobSpec deserialize(JsonElement json, Type type, JsonDeserializationContext context) {
    JsonObject job = gson.toJsonTree(DEFAULTS).getAsJsonObject();
    overrideDefaults(job, json.getAsJsonObject());
    if (job.get("parameters") instanceof JsonObject parameters) {
      parameters.asMap().replaceAll((_, value) -> convertToString(value));
    }
    if (job.get("side_inputs") instanceof JsonObject locations) {
      locations.asMap().values().removeIf(JsonElement::isJsonNull);
    }
    if (job.get("input_options") instanceof JsonObject options) {
      for (String name : List.of("columns", "where")) {
        if (options.get(name) instanceof JsonArray values) {
          values.asList().replaceAll(JobSpecDeserializer::convertToString);
        }
      }
      if (options.get("snapshot") instanceof JsonPrimitive snapshot) {
        options.add("snapshot", convertToString(snapshot));
      }
    }
    // Parsed from text, because Gson's tree reader truncates fractions and out-of-range integers.
    return gson.fromJson(job.toString(), JobSpec.class).toBuilder().build();
  }

  /** A parameter, a snapshot or a column index may be written without quotes. */
  private static JsonElement convertToString(JsonElement value) {
    if (!value.isJsonPrimitive()) {
      throw new JsonParseException(
          "A parameter, column or condition is null, an array or an object but must be a string or"
              + " number");
    }
    return new JsonPrimitive(value.getAsString());
  }

  private static void overrideDefaults(JsonObject defaults, JsonObject overrides) {
    for (Map.Entry<String, JsonElement> member : overrides.entrySet()) {
      String name = member.getKey();
      JsonElement value = member.getValue();
      if (!defaults.has(name)) {
        throw new JsonParseException(
            "Unknown member '%s'; expected one of %s".formatted(name, defaults.keySet()));
      } else if (name.equals("input_options") && value.isJsonObject()) {
        overrideDefaults(defaults.getAsJsonObject(name), value.getAsJsonObject());
      } else if (!value.isJsonNull()) {
        defaults.add(name, value);
      }
    }
  }
}
