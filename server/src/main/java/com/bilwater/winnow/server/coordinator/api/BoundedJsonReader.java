package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.google.gson.JsonParseException;
import com.google.gson.stream.JsonReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap that a document takes, and rejects members that its type does not have. A byte
 * limit alone does not bound the heap, because two bytes of JSON can become an object of a hundred
 * bytes. Only the member {@code upload}, which is parsed into records, may be large. The others
 * become trees, whose text is copied several times.
 */
final class BoundedJsonReader extends JsonReader {
  private static final int MAX_VALUE_COUNT = 300_000;

  /** Exceeds a job's 64 KiB of options if every character is escaped. */
  private static final int MAX_STRING_BYTES = 512 << 10;

  private static final int MAX_TREE_BYTES = 20 << 20;
  private static final int TREE_BYTES_PER_VALUE = 160;
  private static final int TREE_BYTES_PER_CHARACTER = 10;

  /** Includes the document itself. */
  private int valueCount = 1;

  /** The depth of the objects whose member {@code upload} is parsed into records, or 0. */
  private final int submissionDepth;

  private long treeBytes;
  private int objectDepth;
  private boolean inUpload;
  private @Nullable String previousName;

  BoundedJsonReader(byte[] document, Class<?> type) {
    super(new InputStreamReader(new ByteArrayInputStream(document), StandardCharsets.UTF_8));
    submissionDepth = type == Submission.class ? 1 : type == BatchBody.class ? 2 : 0;
    checkStringLengths(document);
  }

  /** Gson buffers a whole string before it returns it, so the bytes are checked first. */
  private static void checkStringLengths(byte[] document) {
    int startIndex = -1;
    for (int index = 0; index < document.length; index += document[index] == '\\' ? 2 : 1) {
      if (document[index] == '"') {
        startIndex = startIndex < 0 ? index : -1;
      } else if (startIndex >= 0 && index - startIndex > MAX_STRING_BYTES) {
        throw createLimitExceeded(MAX_STRING_BYTES + " bytes for a string");
      }
    }
  }

  /** Gson calls this once for each member and element, and once at the end of each container. */
  @Override
  public boolean hasNext() throws IOException {
    boolean hasValue = super.hasNext();
    if (hasValue && ++valueCount > MAX_VALUE_COUNT) {
      throw createLimitExceeded(MAX_VALUE_COUNT + " JSON values");
    }
    chargeBytes(hasValue ? TREE_BYTES_PER_VALUE : 0);
    return hasValue;
  }

  @Override
  public void beginObject() throws IOException {
    super.beginObject();
    objectDepth++;
    previousName = null;
  }

  @Override
  public void endObject() throws IOException {
    super.endObject();
    objectDepth--;
    previousName = null;
  }

  @Override
  public String nextName() throws IOException {
    String name = super.nextName();
    if (objectDepth <= submissionDepth) {
      inUpload = objectDepth == submissionDepth && name.equals("upload");
    }
    // A repeated member replaces its value.
    chargeBytes(
        name.equals(previousName)
            ? -TREE_BYTES_PER_VALUE
            : (long) TREE_BYTES_PER_CHARACTER * name.length());
    previousName = name;
    return name;
  }

  @Override
  public String nextString() throws IOException {
    String text = super.nextString();
    chargeBytes((long) TREE_BYTES_PER_CHARACTER * text.length());
    return text;
  }

  private void chargeBytes(long byteCount) {
    treeBytes += inUpload ? 0 : byteCount;
    if (treeBytes > MAX_TREE_BYTES) {
      throw createLimitExceeded(
          MAX_TREE_BYTES
              + " bytes of memory for the members other than upload; shorten the job's options");
    }
  }

  private static WinnowException createLimitExceeded(String limit) {
    return new WinnowException(
        ErrorCode.INPUT_LIMIT_EXCEEDED, "The request body exceeds the limit of " + limit);
  }

  /**
   * Gson calls this only for a member without a corresponding record component. The API ignores the
   * contents of {@code unfinished_export}.
   */
  @Override
  public void skipValue() throws IOException {
    if (!inUpload || !getPath().contains(".upload.unfinished_export.")) {
      throw new JsonParseException("Unknown member " + getPath());
    }
    super.skipValue();
  }
}
