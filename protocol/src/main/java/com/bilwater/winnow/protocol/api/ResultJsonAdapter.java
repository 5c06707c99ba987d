package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.round.ResultMetrics;
import com.google.gson.Gson;
import com.google.gson.JsonDeserializationContext;
import com.google.gson.JsonDeserializer;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializationContext;
import com.google.gson.JsonSerializer;
import java.lang.reflect.Type;
import java.util.List;
import java.util.TreeMap;

/** Writes each metric as a member of the result. */
final class ResultJsonAdapter
    implements JsonSerializer<JobStatus.Result>, JsonDeserializer<JobStatus.Result> {
  private final Gson gson;

  ResultJsonAdapter(Gson gson) {
    this.gson = gson;
  }

  @Override
  public JsonElement serialize(
      JobStatus.Result result, Type type, JsonSerializationContext context) {
    JsonObject json = new JsonObject();
    json.addProperty("record_count", result.recordCount());
    json.addProperty("digest", result.digest());
    result.metrics().values().forEach((name, value) -> json.add(name, context.serialize(value)));
    result.metrics().counts().forEach(json::addProperty);
    result.metrics().labels().forEach((name, label) -> json.add(name, convertLabel(label)));
    json.add("tables", gson.toJsonTree(result.tables()));
    return json;
  }

  private static JsonPrimitive convertLabel(String label) {
    return label.equals("true") || label.equals("false")
        ? new JsonPrimitive(Boolean.valueOf(label))
        : new JsonPrimitive(label);
  }

  @Override
  public JobStatus.Result deserialize(
      JsonElement json, Type type, JsonDeserializationContext context) {
    JobStatus.Result result = gson.fromJson(json, JobStatus.Result.class);
    ResultMetrics metrics = new ResultMetrics(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    json.getAsJsonObject()
        .asMap()
        .forEach(
            (name, member) -> {
              if (member instanceof JsonPrimitive value
                  && !List.of("record_count", "digest").contains(name)) {
                addMetric(metrics, name, value);
              }
            });
    return new JobStatus.Result(result.recordCount(), result.digest(), result.tables(), metrics);
  }

  private static void addMetric(ResultMetrics metrics, String name, JsonPrimitive value) {
    if (!value.isNumber()) {
      metrics.labels().put(name, value.getAsString());
    } else if (value.getAsString().matches("-?\\d+")) {
      metrics.counts().put(name, value.getAsLong());
    } else {
      metrics.values().put(name, value.getAsDouble());
    }
  }
}
