package com.bilwater.winnow.server.storage.replication;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockSink;
import com.bilwater.winnow.server.storage.store.MissingBlockException;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Sends a block's pages to the worker that stores it. Each method returns once that worker has
 * confirmed the pages, so a new stream can continue after a broken one. Not thread-safe.
 */
public final class WriteStream implements BlockSink {
  private static final Reason ABANDONED =
      new Reason(ErrorCode.CANCELLED, "The writer has abandoned the block");
  private static final Reason TIMED_OUT =
      new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "The writer has received no reply in time");
  private static final int ESTIMATED_RECORD_BYTES = 8;

  private final ReplicaClient client;
  private final BlockMessage.OpenWrite request;
  private final BlockKey key;
  private final String address;
  private final ReplicaClient.Failover failover;
  private Transfer transfer;
  private long confirmedRecords;
  private long reservedRecords;

  /** Sends {@code request} without waiting. */
  public WriteStream(ReplicaClient client, BlockMessage.OpenWrite request, String address) {
    this.client = client;
    this.request = request;
    this.address = address;
    key = new BlockKey(request.lease().jobId(), request.blockId());
    failover = client.startFailover(key, List.of(address));
    transfer = new Transfer(failover.chooseAddress());
  }

  /** Returns the size by which the stream of a block selects its connection. */
  public static long estimateBytes(long maxRecords) {
    return Math.min(maxRecords, WriteGrant.BLOCK_BYTES) * ESTIMATED_RECORD_BYTES;
  }

  /** Returns whether the worker admits the block. */
  public boolean awaitAdmission() {
    while (!awaitReply()) {
      if (isRefused()) {
        return false;
      }
      reopenTransfer();
    }
    reservedRecords = transfer.reservedRecords;
    if (transfer.storedBlock != null) {
      throw new WinnowException(
          ErrorCode.INTERNAL_ERROR, "Worker %s already has %s".formatted(address, key));
    }
    return true;
  }

  @Override
  public BlockKey getKey() {
    return key;
  }

  @Override
  public long reserveRecords(long minRecords, long maxRecords) {
    return reservedRecords;
  }

  @Override
  public void appendPages(long firstRecord, MemorySegment pages) {
    sendPages(pages, null);
  }

  @Override
  public BlockInfo finishBlock(long firstRecord, MemorySegment pages, BlockKind kind) {
    sendPages(pages, kind);
    return requireNonNull(transfer.storedBlock);
  }

  @Override
  public void close() {
    transfer.stream.resetStream(ABANDONED);
  }

  private void sendPages(MemorySegment pages, @Nullable BlockKind finalKind) {
    long start = 0;
    do {
      long end = start;
      long recordCount = 0;
      while (end < pages.byteSize()
          && end + PageFormat.getByteCount(pages, end) - start <= WriteStreamHandler.CREDIT_BYTES) {
        recordCount += PageFormat.getRowCount(pages, end);
        end += PageFormat.getByteCount(pages, end);
      }
      sendPart(
          pages.asSlice(start, end - start),
          recordCount,
          end == pages.byteSize() ? finalKind : null);
      start = end;
    } while (start < pages.byteSize());
  }

  private void sendPart(MemorySegment pages, long recordCount, @Nullable BlockKind finalKind) {
    // The worker takes back the credit of an idle stream, which is no failure.
    failover.restartPasses();
    var _ = failover.chooseAddress();
    boolean ready = true;
    if (transfer.reset != null) {
      transfer = new Transfer(address);
      ready = awaitReply();
    }
    while (!ready || !trySendPart(pages, recordCount, finalKind)) {
      reopenTransfer();
      ready = awaitReply();
    }
    confirmedRecords += recordCount;
    client.recordSuccess(key, address);
  }

  private boolean trySendPart(
      MemorySegment pages, long recordCount, @Nullable BlockKind finalKind) {
    if (transfer.storedBlock != null) {
      // Only the trailer of an earlier stream was lost.
      return true;
    }
    MessageStream<Message> stream = transfer.stream;
    stream.batchFrames(
        () -> {
          if (finalKind != null) {
            stream.sendHeader(new BlockMessage.EndWrite(request.lease(), key.blockId(), finalKind));
          }
          // A closed stream sends nothing, and its reset ends the wait.
          var _ = stream.trySendPages(pages, recordCount, () -> {});
        });
    return awaitReply();
  }

  /** Returns whether the next credit or the trailer has arrived in time. */
  private boolean awaitReply() {
    return Waits.tryAcquire(transfer.events, failover.getTimeout())
        && (transfer.reset == null || transfer.storedBlock != null);
  }

  private boolean isRefused() {
    Reason reset = transfer.reset;
    return reset != null && reset.code() == ErrorCode.INPUT_FRACTION_EXCEEDED;
  }

  /** Throws if the failure of the present stream is final, or was that of the last try. */
  private void reopenTransfer() {
    Reason reset = transfer.reset;
    transfer.stream.resetStream(TIMED_OUT);
    String message = "Worker " + address + ": " + (reset == null ? TIMED_OUT : reset).message();
    if (reset == null) {
      failover.recordFailure(
          address, new TransportException(TransportException.Kind.TIMEOUT, message));
    } else {
      switch (reset.code()) {
        case CLUSTER_UNAVAILABLE ->
            failover.recordFailure(
                address, new TransportException(TransportException.Kind.CONNECTION_RESET, message));
        // A worker that refuses a block which it has admitted has lost it.
        case BLOCK_UNAVAILABLE, INPUT_FRACTION_EXCEEDED ->
            failover.recordFailure(address, new MissingBlockException(key));
        case INSUFFICIENT_DISK -> {
          // Tells the driver which of the attempt's targets has the full disk.
          client.recordFailure(key, address, new IOException(message));
          throw new WinnowException(reset.code(), message);
        }
        default -> throw new WinnowException(reset.code(), message);
      }
    }
    transfer = new Transfer(failover.chooseAddress());
  }

  /** One stream, which starts at the first unconfirmed record. */
  private final class Transfer implements StreamHandler<Message> {
    /** Has a permit for each credit, and for the end of the stream. */
    final Semaphore events = new Semaphore(0);

    final MessageStream<Message> stream;
    volatile long reservedRecords;
    volatile @Nullable BlockInfo storedBlock;
    volatile @Nullable Reason reset;

    Transfer(String targetAddress) {
      stream =
          client
              .getRpcClient()
              .openStream(
                  targetAddress,
                  request.withFirstRecord(confirmedRecords),
                  StreamPriority.TASK,
                  estimateBytes(request.maxRecords()),
                  this);
    }

    @Override
    public void handleHeader(Message header) {
      reservedRecords = ((BlockMessage.WriteAccepted) header).reservedRecords();
    }

    @Override
    public void handleCredit(long byteCount, long recordCount) {
      events.release();
    }

    @Override
    public void handleEnd(Message trailer) {
      storedBlock = ((BlockMessage.BlockStored) trailer).block();
      events.release();
    }

    @Override
    public void handleReset(Reason reason) {
      reset = reason;
      events.release();
    }
  }
}
