package com.bilwater.winnow.server.storage.replication;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockMessage.OpenRead;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.CorruptBlockException;
import com.bilwater.winnow.server.storage.store.MissingBlockException;
import com.bilwater.winnow.server.storage.store.PageStreams;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Receives the pages of one slice from its holders, into the buffers that its owner grants. After a
 * failure it continues on another replica at the first missing record. Not thread-safe.
 */
public final class SliceStream implements AutoCloseable {
  private static final Reason ABANDONED =
      new Reason(ErrorCode.CANCELLED, "The reader has abandoned the stream");

  /**
   * A stream whose timeout has passed before its reader needs it still gets this long, because it
   * may have waited for the handshakes of the streams before it.
   */
  private static final long MIN_WAIT_NANOS = 100_000_000;

  /**
   * A buffer for as many whole pages as fit it and {@code recordCount}.
   *
   * @param expectedRecords an estimate of the records that it will get
   */
  public record Credit(MemorySegment buffer, long recordCount, long expectedRecords) {
    public boolean canHold(PageRange range) {
      return range.isWithinLimits(buffer.byteSize(), recordCount);
    }
  }

  /**
   * The pages of {@code range}, which fill the start of the credit's buffer.
   *
   * @param firstRecord the first of their records that no earlier answer has
   * @param address their holder
   */
  public record Answer(Credit credit, PageRange range, long firstRecord, String address) {
    public MemorySegment getPages() {
      return credit.buffer().asSlice(0, range.byteCount());
    }
  }

  /** Learns the outcome of each credit, on the owner's thread. */
  public interface Listener {
    /** Gets the next page, for which a credit was too small. */
    default void requirePage(PageRange page) {}

    /** Gets back a credit that holds nothing. */
    default void releaseCredit(Credit credit) {}
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final ReplicaClient client;
  private final BlockKey key;
  private final BlockSlice slice;
  private final StreamPriority priority;
  private final long expectedBytes;
  private final Listener listener;
  private final Deque<Credit> unansweredCredits = new ArrayDeque<>(2);
  private final Deque<Answer> answers = new ArrayDeque<>(2);
  private final ReplicaClient.Failover failover;
  private @Nullable Transfer transfer;
  private @Nullable WinnowException failure;
  private long nextRecord;
  private long endRecord;

  /**
   * Creates a stream, which opens with its first credit.
   *
   * @param slice may extend beyond the end of the block
   * @param expectedBytes an estimate of the most bytes that will be in transit at once
   */
  public SliceStream(
      ReplicaClient client,
      BlockKey key,
      BlockSlice slice,
      StreamPriority priority,
      long expectedBytes,
      Listener listener) {
    this.client = client;
    this.key = key;
    this.slice = slice;
    this.priority = priority;
    this.expectedBytes = expectedBytes;
    this.listener = listener;
    failover = client.startFailover(key, slice.addresses());
    nextRecord = slice.firstRecord();
    endRecord = slice.firstRecord() + slice.recordCount();
  }

  /** Returns the number of records that have not arrived, and that no credit expects. */
  public long getUncreditedRecords() {
    long recordCount = endRecord - nextRecord;
    for (Credit credit : unansweredCredits) {
      recordCount -= Math.min(recordCount, credit.expectedRecords());
    }
    return Math.max(0, recordCount);
  }

  /** Returns the number of credits that have been neither returned nor taken. */
  public int getCreditCount() {
    return unansweredCredits.size() + answers.size();
  }

  /** Returns whether {@link #awaitAnswer} would wait for a holder. */
  public boolean isAwaitingHolder() {
    return answers.isEmpty() && failure == null;
  }

  /** Returns whether {@link #awaitAnswer} has returned the last pages. */
  public boolean isFinished() {
    return nextRecord >= endRecord && answers.isEmpty();
  }

  /** Sends {@code credits} to the holder in one write. */
  public void grantCredits(List<Credit> credits) {
    if (nextRecord >= endRecord) {
      credits.forEach(listener::releaseCredit);
      return;
    }
    unansweredCredits.addAll(credits);
    if (transfer == null) {
      openTransfer();
    } else {
      transfer.grantCredits(credits);
    }
  }

  /** Applies what has arrived, and changes the replica after a reset. It never waits. */
  public void pollEvents() {
    while (transfer != null) {
      // Read first, so that no range that precedes the reset is missed.
      Reason reset = transfer.reset;
      PageRange range = transfer.ranges.poll();
      if (range != null) {
        acceptRange(transfer, range);
      } else if (reset != null) {
        handleReset(transfer, reset);
      } else {
        return;
      }
    }
  }

  /**
   * Returns the next verified pages, or null if they have not arrived within {@code maxWait}.
   *
   * @param waitStartNanos when the caller first asked for these pages
   * @throws WinnowException with {@code BLOCK_UNAVAILABLE} if no replica serves them
   */
  public @Nullable Answer awaitAnswer(long waitStartNanos, Duration maxWait) {
    pollEvents();
    if (answers.isEmpty() && transfer != null && !unansweredCredits.isEmpty()) {
      if (failover.hasHealthierHolder(transfer.address)) {
        // Otherwise each stream of a merge would wait for its own timeout, one after another.
        abandonTransfer();
        openTransfer();
        return null;
      }
      transfer.awaitEvent(maxWait);
      pollEvents();
      if (answers.isEmpty() && transfer != null && transfer.isOverdue(waitStartNanos)) {
        failOver(
            new TransportException(
                TransportException.Kind.TIMEOUT,
                "no reply within " + failover.getTimeout().toMillis() + " ms"));
      }
    }
    Answer answer = answers.peek();
    if (answer == null && failure != null) {
      throw failure;
    }
    return answer != null && verifyAnswer(answer) ? answers.remove() : null;
  }

  /** Returns all credits. Afterwards no thread writes to their buffers. */
  @Override
  public void close() {
    abandonTransfer();
    answers.forEach(answer -> listener.releaseCredit(answer.credit()));
    answers.clear();
    releaseUnansweredCredits();
  }

  private void acceptRange(Transfer source, PageRange range) {
    Credit credit = unansweredCredits.remove();
    source.answered = true;
    endRecord = Math.min(endRecord, range.blockRecordCount());
    client.recordSuccess(key, source.address);
    if (!credit.canHold(range)) {
      listener.releaseCredit(credit);
      listener.requirePage(range);
      return;
    }
    answers.add(new Answer(credit, range, nextRecord, source.address));
    nextRecord = range.getEndRecord();
    if (nextRecord >= endRecord) {
      // The holder ends the stream, and sends nothing for the other credits.
      transfer = null;
      releaseUnansweredCredits();
    }
  }

  private boolean verifyAnswer(Answer answer) {
    try {
      PageStreams.verifyPages(key, answer.range().firstRecord(), answer.getPages());
      return true;
    } catch (CorruptBlockException e) {
      abandonTransfer();
      answers.reversed().forEach(discarded -> unansweredCredits.addFirst(discarded.credit()));
      answers.clear();
      nextRecord = answer.firstRecord();
      failure = null;
      failover.recordFailure(answer.address(), client.reportCorruption(key, answer.address(), e));
      openTransfer();
      return false;
    }
  }

  private void handleReset(Transfer source, Reason reason) {
    String message = "Worker " + source.address + ": " + reason.message();
    switch (reason.code()) {
      case BLOCK_UNAVAILABLE -> failOver(new MissingBlockException(key));
      case CLUSTER_UNAVAILABLE, INTERNAL_ERROR ->
          failOver(new TransportException(TransportException.Kind.CONNECTION_RESET, message));
      default -> {
        transfer = null;
        failure = new WinnowException(reason.code(), message);
      }
    }
  }

  private void failOver(IOException cause) {
    Transfer failed = requireNonNull(transfer);
    abandonTransfer();
    if (failed.answered) {
      failover.restartPasses();
    }
    failover.recordFailure(failed.address, cause);
    openTransfer();
  }

  private void openTransfer() {
    if (failure != null || unansweredCredits.isEmpty()) {
      return;
    }
    String address;
    try {
      address = failover.chooseAddress();
    } catch (WinnowException e) {
      failure = e;
      return;
    }
    transfer = new Transfer(address);
    var _ =
        client
            .getRpcClient()
            .openStream(
                address,
                new OpenRead(
                    key.jobId(),
                    key.blockId(),
                    nextRecord,
                    endRecord - nextRecord,
                    slice.checksum()),
                priority,
                expectedBytes,
                transfer);
  }

  private void abandonTransfer() {
    if (transfer != null) {
      requireNonNull(transfer.stream).resetStream(ABANDONED);
      transfer = null;
    }
  }

  private void releaseUnansweredCredits() {
    unansweredCredits.forEach(listener::releaseCredit);
    unansweredCredits.clear();
  }

  /** One stream from one holder. Its handler methods run on an event loop. */
  private final class Transfer implements StreamHandler<Message> {
    final String address;
    final Queue<PageRange> ranges = new ConcurrentLinkedQueue<>();
    final Semaphore events = new Semaphore(0);
    volatile @Nullable Reason reset;
    volatile @Nullable PageRange lastHeader;
    volatile long progressNanos = runtime.getTimeNanos();
    @Nullable MessageStream<Message> stream;
    boolean answered;

    Transfer(String address) {
      this.address = address;
    }

    void grantCredits(Collection<Credit> credits) {
      MessageStream<Message> opened = requireNonNull(stream);
      opened.batchFrames(
          () ->
              credits.forEach(credit -> opened.grantCredit(credit.buffer(), credit.recordCount())));
    }

    void awaitEvent(Duration maxWait) {
      events.drainPermits();
      if (ranges.isEmpty() && reset == null) {
        var _ = Waits.tryAcquire(events, maxWait);
      }
    }

    boolean isOverdue(long waitStartNanos) {
      long nowNanos = runtime.getTimeNanos();
      long timeoutNanos = failover.getTimeout().toNanos();
      // Once the holder has answered, the pages may be queued behind those of other streams.
      long minWaitNanos =
          lastHeader != null ? timeoutNanos : client.hasPenalty(address) ? 0 : MIN_WAIT_NANOS;
      return nowNanos - progressNanos > timeoutNanos && nowNanos - waitStartNanos >= minWaitNanos;
    }

    @Override
    public void handleOpen(MessageStream<Message> opened) {
      stream = opened;
      grantCredits(unansweredCredits);
    }

    @Override
    public void handleHeader(Message header) {
      lastHeader = (PageRange) header;
      progressNanos = runtime.getTimeNanos();
    }

    @Override
    public void handlePages(MemorySegment pages, long recordCount) {
      progressNanos = runtime.getTimeNanos();
      ranges.add(requireNonNull(lastHeader));
      events.release();
    }

    @Override
    public void handleEnd(Message trailer) {}

    @Override
    public void handleReset(Reason reason) {
      reset = reason;
      events.release();
    }
  }
}
