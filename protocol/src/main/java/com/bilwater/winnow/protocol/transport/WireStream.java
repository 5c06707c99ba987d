package com.bilwater.winnow.protocol.transport;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stream whose messages are encoded. Its connection's monitor guards its state, and is never held
 * while a handler or an {@code onSent} action runs.
 */
final class WireStream implements MessageStream<byte[]> {
  private static final Logger LOGGER = LoggerFactory.getLogger(WireStream.class);
  private static final int MAX_REASON_LENGTH = 2000;

  /** The position of {@code bytes}, a view of {@code buffer}, is the number that have arrived. */
  private record Grant(MemorySegment buffer, ByteBuffer bytes, long recordCount) {}

  private record Credit(long byteCount, long recordCount) {}

  /** Pages, and the frames that must not overtake them. */
  private record Output(ByteBuffer pages, Runnable onSent, List<ByteBuffer> nextFrames) {}

  private final Connection connection;
  private final int id;
  private final StreamPriority priority;
  private final boolean opener;
  private final Queue<Grant> grants = new ArrayDeque<>(2);
  private final Deque<Credit> credits = new ArrayDeque<>(2);
  private final Deque<Output> outputs = new ArrayDeque<>(2);
  private final long startNanos;
  private volatile @Nullable StreamHandler<byte[]> handler;
  private volatile @Nullable TransportException failure;
  private volatile @Nullable Thread batchingThread;

  /** Not null until {@link #open} has run the handler, which no event may interrupt. */
  private @Nullable List<ByteBuffer> openingFrames;

  private boolean outputEnded;
  private boolean closed;
  private boolean batchPending;

  WireStream(Connection connection, int id, StreamPriority priority, boolean opener) {
    this.connection = connection;
    this.id = id;
    this.priority = priority;
    this.opener = opener;
    startNanos = connection.getTimeNanos();
    openingFrames = opener ? new ArrayList<>() : null;
  }

  static void checkMessageSize(byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "A stream's message of %d bytes exceeds the limit of %d"
              .formatted(message.length, MAX_MESSAGE_BYTES));
    }
  }

  /** Sends the request, together with what {@code handleOpen} sends. */
  @SuppressWarnings("EnumOrdinal")
  void open(StreamKind kind, byte[] request, StreamHandler<byte[]> streamHandler) {
    handler = streamHandler;
    ByteBuffer frame = ByteBuffer.allocate(FrameType.HEADER_BYTES + 2 + request.length);
    FrameType.OPEN.putHeader(frame, id, 2 + request.length);
    frame.put((byte) kind.ordinal()).put((byte) priority.ordinal()).put(request).flip();
    batchFrames(
        () -> {
          try {
            streamHandler.handleOpen(this);
          } catch (RuntimeException e) {
            var _ = resetAfterException(e);
            throw e;
          } finally {
            finishOpening(frame);
          }
        });
  }

  private void finishOpening(ByteBuffer openFrame) {
    boolean failed;
    synchronized (connection) {
      List<ByteBuffer> frames = requireNonNull(openingFrames);
      openingFrames = null;
      failed = failure != null;
      if (!closed) {
        queueFrame(openFrame);
        frames.forEach(this::queueFrame);
      }
    }
    if (failed) {
      connection.getLoop().executeTask(this::reportFailure);
    } else {
      flushOutput();
    }
  }

  /** Sets the handler of an accepted stream to the result of {@code acceptor}. */
  void accept(Supplier<StreamHandler<byte[]>> acceptor) {
    try {
      batchFrames(() -> handler = acceptor.get());
    } catch (RuntimeException e) {
      var _ = resetAfterException(e);
    }
  }

  int getId() {
    return id;
  }

  boolean isOpener() {
    return opener;
  }

  @Override
  public StreamPriority getPriority() {
    return priority;
  }

  @Override
  public Object getConnectionKey() {
    return connection;
  }

  @Override
  public void sendHeader(byte[] header) {
    sendMessage(FrameType.HEADER, header);
  }

  @Override
  public void endStream(byte[] trailer) {
    sendMessage(FrameType.END, trailer);
  }

  private void sendMessage(FrameType type, byte[] message) {
    checkMessageSize(message);
    ByteBuffer frame = type.encodeFrame(id, message);
    synchronized (connection) {
      if (closed || outputEnded) {
        return;
      } else if (outputs.isEmpty()) {
        queueFrame(frame);
      } else {
        outputs.getLast().nextFrames().add(frame);
      }
      outputEnded = type == FrameType.END;
      if (outputEnded && !opener) {
        markClosed();
      }
    }
    flushOutput();
  }

  @Override
  public void grantCredit(MemorySegment buffer, long recordCount) {
    ByteBuffer frame = encodeCounts(FrameType.CREDIT, buffer.byteSize(), recordCount);
    synchronized (connection) {
      if (closed) {
        return;
      }
      grants.add(new Grant(buffer, buffer.asByteBuffer(), recordCount));
      queueFrame(frame);
    }
    flushOutput();
  }

  @Override
  public boolean trySendPages(MemorySegment pages, long recordCount, Runnable onSent) {
    return trySendBytes(pages, recordCount, true, onSent);
  }

  @Override
  public boolean trySendPart(MemorySegment bytes, Runnable onSent) {
    return trySendBytes(bytes, 0, false, onSent);
  }

  private boolean trySendBytes(
      MemorySegment pages, long recordCount, boolean last, Runnable onSent) {
    List<ByteBuffer> nextFrames = new ArrayList<>(3);
    if (last) {
      nextFrames.add(encodeCounts(FrameType.DATA_END, recordCount));
    }
    synchronized (connection) {
      Credit credit = credits.peek();
      if (closed
          || outputEnded
          || credit == null
          || pages.byteSize() > credit.byteCount()
          || recordCount > credit.recordCount()) {
        return false;
      }
      credits.remove();
      if (!last) {
        credits.addFirst(new Credit(credit.byteCount() - pages.byteSize(), credit.recordCount()));
      }
      outputs.add(new Output(pages.asByteBuffer(), onSent, nextFrames));
      connection.getQueue().addStream(this);
    }
    if (last) {
      flushOutput();
    } else {
      // The parts of one credit count as one message.
      connection.flushFrames();
    }
    return true;
  }

  @Override
  public void resetStream(Reason reason) {
    String text = reason.message();
    Reason shortened =
        new Reason(reason.code(), text.substring(0, Math.min(text.length(), MAX_REASON_LENGTH)));
    ByteBuffer frame = FrameType.RESET.encodeFrame(id, RecordCodec.encode(Reason.class, shortened));
    List<Runnable> sentActions = new ArrayList<>();
    synchronized (connection) {
      handler = null;
      if (closed && outputs.isEmpty()) {
        return;
      }
      discardOutput(sentActions);
      queueFrame(frame);
      markClosed();
    }
    sentActions.forEach(Runnable::run);
    connection.suspectSilence(startNanos);
    flushOutput();
  }

  @Override
  public void batchFrames(Runnable action) {
    if (batchingThread != null) {
      action.run();
      return;
    }
    batchingThread = Thread.currentThread();
    try {
      action.run();
    } finally {
      batchingThread = null;
      boolean pending;
      synchronized (connection) {
        pending = batchPending;
        batchPending = false;
      }
      if (pending) {
        connection.flushMessage();
      }
    }
  }

  private void flushOutput() {
    if (Thread.currentThread().equals(batchingThread)) {
      synchronized (connection) {
        batchPending = true;
      }
    } else {
      connection.flushMessage();
    }
  }

  private void queueFrame(ByteBuffer frame) {
    if (openingFrames != null) {
      openingFrames.add(frame);
    } else {
      connection.getQueue().addFrame(frame, null);
    }
  }

  private ByteBuffer encodeCounts(FrameType type, long... counts) {
    int payloadBytes = Long.BYTES * counts.length;
    ByteBuffer frame = ByteBuffer.allocate(FrameType.HEADER_BYTES + payloadBytes);
    type.putHeader(frame, id, payloadBytes);
    for (long count : counts) {
      frame.putLong(count);
    }
    return frame.flip();
  }

  private void markClosed() {
    if (!closed) {
      closed = true;
      grants.clear();
      connection.removeStream(this);
    }
  }

  /** The caller of this and the next three methods holds the connection's monitor. */
  boolean hasOutput() {
    return !outputs.isEmpty();
  }

  /** Writes one {@code DATA} frame that fits {@code destination}, and returns its payload size. */
  int drainPages(ByteBuffer destination, int maxBytes, List<Runnable> sentActions) {
    Output output = outputs.element();
    int room = Math.min(maxBytes, destination.remaining() - FrameType.HEADER_BYTES);
    int byteCount = Math.min(room, output.pages().remaining());
    FrameType.DATA.putHeader(destination, id, byteCount);
    FrameQueue.copyBytes(output.pages(), destination, byteCount);
    if (!output.pages().hasRemaining()) {
      sentActions.add(outputs.remove().onSent());
      output.nextFrames().forEach(this::queueFrame);
    }
    return byteCount;
  }

  void discardOutput(List<Runnable> sentActions) {
    outputs.forEach(output -> sentActions.add(output.onSent()));
    outputs.clear();
    connection.getQueue().removeStream(this);
  }

  /** Closes the stream, and returns whether the caller must have the loop report that. */
  boolean failStream(TransportException connectionFailure) {
    failure = connectionFailure;
    markClosed();
    return openingFrames == null;
  }

  void reportFailure() {
    Reason reason =
        new Reason(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "The connection with %s failed: %s"
                .formatted(connection.describePeer(), requireNonNull(failure).getMessage()));
    runHandler(target -> target.handleReset(reason));
  }

  /** Moves bytes of {@code input} to the oldest granted buffer. The caller holds the monitor. */
  void receiveData(ByteBuffer input, int byteCount) throws TransportException {
    Grant grant = grants.peek();
    if (grant == null || byteCount > grant.bytes().remaining()) {
      throw TransportException.createProtocolError("Stream " + id + " exceeded its credit");
    }
    FrameQueue.copyBytes(input, grant.bytes(), byteCount);
  }

  /** Handles any other frame, on the loop. */
  void receiveFrame(FrameType type, byte[] payload) throws TransportException {
    switch (type) {
      case HEADER -> runHandler(target -> target.handleHeader(payload));
      case CREDIT -> {
        ByteBuffer counts = ByteBuffer.wrap(payload);
        Credit credit = new Credit(counts.getLong(), counts.getLong());
        synchronized (connection) {
          credits.add(credit);
        }
        runHandler(target -> target.handleCredit(credit.byteCount(), credit.recordCount()));
      }
      case DATA_END -> receivePages(ByteBuffer.wrap(payload).getLong());
      case END -> {
        if (opener) {
          closeForPeer();
        }
        runHandler(target -> target.handleEnd(payload));
      }
      case RESET -> {
        Reason reason = RecordCodec.decode(Reason.class, payload);
        closeForPeer();
        runHandler(target -> target.handleReset(reason));
      }
      default -> throw new TransportException(Kind.PROTOCOL_ERROR, type + " is no stream's frame");
    }
  }

  private void receivePages(long recordCount) throws TransportException {
    MemorySegment pages;
    synchronized (connection) {
      if (closed) {
        return;
      }
      Grant grant = grants.poll();
      if (grant == null || recordCount > grant.recordCount()) {
        throw TransportException.createProtocolError(
            "Stream %d exceeded its credit with %d records".formatted(id, recordCount));
      }
      pages = grant.buffer().asSlice(0, grant.bytes().position());
    }
    runHandler(target -> target.handlePages(pages, recordCount));
  }

  private void closeForPeer() {
    List<Runnable> sentActions = new ArrayList<>();
    synchronized (connection) {
      discardOutput(sentActions);
      markClosed();
    }
    sentActions.forEach(Runnable::run);
    connection.advanceRetirement();
  }

  private void runHandler(Consumer<StreamHandler<byte[]>> event) {
    StreamHandler<byte[]> target = handler;
    if (target == null) {
      return;
    }
    try {
      event.accept(target);
    } catch (RuntimeException e) {
      target.handleReset(resetAfterException(e));
    }
  }

  private Reason resetAfterException(RuntimeException exception) {
    Reason reason;
    if (exception instanceof WinnowException refusal) {
      reason = refusal.getReason();
    } else {
      LOGGER.warn("Stream handler failed", exception);
      reason = new Reason(ErrorCode.INTERNAL_ERROR, exception.toString());
    }
    resetStream(reason);
    return reason;
  }
}
