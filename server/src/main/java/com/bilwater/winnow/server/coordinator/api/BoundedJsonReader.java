package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.google.gson.JsonParseException;
import com.google.gson.stream.JsonReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/**
 * Limits the number of values in a document, and rejects members that its type does not have. A
 * byte limit alone does not bound the heap, because two bytes of JSON can become an object of a
 * hundred bytes.
 */
final class BoundedJsonReader extends JsonReader {
  private static final int MAX_VALUE_COUNT = 300_000;

  /** Includes the document itself. */
  private int valueCount = 1;

  BoundedJsonReader(InputStream input) {
    super(new InputStreamReader(input, StandardCharsets.UTF_8));
  }

  /** Gson calls this once for each member and element, and once at the end of each container. */
  @Override
  public boolean hasNext() throws IOException {
    boolean hasValue = super.hasNext();
    if (hasValue && ++valueCount > MAX_VALUE_COUNT) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The request body exceeds the limit of " + MAX_VALUE_COUNT + " JSON values");
    }
    return hasValue;
  }

  /** Gson calls this only for a member without a corresponding record component. */
  @Override
  public void skipValue() {
    throw new JsonParseException("Unknown member " + getPath());
  }
}
