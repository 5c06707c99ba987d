package com.bilwater.winnow.stores.source;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Fetches planned ranges of a remote file into a ring buffer, with large concurrent requests.
 *
 * <p>An <i>offset</i> counts the planned bytes before a position of the file. The buffer holds the
 * offsets from the start of the last announced ranges on, and they can be read in any order. Other
 * reads go to the remote source. Once {@link #close} returns, no thread writes to the buffer.
 */
public final class PrefetchingSource implements ByteSource {
  /** A range is cut into equal requests of at least this size, and so under twice this size. */
  private static final int MIN_REQUEST_BYTES = 8 << 20;

  private static final int MAX_CONCURRENT_REQUESTS = 8;
  private static final int TRANSFER_BYTES = 64 << 10;

  private final RemoteSource source;
  private final ByteBuffer ring;
  private final NavigableMap<Long, Request> requestsByStartByte = new TreeMap<>();
  private final Deque<Request> unsentRequests = new ArrayDeque<>();
  private final Set<Thread> threads = new HashSet<>();

  /** The first offset that the buffer must keep. */
  private long firstOffset;

  private boolean closed;

  private static final class Request {
    private final ByteRange range;
    private final long startOffset;
    private long fetchedEndByte;
    private @Nullable Throwable failure;

    Request(ByteRange range, long startOffset) {
      this.range = range;
      this.startOffset = startOffset;
      fetchedEndByte = range.startByte();
    }

    long getOffset(long position) {
      return startOffset + position - range.startByte();
    }
  }

  /** Sends no request before the first read. {@code ranges} ascend and do not overlap. */
  public PrefetchingSource(RemoteSource source, List<ByteRange> ranges, ByteBuffer ring) {
    this.source = source;
    this.ring = ring;
    long offset = 0;
    for (ByteRange range : ranges) {
      long byteCount = range.getByteCount();
      long requestBytes = Math.ceilDiv(byteCount, Math.max(1, byteCount / MIN_REQUEST_BYTES));
      for (long start = range.startByte(); start < range.endByte(); start += requestBytes) {
        long end = Math.min(range.endByte(), start + requestBytes);
        unsentRequests.add(new Request(new ByteRange(start, end), offset));
        requestsByStartByte.put(start, unsentRequests.getLast());
        offset += end - start;
      }
    }
  }

  /** Frees the bytes before the first of {@code ranges}, if that is planned. */
  @Override
  public synchronized void announceRanges(List<ByteRange> ranges) {
    Request request = ranges.isEmpty() ? null : findRequest(ranges.getFirst().startByte());
    if (request == null) {
      source.announceRanges(ranges);
      return;
    }
    firstOffset = Math.max(firstOffset, request.getOffset(ranges.getFirst().startByte()));
    sendRequests();
    notifyAll();
  }

  @Override
  public int readBytes(long position, ByteBuffer target) throws IOException {
    int byteCount = readFetchedBytes(position, target);
    return byteCount > 0 ? byteCount : source.readBytes(position, target);
  }

  /** Returns 0 if the buffer will not have the byte at {@code position}. */
  private synchronized int readFetchedBytes(long position, ByteBuffer target) throws IOException {
    Request request = findRequest(position);
    long offset = request == null ? -1 : request.getOffset(position);
    if (request == null || offset < firstOffset || offset >= getEndOffset()) {
      return 0;
    }
    sendRequests();
    while (request.fetchedEndByte <= position) {
      switch (request.failure) {
        case null -> awaitChange();
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        default -> throw new IOException(request.failure);
      }
    }
    ByteBuffer bytes =
        sliceRing(offset, Math.min(target.remaining(), request.fetchedEndByte - position));
    target.put(bytes);
    return bytes.limit();
  }

  private @Nullable Request findRequest(long position) {
    Map.Entry<Long, Request> entry = requestsByStartByte.floorEntry(position);
    return entry != null && position < entry.getValue().range.endByte() ? entry.getValue() : null;
  }

  private long getEndOffset() {
    return firstOffset + ring.capacity();
  }

  /** Returns up to {@code maxByteCount} bytes at {@code offset}; fewer where the ring wraps. */
  private ByteBuffer sliceRing(long offset, long maxByteCount) {
    int index = (int) (offset % ring.capacity());
    return ring.slice(index, (int) Math.min(maxByteCount, (long) ring.capacity() - index));
  }

  /** Requests are sent in order, so one that waits for room never delays one that has room. */
  private synchronized void sendRequests() {
    while (!closed
        && threads.size() < MAX_CONCURRENT_REQUESTS
        && !unsentRequests.isEmpty()
        && unsentRequests.getFirst().startOffset < getEndOffset()) {
      Request request = unsentRequests.remove();
      threads.add(Thread.startVirtualThread(() -> runRequest(request)));
    }
  }

  private void runRequest(Request request) {
    Throwable failure = null;
    try (ByteSource connection = source.openConcurrentSource()) {
      ByteRange range = request.range;
      connection.announceRanges(List.of(range));
      ByteBuffer bytes = ByteBuffer.allocate(TRANSFER_BYTES);
      for (long position = range.startByte();
          position < range.endByte();
          position += bytes.limit()) {
        bytes.clear().limit((int) Math.min(TRANSFER_BYTES, range.endByte() - position));
        if (connection.readBytes(position, bytes) < 0) {
          throw new EOFException(
              "the file ends at byte %d, before byte %d".formatted(position, range.endByte()));
        }
        storeBytes(request, bytes.flip());
      }
    } catch (Throwable e) {
      failure = e;
    }
    finishRequest(request, failure);
  }

  private synchronized void storeBytes(Request request, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      long offset = request.getOffset(request.fetchedEndByte);
      if (closed) {
        throw new InterruptedIOException("the source was closed");
      } else if (offset >= getEndOffset()) {
        awaitChange();
        continue;
      }
      // The index of a freed offset may already belong to a later one.
      boolean freed = offset < firstOffset;
      ByteBuffer target =
          sliceRing(
              offset, Math.min(bytes.remaining(), (freed ? firstOffset : getEndOffset()) - offset));
      if (!freed) {
        target.put(0, bytes, bytes.position(), target.limit());
      }
      bytes.position(bytes.position() + target.limit());
      request.fetchedEndByte += target.limit();
      notifyAll();
    }
  }

  private synchronized void finishRequest(Request request, @Nullable Throwable failure) {
    request.failure = failure;
    threads.remove(Thread.currentThread());
    sendRequests();
    notifyAll();
  }

  @SuppressWarnings("WaitNotInLoop") // Each caller checks its condition in a loop.
  private synchronized void awaitChange() throws InterruptedIOException {
    try {
      wait();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the read was interrupted");
    }
  }

  /** Aborts the requests. The owner of the remote source closes it. */
  @Override
  public synchronized void close() {
    closed = true;
    threads.forEach(Thread::interrupt);
  }
}
