package com.bilwater.winnow.server.coordinator.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHeap;
import com.bilwater.winnow.server.http.HttpCall;
import com.google.gson.JsonIOException;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.reflect.TypeToken;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Reads and writes the JSON bodies of the API. */
final class JsonBodies {
  private static final int MAX_CONCURRENT_ACTION_BYTES = 256 << 10;

  /** An action also holds a log entry and a decoded copy of its value. */
  private static final int ACTION_COPY_COUNT = 3;

  private static final int LISTED_ITEM_BYTES = 384;

  private JsonBodies() {}

  static <T> T readBody(HttpCall call, Class<T> type) throws IOException {
    return processBody(call, type, Function.identity(), _ -> 0, Function.identity());
  }

  /**
   * Returns what {@code action} returns for the converted body. No other large request is parsed
   * during the conversion, or during an action that may make several copies of a very large body.
   *
   * @param byteEstimator returns the heap of the converted body
   */
  static <T, C, R> R processBody(
      HttpCall call,
      Class<T> type,
      Function<T, C> converter,
      ToLongFunction<C> byteEstimator,
      Function<C, R> action)
      throws IOException {
    RequestHeap.Reservation<C> reservation;
    try (RequestBuffer buffer = new RequestBuffer()) {
      byte[] body = buffer.readBody(call.openRequestBody());
      if (body.length > MAX_CONCURRENT_ACTION_BYTES) {
        return action.apply(converter.apply(parseJson(body, type)));
      }
      reservation =
          new RequestHeap(HeapUse.API_ACTIONS)
              .reserveValue(
                  () -> converter.apply(parseJson(body, type)),
                  value -> ACTION_COPY_COUNT * byteEstimator.applyAsLong(value));
    }
    try (reservation) {
      return action.apply(reservation.value());
    }
  }

  /** Like {@link #readBody}, but rejects a member that {@code type} does not have. */
  static <T> T readStrictBody(HttpCall call, Class<T> type) throws IOException {
    return processBody(
        call, JsonObject.class, body -> convertStrictly(body, type), _ -> 0, Function.identity());
  }

  static <T> void processStrictBody(HttpCall call, Class<T> type, Consumer<T> action)
      throws IOException {
    var _ =
        processBody(
            call,
            JsonObject.class,
            body -> convertStrictly(body, type),
            CatalogHeap::estimateBytes,
            value -> {
              action.accept(value);
              return value;
            });
  }

  private static <T> T convertStrictly(JsonObject body, Class<T> type) {
    T value = parseJson(body.toString().getBytes(StandardCharsets.UTF_8), type);
    Set<String> names = ApiJson.GSON.toJsonTree(value).getAsJsonObject().keySet();
    for (String name : body.keySet()) {
      requireValid(names.contains(name), "A member's name", name, "one of " + names);
    }
    return value;
  }

  private static <T> T parseJson(byte[] body, Class<T> type) {
    try (BoundedJsonReader reader = new BoundedJsonReader(body, type)) {
      T value = ApiJson.GSON.fromJson(reader, TypeToken.get(type));
      if (value == null || reader.hasNext()) {
        throw new JsonParseException("Expected exactly one JSON object");
      }
      return value;
    } catch (JsonParseException | IOException | NumberFormatException exception) {
      // Gson wraps the cause, appends a link and, for a syntax error, advice meant for programmers.
      String cause =
          String.valueOf(Objects.requireNonNullElse(exception.getCause(), exception).getMessage())
              .lines()
              .findFirst()
              .orElse("")
              .replaceFirst("^Use JsonReader.* to accept ", "");
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER, "The request body is invalid: " + cause, exception);
    }
  }

  /** Sends the value of {@code query}, which has many items and may run twice. */
  static <T> void sendListing(HttpCall call, Supplier<T> query, ToLongFunction<T> itemCounter)
      throws IOException {
    try (RequestHeap.Reservation<T> reservation =
        new RequestHeap(HeapUse.API_LISTINGS)
            .reserveValue(query, value -> LISTED_ITEM_BYTES * itemCounter.applyAsLong(value))) {
      sendValue(call, reservation.value());
    }
  }

  /** Streams {@code value}, so a long list of jobs or workers is never held as text. */
  static void sendValue(HttpCall call, Object value) throws IOException {
    Writer writer =
        new BufferedWriter(
            new OutputStreamWriter(
                call.startResponse(200, "application/json", -1), StandardCharsets.UTF_8));
    try {
      ApiJson.GSON.toJson(value, writer);
    } catch (JsonIOException exception) {
      throw new IOException(exception);
    }
    writer.append('\n').flush();
  }
}
