package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.job.JobSpec;
import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import com.google.gson.Strictness;

/** The JSON form of the API records: snake-case names, explicit nulls and strict types. */
public final class ApiJson {
  private static final Gson PLAIN_GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .serializeNulls()
          .disableHtmlEscaping()
          .setStrictness(Strictness.STRICT)
          .registerTypeAdapterFactory(new StrictTypeAdapterFactory())
          .create();

  /** JSON has no infinite numbers, so a value that is not finite becomes a string. */
  private static final JsonSerializer<Double> DOUBLE_SERIALIZER =
      (value, _, _) ->
          Double.isFinite(value) ? new JsonPrimitive(value) : new JsonPrimitive(value.toString());

  /** Converts every API record. */
  public static final Gson GSON =
      PLAIN_GSON
          .newBuilder()
          .registerTypeAdapter(double.class, DOUBLE_SERIALIZER)
          .registerTypeAdapter(Double.class, DOUBLE_SERIALIZER)
          .registerTypeAdapter(JobSpec.class, new JobSpecDeserializer(PLAIN_GSON))
          .registerTypeAdapter(JobStatus.Result.class, new ResultJsonAdapter(PLAIN_GSON))
          .create();

  private ApiJson() {}
}
