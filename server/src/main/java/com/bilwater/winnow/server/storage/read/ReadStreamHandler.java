package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.OpenRead;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.ElasticExecutor;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockVerifier;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.storage.store.MissingBlockException;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Serves the read streams of a worker's blocks. Each credit is answered in order, on a disk thread,
 * with a {@link PageRange} and its pages, which the reader verifies.
 *
 * <p>After a long range, that thread briefly waits for the next credit with the file open. Opening
 * it again would take a quarter of the answer's CPU time. See journal/night-data-path.md.
 */
public final class ReadStreamHandler {
  private static final int MAX_PLATFORM_THREADS = 32;

  private static final int BUFFER_COUNT = 8;

  /** A stream never waits for a buffer, since readers that have stopped may hold them all. */
  private static final int FALLBACK_BUFFER_BYTES = 16 << 10;

  /** Bounds the time for which a stream keeps the file of a deleted block. */
  private static final Duration CREDIT_WAIT = Duration.ofMillis(50);

  private static final int MAX_WAITING_THREADS = 8;

  private final Semaphore waitPermits = new Semaphore(MAX_WAITING_THREADS);
  private final BlockStore store;
  private final BlockVerifier verifier;
  private final ElasticExecutor threads = new ElasticExecutor("block-read");
  private final BufferPool buffers = new BufferPool(PageFormat.MAX_PAGE_BYTES, BUFFER_COUNT);

  /** For longer ranges, which then take fewer thread switches and may use direct I/O. */
  private final BufferPool largeBuffers;

  public ReadStreamHandler(BlockStore store, BlockVerifier verifier, BufferPool largeBuffers) {
    this.largeBuffers = largeBuffers;
    this.store = store;
    this.verifier = verifier;
  }

  /** Never blocks. */
  public StreamHandler<Message> acceptStream(OpenRead request, MessageStream<Message> stream) {
    return new Read(request, stream);
  }

  private BufferPool.@Nullable Buffer tryAcquireBuffer(PageRange range) {
    BufferPool.Buffer large =
        range.byteCount() > PageFormat.MAX_PAGE_BYTES ? largeBuffers.tryAcquireBuffer() : null;
    return large != null ? large : buffers.tryAcquireBuffer();
  }

  private record Credit(long byteCount, long recordCount) {}

  private final class Read implements StreamHandler<Message> {
    private final OpenRead request;
    private final MessageStream<Message> stream;
    private final BlockKey key;
    private final PageSender sender;

    /** Released by a credit or a reset. */
    private final Semaphore events = new Semaphore(0);

    // The monitor guards these.
    private final Queue<Credit> credits = new ArrayDeque<>(2);
    private boolean running;
    private boolean closed;

    // Only the running thread uses these.
    private long nextRecord;
    private long lastRangeBytes;

    Read(OpenRead request, MessageStream<Message> stream) {
      this.request = request;
      this.stream = stream;
      sender = new PageSender(stream);
      key = new BlockKey(request.jobId(), request.blockId());
      nextRecord = request.firstRecord();
    }

    @Override
    public void handleCredit(long byteCount, long recordCount) {
      synchronized (this) {
        credits.add(new Credit(byteCount, recordCount));
        if (running || closed) {
          events.release();
          return;
        }
        running = true;
      }
      threads.executeAction(this::answerCredits, MAX_PLATFORM_THREADS);
    }

    @Override
    public void handleEnd(Message trailer) {}

    @Override
    public synchronized void handleReset(Reason reason) {
      closed = true;
      events.release();
    }

    private synchronized boolean isAwaitingCredit() {
      events.drainPermits();
      return credits.isEmpty() && !closed;
    }

    private void awaitCredit() {
      if (lastRangeBytes >= LocalPageReader.MIN_SCAN_BYTES
          && isAwaitingCredit()
          && waitPermits.tryAcquire()) {
        try {
          var _ = Waits.tryAcquire(events, CREDIT_WAIT);
        } finally {
          waitPermits.release();
        }
      }
    }

    private synchronized @Nullable Credit takeCredit() {
      Credit credit = closed ? null : credits.poll();
      running = credit != null;
      return credit;
    }

    private void answerCredits() {
      try (LocalPageReader reader = new LocalPageReader(store, verifier, key, request.checksum())) {
        for (Credit credit; (credit = takeCredit()) != null; ) {
          if (!answerCredit(reader, credit)) {
            return;
          }
          awaitCredit();
        }
      } catch (MissingBlockException e) {
        stream.resetStream(new Reason(ErrorCode.BLOCK_UNAVAILABLE, String.valueOf(e.getMessage())));
      } catch (WinnowException e) {
        stream.resetStream(e.getReason());
      } catch (IOException | RuntimeException e) {
        stream.resetStream(new Reason(ErrorCode.INTERNAL_ERROR, e.toString()));
      }
    }

    /** Returns whether the stream continues. */
    private boolean answerCredit(LocalPageReader reader, Credit credit) throws IOException {
      long endRecord = request.firstRecord() + request.recordCount();
      PageRange range =
          reader.selectPages(
              nextRecord, endRecord - nextRecord, credit.byteCount(), credit.recordCount());
      if (!range.isWithinLimits(credit.byteCount(), credit.recordCount())) {
        return sender.sendPart(range, MemorySegment.NULL, 0, false);
      }
      nextRecord = range.getEndRecord();
      lastRangeBytes = range.byteCount();
      boolean last = nextRecord >= Math.min(endRecord, range.blockRecordCount());
      boolean sent = sendRange(reader, range, last);
      reader.evictAfterLastPage(range);
      return sent && !last;
    }

    private boolean sendRange(LocalPageReader reader, PageRange range, boolean last)
        throws IOException {
      try (BufferPool.Buffer pooled = tryAcquireBuffer(range)) {
        MemorySegment buffer =
            pooled != null
                ? pooled.segment()
                : MemorySegment.ofArray(
                    new byte[(int) Math.min(range.byteCount(), FALLBACK_BUFFER_BYTES)]);
        long offset = 0;
        do {
          MemorySegment part = reader.readPart(range, offset, buffer);
          PageRange header = offset == 0 ? range : null;
          offset += part.byteSize();
          boolean complete = offset == range.byteCount();
          if (!sender.sendPart(
              header, part, complete ? range.recordCount() : -1, complete && last)) {
            return false;
          }
        } while (offset < range.byteCount());
        return true;
      }
    }
  }
}
