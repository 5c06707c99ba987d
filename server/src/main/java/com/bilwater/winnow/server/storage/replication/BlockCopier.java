package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockWriter;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.storage.store.FairExecutor;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Copies blocks from other workers, with a fixed number of threads and one buffer each. Every page
 * is verified, a copy resumes on the next source where the last one failed, and concurrent requests
 * for a block share one copy.
 */
public final class BlockCopier implements AutoCloseable {
  private static final int MIN_BUFFER_BYTES = 2 * PageFormat.MAX_PAGE_BYTES;

  /** A buffer of this size is granted as two credits, so that the holder never waits for one. */
  private static final int LARGE_BUFFER_BYTES = 2 << 20;

  private static final int ESTIMATED_RECORD_BYTES = 8;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final BlockStore store;
  private final Supplier<ReplicaClient> clientFactory;
  private final FairExecutor replicaThreads;

  /** Tasks wait for broadcast blocks, so those do not queue behind replication. */
  private final FairExecutor cacheThreads;

  private final BufferPool buffers;
  private final BufferPool directBuffers;

  /**
   * Creates a copier whose buffers are large if they then fit {@code spareBytes}.
   *
   * @param directBuffers for copies that bypass the page cache
   */
  public BlockCopier(
      BlockStore store,
      Supplier<ReplicaClient> clientFactory,
      int threadCount,
      long spareBytes,
      BufferPool directBuffers) {
    this.directBuffers = directBuffers;
    this.store = store;
    this.clientFactory = clientFactory;
    replicaThreads = new FairExecutor("block-copy", threadCount);
    cacheThreads = new FairExecutor("block-cache", threadCount / 2);
    int bufferCount = threadCount + threadCount / 2;
    boolean large = spareBytes >= (long) bufferCount * LARGE_BUFFER_BYTES;
    buffers = new BufferPool(large ? LARGE_BUFFER_BYTES : MIN_BUFFER_BYTES, bufferCount);
  }

  /**
   * Copies a block unless the store has it. The future fails only if the local disk does.
   *
   * @param admittedRecords the records that the ledger must admit first, or 0
   * @param priority {@code TASK} for a broadcast block, which is only cached
   * @param uncached whether the copy should stay out of the page cache
   */
  public CompletableFuture<StoreOutcome> copyBlock(
      JobLease lease,
      long blockId,
      int checksum,
      long admittedRecords,
      List<String> sourceAddresses,
      StreamPriority priority,
      boolean uncached) {
    boolean cacheOnly = priority == StreamPriority.TASK;
    BlockWriter writer = store.getOrCreateWriter(lease, blockId, cacheOnly);
    if (writer == null) {
      return CompletableFuture.completedFuture(new StoreOutcome(true, List.of()));
    }
    if (admittedRecords > 0 && writer.reserveRecords(admittedRecords, admittedRecords) == 0) {
      writer.close();
      return CompletableFuture.completedFuture(StoreOutcome.REFUSED);
    }

    long expectedBytes =
        admittedRecords > 0 ? admittedRecords * ESTIMATED_RECORD_BYTES : MIN_BUFFER_BYTES;
    Executor executor = (cacheOnly ? cacheThreads : replicaThreads).getExecutor(lease.jobId());
    return writer.getOrStartCopy(
        () ->
            CompletableFuture.supplyAsync(
                () -> {
                  try (BufferPool.Buffer direct =
                          uncached ? directBuffers.tryAcquireBuffer() : null;
                      writer) {
                    if (direct != null) {
                      writer.bypassPageCache(direct.segment());
                    }
                    return runCopy(writer, checksum, sourceAddresses, priority, expectedBytes);
                  }
                },
                executor));
  }

  @Override
  public void close() {
    replicaThreads.close();
    cacheThreads.close();
  }

  private StoreOutcome runCopy(
      BlockWriter writer,
      int checksum,
      List<String> sourceAddresses,
      StreamPriority priority,
      long expectedBytes) {
    BlockKey key = writer.getKey();
    ReplicaClient client = clientFactory.get();
    BlockSlice slice =
        new BlockSlice(
            key.blockId(), writer.getNextRecord(), Integer.MAX_VALUE, sourceAddresses, checksum);
    try (BufferPool.Buffer buffer = buffers.acquireBuffer();
        SliceStream stream =
            new SliceStream(
                client, key, slice, priority, expectedBytes, new SliceStream.Listener() {})) {
      stream.grantCredits(createCredits(buffer.segment(), expectedBytes));
      SliceStream.Answer answer;
      do {
        answer = awaitAnswer(stream);
        writer.appendPages(answer.range().firstRecord(), answer.getPages());
        stream.grantCredits(List.of(answer.credit()));
      } while (!stream.isFinished());
      writer.finishBlock(answer.range().kind());
    } catch (WinnowException e) {
      if (e.getCode() != ErrorCode.BLOCK_UNAVAILABLE) {
        throw e;
      }
    }
    return new StoreOutcome(store.findBlock(key) != null, client.getFailures());
  }

  /**
   * Halves of a small buffer would double the messages, and other copies use the link meanwhile.
   */
  private static List<SliceStream.Credit> createCredits(MemorySegment buffer, long expectedBytes) {
    long halfBytes = buffer.byteSize() / 2;
    return buffer.byteSize() < LARGE_BUFFER_BYTES || expectedBytes <= buffer.byteSize()
        ? List.of(createCredit(buffer))
        : List.of(
            createCredit(buffer.asSlice(0, halfBytes)), createCredit(buffer.asSlice(halfBytes)));
  }

  /** The block's records are charged to its writer, so a credit need not limit them. */
  private static SliceStream.Credit createCredit(MemorySegment buffer) {
    return new SliceStream.Credit(buffer, Long.MAX_VALUE, 1);
  }

  private static SliceStream.Answer awaitAnswer(SliceStream stream) {
    long startNanos = NodeRuntime.getCurrent().getTimeNanos();
    while (true) {
      SliceStream.Answer answer = stream.awaitAnswer(startNanos, POLL_INTERVAL);
      if (answer != null) {
        return answer;
      }
    }
  }
}
