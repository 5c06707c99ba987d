package com.bilwater.winnow.protocol.api;

import com.google.gson.Gson;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSyntaxException;
import com.google.gson.TypeAdapter;
import com.google.gson.TypeAdapterFactory;
import com.google.gson.reflect.TypeToken;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a JSON value of the wrong type, which Gson would convert: it reads {@code "yes"} as
 * false, {@code true} as a string, and an array of pairs as a map.
 */
final class StrictTypeAdapterFactory implements TypeAdapterFactory {
  private static final Map<Class<?>, JsonToken> EXPECTED_TOKENS =
      Map.of(
          String.class, JsonToken.STRING,
          Map.class, JsonToken.BEGIN_OBJECT,
          boolean.class, JsonToken.BOOLEAN,
          Boolean.class, JsonToken.BOOLEAN,
          int.class, JsonToken.NUMBER,
          Integer.class, JsonToken.NUMBER,
          long.class, JsonToken.NUMBER,
          Long.class, JsonToken.NUMBER,
          Double.class, JsonToken.NUMBER);

  @Override
  public <T> @Nullable TypeAdapter<T> create(Gson gson, TypeToken<T> type) {
    JsonToken expectedToken = EXPECTED_TOKENS.get(type.getRawType());
    if (expectedToken == null) {
      return null;
    }
    TypeAdapter<T> delegate = gson.getDelegateAdapter(this, type);
    return new TypeAdapter<>() {
      @Override
      public void write(JsonWriter writer, T value) throws IOException {
        delegate.write(writer, value);
      }

      @Override
      public T read(JsonReader reader) throws IOException {
        JsonToken token = reader.peek();
        if (token != expectedToken && token != JsonToken.NULL) {
          throw new JsonSyntaxException(
              "%s has type %s but must have type %s"
                  .formatted(reader.getPath(), getTypeName(token), getTypeName(expectedToken)));
        }
        if (token == JsonToken.NUMBER
            && (type.getRawType() == long.class || type.getRawType() == Long.class)) {
          return delegate.fromJsonTree(new JsonPrimitive(readExactLong(reader)));
        }
        return delegate.read(reader);
      }
    };
  }

  /** {@link JsonReader#nextLong} falls back to a double, which rounds and saturates. */
  private static long readExactLong(JsonReader reader) throws IOException {
    String text = reader.nextString();
    try {
      return new BigDecimal(text).longValueExact();
    } catch (ArithmeticException | NumberFormatException _) {
      throw new JsonSyntaxException(
          "%s is %s but must be a signed 64-bit integer".formatted(reader.getPreviousPath(), text));
    }
  }

  private static String getTypeName(JsonToken token) {
    return token.name().replace("BEGIN_", "").toLowerCase(Locale.ROOT);
  }
}
