package com.bilwater.winnow.server.coordinator.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.server.http.HttpCall;
import com.google.gson.JsonIOException;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.reflect.TypeToken;
import com.google.gson.stream.MalformedJsonException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Reads and writes the JSON bodies of the API. */
final class JsonBodies {
  private static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int SMALL_REQUEST_BYTES = 16 << 10;
  private static final int MAX_CONCURRENT_ACTION_BYTES = 256 << 10;
  private static final long PERMIT_TIMEOUT_SECONDS = 20;

  /** Large requests are parsed one at a time, which bounds their total memory. */
  private static final Semaphore LARGE_REQUEST_PERMIT = new Semaphore(1, true);

  private record Converted<C>(C value, int bodyBytes) {}

  private JsonBodies() {}

  static <T> T readBody(HttpCall call, Class<T> type) throws IOException {
    return processBody(call, type, Function.identity(), Function.identity());
  }

  /**
   * Returns what {@code action} returns for the converted body. No other large request is read
   * during the conversion, or during an action that may make several copies of a very large body.
   */
  static <T, C, R> R processBody(
      HttpCall call, Class<T> type, Function<T, C> converter, Function<C, R> action)
      throws IOException {
    InputStream input = call.openRequestBody();
    byte[] prefix = input.readNBytes(SMALL_REQUEST_BYTES);
    if (prefix.length < SMALL_REQUEST_BYTES) {
      return action.apply(converter.apply(parseJson(prefix, type)));
    }
    Converted<C> converted;
    acquireLargeRequestPermit();
    try {
      converted = convertBody(readRemainder(prefix, input), type, converter);
      if (converted.bodyBytes() > MAX_CONCURRENT_ACTION_BYTES) {
        return action.apply(converted.value());
      }
    } finally {
      LARGE_REQUEST_PERMIT.release();
    }
    return action.apply(converted.value());
  }

  private static <T, C> Converted<C> convertBody(
      byte[] body, Class<T> type, Function<T, C> converter) throws IOException {
    return new Converted<>(converter.apply(parseJson(body, type)), body.length);
  }

  private static byte[] readRemainder(byte[] prefix, InputStream input) throws IOException {
    byte[] remainder = input.readNBytes(MAX_REQUEST_BYTES - prefix.length);
    if (input.read() >= 0) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The request body exceeds the limit of " + MAX_REQUEST_BYTES + " bytes");
    }
    return ByteBuffer.allocate(prefix.length + remainder.length).put(prefix).put(remainder).array();
  }

  /** Like {@link #readBody}, but rejects a member that {@code type} does not have. */
  static <T> T readStrictBody(HttpCall call, Class<T> type) throws IOException {
    JsonObject body = readBody(call, JsonObject.class);
    T value = parseJson(body.toString().getBytes(StandardCharsets.UTF_8), type);
    Set<String> names = ApiJson.GSON.toJsonTree(value).getAsJsonObject().keySet();
    for (String name : body.keySet()) {
      requireValid(names.contains(name), "A member's name", name, "one of " + names);
    }
    return value;
  }

  private static void acquireLargeRequestPermit() throws IOException {
    try {
      if (!LARGE_REQUEST_PERMIT.tryAcquire(PERMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE, "Too many large requests are in progress; retry later");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static <T> T parseJson(byte[] body, Class<T> type) throws IOException {
    try (BoundedJsonReader reader = new BoundedJsonReader(body, type)) {
      T value = ApiJson.GSON.fromJson(reader, TypeToken.get(type));
      if (value == null || reader.hasNext()) {
        throw new JsonParseException("Expected exactly one JSON object");
      }
      return value;
    } catch (JsonParseException | MalformedJsonException | NumberFormatException exception) {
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
