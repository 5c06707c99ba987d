package com.bilwater.winnow.stores.s3;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.source.BufferSource;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.RemoteSource;
import com.bilwater.winnow.stores.source.SourceInputStream;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.IOUtils;

/**
 * Reads one version of an S3 object with ranged requests, each conditional on its entity tag.
 *
 * <p>A response stays open for the read that continues it. Announced ranges are requested ahead and
 * concurrently; their bodies wait in the sockets. Otherwise each further range of a sequential
 * reader is 8 times larger, up to 32 MiB, so a header costs one small request and a split a few.
 */
final class S3ByteSource implements RemoteSource {
  private static final int MIN_RANGE_BYTES = 16 * 1024;
  private static final int MAX_RANGE_BYTES = 32 << 20;
  private static final int RANGE_GROWTH_FACTOR = 8;
  private static final int MAX_OPEN_RANGE_COUNT = 64;
  private static final int MAX_BUFFER_BYTES = 64 * 1024;
  private static final int MAX_AHEAD_RANGE_COUNT = 48;

  private final InputFile file;
  private final S3Client client;
  private final String key;
  private final Runnable timeoutListener;

  /** For targets without an array. */
  private byte[] buffer = new byte[0];

  /** A short read at byte 0, which for the file's signature precedes the same read for its rows. */
  private ByteBuffer firstBytes = ByteBuffer.allocate(0);

  /** The responses that have been read from, least recently used first. */
  private final Deque<OpenRange> startedRanges = new ArrayDeque<>();

  private final Deque<OpenRange> aheadRanges = new ArrayDeque<>();
  private final Deque<ByteRange> unrequestedRanges = new ArrayDeque<>();

  private static final class OpenRange {
    private final CompletableFuture<InputStream> body = new CompletableFuture<>();
    private final long endByte;

    /** The size of the request that continues this one. */
    private final long nextByteCount;

    private long position;

    OpenRange(long startByte, long endByte, long nextByteCount) {
      position = startByte;
      this.endByte = endByte;
      this.nextByteCount = nextByteCount;
    }

    boolean reachesPosition(long readPosition) {
      return position <= readPosition
          && readPosition < Math.min(endByte, position + MAX_GAP_BYTES + 1);
    }

    InputStream awaitBody() throws IOException {
      try {
        return body.get();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException failure) {
          throw failure;
        }
        throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the read was interrupted");
      }
    }

    /** Closes the response, at once or when it arrives. A failure to close it loses nothing. */
    void closeBody() {
      var _ = body.thenAccept(IOUtils::closeQuietly);
    }
  }

  S3ByteSource(InputFile file, S3Client client, String key, Runnable timeoutListener) {
    this.timeoutListener = timeoutListener;
    this.file = file;
    this.client = client;
    this.key = key;
  }

  @Override
  public ByteSource openConcurrentSource() {
    return new S3ByteSource(file, client, key, timeoutListener);
  }

  @Override
  public void announceRanges(List<ByteRange> ranges) {
    if (aheadRanges.stream()
        .anyMatch(open -> open.position == 0 && open.endByte == file.sizeBytes())) {
      // The whole file has been requested, and its response is unread.
      return;
    }
    closeRanges(aheadRanges);
    unrequestedRanges.clear();
    for (ByteRange range : ranges) {
      long startByte = range.startByte();
      // The response for a later range might be evicted before it is reached.
      if (range.equals(ranges.getFirst())) {
        startByte = findRange(startedRanges, startByte).map(open -> open.endByte).orElse(startByte);
      }
      long endByte = Math.min(range.endByte(), file.sizeBytes());
      if (startByte >= 0 && startByte < endByte) {
        unrequestedRanges.add(new ByteRange(startByte, endByte));
      }
    }
    requestAhead();
  }

  private void requestAhead() {
    while (aheadRanges.size() < MAX_AHEAD_RANGE_COUNT && !unrequestedRanges.isEmpty()) {
      ByteRange announced = unrequestedRanges.remove();
      OpenRange range = new OpenRange(announced.startByte(), announced.endByte(), 0);
      aheadRanges.add(range);
      Thread.startVirtualThread(
          () -> {
            try {
              range.body.complete(openBody(announced.startByte(), announced.endByte()));
            } catch (Throwable e) {
              range.body.completeExceptionally(e);
            }
          });
    }
  }

  @Override
  public int readBytes(long position, ByteBuffer target) throws IOException {
    if (position >= file.sizeBytes()) {
      return -1;
    }
    try {
      if (position == 0
          && firstBytes.limit() == 0
          && target.remaining() <= SourceInputStream.LOOKAHEAD_BYTES) {
        ByteBuffer bytes = ByteBuffer.allocate(target.remaining());
        readWithRetries(0, bytes);
        firstBytes = bytes.flip();
      }
      return position < firstBytes.limit()
          ? new BufferSource(firstBytes).readBytes(position, target)
          : readWithRetries(position, target);
    } catch (SocketTimeoutException e) {
      timeoutListener.run();
      throw e;
    }
  }

  private int readWithRetries(long position, ByteBuffer target) throws IOException {
    return client.runWithRetries(
        () -> {
          OpenRange range = takeRange(position, target.remaining());
          try {
            int byteCount = readRange(range, position, target);
            startedRanges.add(range);
            if (startedRanges.size() + aheadRanges.size() > MAX_OPEN_RANGE_COUNT) {
              startedRanges.remove().closeBody();
            }
            return byteCount;
          } catch (IOException e) {
            // The server closes a connection that stays idle while the task waits for its output.
            range.closeBody();
            throw e;
          }
        });
  }

  private static Optional<OpenRange> findRange(Deque<OpenRange> ranges, long position) {
    return ranges.stream()
        .filter(range -> range.reachesPosition(position))
        .max(Comparator.comparingLong(range -> range.position));
  }

  /** Removes or opens a response whose next byte is at {@code position}, or shortly before it. */
  private OpenRange takeRange(long position, int requestedBytes) throws IOException {
    Optional<OpenRange> open =
        findRange(aheadRanges, position).or(() -> findRange(startedRanges, position));
    if (open.isPresent()) {
      while (aheadRanges.contains(open.get())) {
        OpenRange first = aheadRanges.remove();
        if (!first.equals(open.get())) {
          first.closeBody();
        }
      }
      startedRanges.remove(open.get());
      requestAhead();
      return open.get();
    }
    long byteCount = requestedBytes;
    for (OpenRange range : List.copyOf(startedRanges)) {
      if (range.endByte == position) {
        byteCount = Math.max(byteCount, range.nextByteCount);
        startedRanges.remove(range);
        range.closeBody();
      }
    }
    byteCount = Math.clamp(byteCount, MIN_RANGE_BYTES, MAX_RANGE_BYTES);
    OpenRange range =
        new OpenRange(
            position,
            Math.min(file.sizeBytes(), position + byteCount),
            byteCount * RANGE_GROWTH_FACTOR);
    range.body.complete(openBody(position, range.endByte));
    return range;
  }

  private int readRange(OpenRange range, long position, ByteBuffer target) throws IOException {
    InputStream body = range.awaitBody();
    body.skipNBytes(position - range.position);
    int byteCount = readBody(body, target);
    if (byteCount < 0) {
      throw new EOFException(
          "the response ends at byte %d, before byte %d".formatted(position, range.endByte));
    }
    range.position = position + byteCount;
    if (range.position == range.endByte) {
      range.closeBody();
    }
    return byteCount;
  }

  private int readBody(InputStream body, ByteBuffer target) throws IOException {
    if (target.hasArray()) {
      int byteCount =
          body.read(target.array(), target.arrayOffset() + target.position(), target.remaining());
      target.position(target.position() + Math.max(0, byteCount));
      return byteCount;
    }
    int maxByteCount = Math.min(MAX_BUFFER_BYTES, target.remaining());
    buffer = buffer.length < maxByteCount ? new byte[MAX_BUFFER_BYTES] : buffer;
    int byteCount = body.read(buffer, 0, maxByteCount);
    target.put(buffer, 0, Math.max(0, byteCount));
    return byteCount;
  }

  /** Thread-safe. */
  private InputStream openBody(long startByte, long endByte) throws IOException {
    ResponseInputStream response;
    try {
      response =
          client.openResponse(
              key, Map.of(), createHeaders("bytes=" + startByte + "-" + (endByte - 1)));
    } catch (WinnowException e) {
      throw e.getCode() == ErrorCode.INPUT_NOT_FOUND ? InputErrors.createChanged(file) : e;
    }
    try {
      checkHeaders(response, startByte);
    } catch (IOException | WinnowException e) {
      response.close();
      throw e;
    }
    return response;
  }

  private Map<String, String> createHeaders(String range) {
    return isImmutable()
        ? Map.of("Range", range)
        : Map.of("Range", range, "If-Match", file.version());
  }

  private boolean isImmutable() {
    return file.version().equals(InputFile.IMMUTABLE_VERSION);
  }

  /** A compatible server or a proxy may ignore {@code If-Match} or {@code Range}. */
  private void checkHeaders(ResponseInputStream response, long startByte) throws IOException {
    String entityTag = response.header("ETag").orElse(file.version());
    // Some servers omit the quotes in listings.
    if (!isImmutable() && !entityTag.replace("\"", "").equals(file.version().replace("\"", ""))) {
      throw InputErrors.createChanged(file);
    }
    String contentRange =
        response.statusCode() == HttpURLConnection.HTTP_OK
            ? "bytes 0-"
            : response.header("Content-Range").orElse("");
    if (!contentRange.startsWith("bytes " + startByte + "-")) {
      throw new IOException(
          "the response has the range %s, but must start at byte %d"
              .formatted(InputErrors.quoteText(contentRange), startByte));
    }
  }

  @Override
  public void close() {
    closeRanges(startedRanges);
    closeRanges(aheadRanges);
  }

  private static void closeRanges(Deque<OpenRange> ranges) {
    ranges.forEach(OpenRange::closeBody);
    ranges.clear();
  }
}
