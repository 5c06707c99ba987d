package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.job.InputFile;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.function.Supplier;

/**
 * Reads one version of an S3 object with ranged requests, each conditional on its entity tag.
 *
 * <p>A response stays open for the read that continues it, and each further range of a sequential
 * reader is 8 times larger, up to 32 MiB. So a header costs one small request, a split costs a few,
 * and each Parquet column streams on its own connection.
 */
final class S3ByteSource implements ByteSource {
  private static final int MIN_RANGE_BYTES = 16 * 1024;
  private static final int MAX_RANGE_BYTES = 32 << 20;
  private static final int RANGE_GROWTH_FACTOR = 8;
  private static final int MAX_OPEN_RANGE_COUNT = 32;
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final InputFile file;
  private final Supplier<Request> requestFactory;
  private final LinkedHashMap<Long, OpenRange> rangesByPosition = new LinkedHashMap<>();
  private final byte[] buffer;

  private record OpenRange(InputStream body, long endByte, long byteCount) {}

  S3ByteSource(InputFile file, Supplier<Request> requestFactory) {
    this.file = file;
    this.requestFactory = requestFactory;
    buffer = new byte[Math.clamp(file.sizeBytes(), 1, 64 * 1024)];
  }

  @Override
  public int readBytes(long position, ByteBuffer target) throws IOException {
    if (position >= file.sizeBytes()) {
      return -1;
    }
    OpenRange range = rangesByPosition.remove(position);
    if (range == null) {
      range = openRange(position, target.remaining());
    } else if (range.endByte() == position) {
      range.body().close();
      range =
          openRange(
              position, Math.max(target.remaining(), range.byteCount() * RANGE_GROWTH_FACTOR));
    }
    for (int attempt = 1; ; attempt++) {
      try {
        return readRange(range, position, target);
      } catch (IOException e) {
        // The server closes a connection that stays idle while the task waits for its output.
        range.body().close();
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        range = openRange(position, range.byteCount());
      }
    }
  }

  private int readRange(OpenRange range, long position, ByteBuffer target) throws IOException {
    int byteCount = range.body().read(buffer, 0, Math.min(buffer.length, target.remaining()));
    if (byteCount < 0) {
      throw new EOFException(
          "the response ends at byte %d, before byte %d".formatted(position, range.endByte()));
    }
    OpenRange evictedRange = rangesByPosition.put(position + byteCount, range);
    if (rangesByPosition.size() > MAX_OPEN_RANGE_COUNT) {
      evictedRange = rangesByPosition.pollFirstEntry().getValue();
    }
    if (evictedRange != null) {
      evictedRange.body().close();
    }
    target.put(buffer, 0, byteCount);
    return byteCount;
  }

  private OpenRange openRange(long startByte, long preferredBytes) throws IOException {
    long endByte =
        Math.min(
            file.sizeBytes(),
            startByte + Math.clamp(preferredBytes, MIN_RANGE_BYTES, MAX_RANGE_BYTES));
    ResponseInputStream response =
        S3Client.executeRequest(
            requestFactory
                .get()
                .header("Range", "bytes=" + startByte + "-" + (endByte - 1))
                .header("If-Match", file.version()));
    int status = response.statusCode();
    if (status == HttpURLConnection.HTTP_PARTIAL
        || (status == HttpURLConnection.HTTP_OK && endByte - startByte == file.sizeBytes())) {
      return new OpenRange(response, endByte, endByte - startByte);
    }
    try (response) {
      boolean changed =
          status == HttpURLConnection.HTTP_PRECON_FAILED
              || status == HttpURLConnection.HTTP_NOT_FOUND;
      throw changed
          ? InputErrors.createChanged(file)
          : S3Client.createError(file.location(), response);
    }
  }

  @Override
  public void close() throws IOException {
    for (OpenRange range : rangesByPosition.values()) {
      range.body().close();
    }
  }
}
