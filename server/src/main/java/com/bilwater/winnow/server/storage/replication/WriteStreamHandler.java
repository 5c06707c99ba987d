package com.bilwater.winnow.server.storage.replication;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.ElasticExecutor;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockWriter;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.storage.store.CorruptBlockException;
import com.bilwater.winnow.server.storage.store.PageStreams;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import com.bilwater.winnow.server.storage.store.StoredBlock;
import com.bilwater.winnow.server.storage.store.Waits;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Stores the blocks that tasks of other workers write. A stream keeps one buffer as its credit
 * while its task computes, and loses it to a new stream if it stays idle while none is free.
 */
public final class WriteStreamHandler {
  static final int CREDIT_BYTES = PageFormat.MAX_PAGE_BYTES;
  private static final int MAX_PLATFORM_THREADS = 32;
  private static final long MIN_EVICTED_IDLE_MILLIS = 100;
  private static final long BUFFER_POLL_MILLIS = 5;
  private static final Reason EVICTED =
      new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "Another stream needs the buffer of this idle one");

  private final BlockStore store;
  private final StorageEnvironment environment;
  private final BufferPool buffers;
  private final ElasticExecutor threads = new ElasticExecutor("block-write");

  /** The streams that have a buffer, oldest first. */
  private final Queue<Write> creditedWrites = new ConcurrentLinkedQueue<>();

  public WriteStreamHandler(BlockStore store, StorageEnvironment environment, int bufferCount) {
    this.store = store;
    this.environment = environment;
    buffers = new BufferPool(CREDIT_BYTES, bufferCount);
  }

  /** Never blocks. */
  public StreamHandler<Message> acceptStream(
      BlockMessage.OpenWrite request, MessageStream<Message> stream) {
    Write write = new Write(request, stream);
    write.submitStep(write::openBlock);
    return write;
  }

  private final class Write implements StreamHandler<Message> {
    private final BlockMessage.OpenWrite request;
    private final MessageStream<Message> stream;
    private final BlockKey key;
    private volatile boolean closed;
    private volatile BlockMessage.@Nullable EndWrite end;

    // The monitor guards these.
    private final Queue<Runnable> steps = new ArrayDeque<>(2);
    private boolean running;
    private long idleSinceMillis;

    // Only the running step uses these.
    private @Nullable BlockWriter writer;
    private BufferPool.@Nullable Buffer buffer;
    private long nextRecord;
    private long reservedRecords;

    Write(BlockMessage.OpenWrite request, MessageStream<Message> stream) {
      this.request = request;
      this.stream = stream;
      key = new BlockKey(request.lease().jobId(), request.blockId());
      nextRecord = request.firstRecord();
    }

    @Override
    public void handleHeader(Message header) {
      end = (BlockMessage.EndWrite) header;
    }

    @Override
    public void handlePages(MemorySegment pages, long recordCount) {
      submitStep(() -> appendPages(pages, recordCount));
    }

    @Override
    public void handleEnd(Message trailer) {}

    @Override
    public void handleReset(Reason reason) {
      closed = true;
      submitStep(() -> releaseResources(reason.code() == ErrorCode.CANCELLED));
    }

    /** Runs {@code step} on a disk thread, after the earlier steps. */
    void submitStep(Runnable step) {
      synchronized (this) {
        steps.add(step);
        if (running) {
          return;
        }
        running = true;
      }
      threads.executeAction(this::runSteps, MAX_PLATFORM_THREADS);
    }

    private synchronized @Nullable Runnable takeStep() {
      Runnable step = steps.poll();
      running = step != null;
      idleSinceMillis = MonotonicClock.getTimeMillis();
      return step;
    }

    private void runSteps() {
      for (Runnable step; (step = takeStep()) != null; ) {
        try {
          step.run();
        } catch (WinnowException e) {
          abortStream(e.getReason(), true);
        } catch (RuntimeException e) {
          abortStream(new Reason(ErrorCode.INTERNAL_ERROR, e.toString()), true);
        }
      }
    }

    private void openBlock() {
      environment.checkLease(request.lease());
      BlockWriter opened = store.tryOpenWriter(request, request.maxRecords());
      if (opened == null) {
        StoredBlock block = store.findBlock(key);
        if (block == null) {
          throw new WinnowException(
              ErrorCode.INPUT_FRACTION_EXCEEDED,
              "The share of %d records has no room for %s"
                  .formatted(request.share().storedRecords(), key));
        }
        stream.endStream(new BlockMessage.BlockStored(block.getInfo()));
        return;
      }
      writer = opened;
      reservedRecords =
          request.minRecords() == 0 ? request.maxRecords() : opened.reserveRecords(1, 1);
      // The writer's timeout resets the stream, which ends this wait.
      while (!closed && (buffer = buffers.tryAcquireBuffer()) == null) {
        var _ = creditedWrites.stream().anyMatch(Write::tryEvict);
        Waits.sleepMillis(BUFFER_POLL_MILLIS);
      }
      if (buffer != null) {
        creditedWrites.add(this);
        stream.batchFrames(
            () -> {
              stream.sendHeader(new BlockMessage.WriteAccepted(reservedRecords));
              grantCredit();
            });
      }
    }

    private void grantCredit() {
      stream.grantCredit(requireNonNull(buffer).segment(), reservedRecords - nextRecord);
    }

    private void appendPages(MemorySegment pages, long recordCount) {
      if (buffer == null) {
        return;
      }
      environment.checkLease(request.lease());
      try {
        PageStreams.verifyPages(key, nextRecord, pages);
      } catch (CorruptBlockException e) {
        abortStream(
            new Reason(ErrorCode.CLUSTER_UNAVAILABLE, String.valueOf(e.getMessage())), false);
        return;
      }
      BlockMessage.EndWrite last = end;
      if (last == null) {
        requireNonNull(writer).appendPages(nextRecord, pages);
        nextRecord += recordCount;
        grantCredit();
      } else {
        stream.endStream(
            new BlockMessage.BlockStored(
                requireNonNull(writer).finishBlock(nextRecord, pages, last.kind())));
        releaseResources(false);
      }
    }

    private boolean tryEvict() {
      synchronized (this) {
        if (running || MonotonicClock.getTimeMillis() - idleSinceMillis < MIN_EVICTED_IDLE_MILLIS) {
          return false;
        }
      }
      submitStep(() -> abortStream(EVICTED, false));
      return true;
    }

    private void abortStream(Reason reason, boolean blockAbandoned) {
      stream.resetStream(reason);
      releaseResources(blockAbandoned);
    }

    /**
     * Unless it is abandoned, an incomplete block stays until a stream continues it or its driver
     * deletes it.
     */
    private void releaseResources(boolean blockAbandoned) {
      if (buffer != null) {
        creditedWrites.remove(this);
        buffer.close();
        buffer = null;
      }
      if (blockAbandoned && writer != null) {
        writer.close();
      }
    }
  }
}
