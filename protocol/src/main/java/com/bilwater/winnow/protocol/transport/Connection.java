package com.bilwater.winnow.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.security.NodeKey;
import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.StreamSelector;
import com.bilwater.winnow.runtime.StreamSocket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One socket that carries the messages, calls and streams of both ends. It queues frames from its
 * creation on, and its monitor guards all of its state.
 *
 * <p>A connection that is idle, duplicated, silent or has an old key is <em>retired</em>: it starts
 * nothing new, sends {@code GOAWAY} once its own calls and streams have ended, and closes when the
 * peer has done the same.
 */
final class Connection {
  /**
   * A peer that answers nothing for this long gets a new connection, because TCP's retransmission
   * backoff would outlast a partition by up to two minutes.
   */
  private static final long SILENCE_NANOS = 2_000_000_000L;

  private static final long IDLE_TIMEOUT_NANOS = 600_000_000_000L;
  private static final long NEVER = Long.MAX_VALUE;

  /** One-way messages below this sum are not charged, so a dead peer's cannot displace them. */
  private static final int FREE_MESSAGE_BYTES = 4 << 10;

  private static final int MAX_QUEUED_MESSAGE_BYTES = 1 << 20;

  /** Receives the outcome of a call, on the loop. */
  interface ReplyListener {
    void handleReply(byte[] reply);

    void handleFailure(TransportException failure);
  }

  /** A call that awaits its reply. */
  record Call(int id, long startNanos, @Nullable ByteBuffer frame, ReplyListener listener) {}

  private final ConnectionTable table;
  private final TransportResources resources;
  private final EventLoop loop;
  private final boolean bulk;
  private final boolean outbound;
  private final FrameQueue queue = new FrameQueue();
  private final Map<Integer, Call> callsById = new HashMap<>(2);
  private final Map<Integer, WireStream> streamsById = new HashMap<>(2);
  private final AtomicLong queuedMessageBytes = new AtomicLong();
  private volatile @Nullable String address;
  private volatile @Nullable StreamSocket socket;
  private volatile Handshake.@Nullable Session session;
  private volatile @Nullable FrameWriter writer;
  private volatile @Nullable FrameReader reader;
  private volatile boolean retired;
  private volatile boolean closed;
  private volatile long lastInputNanos;
  private volatile long lastUseNanos;

  /** When the first request, and the first ping, since the last input were sent. */
  private volatile long unansweredRequestNanos = NEVER;

  private volatile long unansweredPingNanos = NEVER;

  /** The opener's ids are odd and the acceptor's even. */
  private int lastId;

  private int ownStreamCount;
  private int runningRequestCount;
  private boolean goAwaySent;
  private boolean goAwayReceived;

  // Only the loop uses these.
  private StreamSelector.@Nullable Registration registration;
  private boolean readInterest = true;
  private boolean writeInterest;

  /** Creates an outbound connection to {@code address}, or an accepted one if that is null. */
  Connection(
      ConnectionTable table, TransportResources resources, boolean bulk, @Nullable String address) {
    this.table = table;
    this.resources = resources;
    this.bulk = bulk;
    this.address = address;
    outbound = address != null;
    lastId = outbound ? -1 : 0;
    loop = resources.chooseLoop(bulk);
    lastInputNanos = getTimeNanos();
    lastUseNanos = lastInputNanos;
  }

  /** Makes the connection own {@code newSocket}, so that closing it ends a blocked handshake. */
  void attachSocket(StreamSocket newSocket) {
    socket = newSocket;
    if (closed) {
      newSocket.close();
    }
  }

  /** Hands the socket to the loop, which then writes the queued frames. */
  void startSession(Handshake.Session newSession) {
    NodeCounter.TRANSPORT_HANDSHAKES.addCount(1);
    session = newSession;
    loop.executeTask(() -> registerSocket(requireNonNull(socket), newSession.ciphers()));
  }

  private void registerSocket(StreamSocket connected, TlsHandshake.@Nullable Ciphers ciphers) {
    if (closed) {
      return;
    }
    try {
      registration = loop.getSelector().registerSocket(connected, this::handleReadiness);
    } catch (IOException | RuntimeException e) {
      failConnection(TransportException.wrapFailure(Kind.CONNECTION_RESET, e));
      return;
    }
    recordInput();
    reader = new FrameReader(this, connected, ciphers == null ? null : ciphers.decryptor());
    writer =
        new FrameWriter(this, resources, connected, ciphers == null ? null : ciphers.encryptor());
    flushFrames();
  }

  private void handleReadiness(boolean readable, boolean writable) {
    if (writable) {
      requireNonNull(writer).resumeWriting();
    }
    FrameReader input = requireNonNull(reader);
    if (!readable || closed) {
      return;
    } else if (!input.hasPartialInput() && loop.tryPauseReader(() -> setReadInterest(true))) {
      setReadInterest(false);
      return;
    }
    try {
      input.readFrames();
    } catch (IOException e) {
      failConnection(TransportException.wrapFailure(Kind.CONNECTION_RESET, e));
    } catch (RuntimeException e) {
      failConnection(new TransportException(Kind.PROTOCOL_ERROR, e.toString(), e));
    }
  }

  private void setReadInterest(boolean enabled) {
    readInterest = enabled;
    requireNonNull(registration).setInterest(readInterest, writeInterest);
  }

  void setWriteInterest(boolean enabled) {
    writeInterest = enabled;
    requireNonNull(registration).setInterest(readInterest, writeInterest);
  }

  /** Returns whether new requests should use this connection, and retires it otherwise. */
  boolean checkUsable() {
    Handshake.Session established = session;
    StreamSocket current = socket;
    long silentSinceNanos =
        established != null
            ? unansweredPingNanos
            : current != null && !current.isConnected() ? lastInputNanos : NEVER;
    if (getTimeNanos() - SILENCE_NANOS > silentSinceNanos
        || (established != null && !established.knownKeys().equals(table.listKeys()))) {
      retireConnection();
    }
    return !retired;
  }

  /** Queues a one-way message, or drops it if too many wait. Returns false if retired. */
  boolean trySendMessage(byte[] message) {
    long byteCount = message.length;
    long earlierBytes = queuedMessageBytes.getAndAdd(byteCount);
    long chargedBytes = earlierBytes + byteCount <= FREE_MESSAGE_BYTES ? 0 : byteCount;
    HeapAccount.Reservation reservation =
        earlierBytes > MAX_QUEUED_MESSAGE_BYTES
            ? null
            : resources.heap.tryReserve(HeapUse.QUEUED_MESSAGES, chargedBytes);
    if (reservation == null) {
      queuedMessageBytes.addAndGet(-byteCount);
      NodeCounter.TRANSPORT_DROPPED_MESSAGES.addCount(1);
      return true;
    }
    Runnable release =
        () -> {
          queuedMessageBytes.addAndGet(-byteCount);
          reservation.close();
        };
    ByteBuffer frame = encodeSmallFrame(FrameType.MESSAGE, 0, message);
    WireStream stream;
    synchronized (this) {
      if (!tryStartRequest()) {
        release.run();
        return false;
      }
      stream = queueFrame(frame, release);
    }
    sendQueuedFrame(stream, FrameType.MESSAGE, 0, message, release);
    return true;
  }

  /** Sends a call, or returns null if the connection is retired. */
  @Nullable Call tryStartCall(byte[] request, ReplyListener listener) {
    Call call;
    WireStream stream;
    synchronized (this) {
      if (!tryStartRequest()) {
        return null;
      }
      int id = createId();
      call = new Call(id, lastUseNanos, encodeSmallFrame(FrameType.CALL, id, request), listener);
      callsById.put(id, call);
      stream = queueFrame(call.frame(), null);
    }
    sendQueuedFrame(stream, FrameType.CALL, call.id(), request, null);
    return call;
  }

  /** Forgets a call that has timed out or was cancelled. */
  void abandonCall(Call call) {
    synchronized (this) {
      if (callsById.remove(call.id()) == null) {
        return;
      } else if (call.frame() != null) {
        queue.withdrawFrame(call.frame());
      }
    }
    suspectSilence(call.startNanos());
    advanceRetirement();
  }

  /** Returns a stream that the caller must open, or null if the connection is retired. */
  synchronized @Nullable WireStream tryCreateStream(StreamPriority priority) {
    return tryStartRequest() ? createStream(priority) : null;
  }

  /** Answers the peer's call {@code id} with a {@code REPLY} or an {@code ERROR}. */
  void sendReply(FrameType type, int id, byte[] payload) {
    ByteBuffer frame = encodeSmallFrame(type, id, payload);
    WireStream stream;
    synchronized (this) {
      runningRequestCount--;
      if (closed) {
        return;
      }
      stream = queueFrame(frame, null);
    }
    sendQueuedFrame(stream, type, id, payload, null);
  }

  /** Ends a call of the peer without an answer. */
  synchronized void dropRequest() {
    runningRequestCount--;
  }

  private void sendControlFrame(FrameType type, byte[] payload) {
    synchronized (this) {
      queue.addFrame(type.encodeFrame(0, payload), null);
    }
    flushMessage();
  }

  private static @Nullable ByteBuffer encodeSmallFrame(FrameType type, int id, byte[] payload) {
    return payload.length > MessageStream.MAX_MESSAGE_BYTES ? null : type.encodeFrame(id, payload);
  }

  /** Queues {@code frame} or, if that is null, returns the stream for a large one. */
  private @Nullable WireStream queueFrame(@Nullable ByteBuffer frame, @Nullable Runnable onSent) {
    if (frame == null) {
      return createStream(StreamPriority.TASK);
    }
    queue.addFrame(frame, onSent);
    return null;
  }

  private void sendQueuedFrame(
      @Nullable WireStream stream,
      FrameType type,
      int id,
      byte[] payload,
      @Nullable Runnable onSent) {
    if (stream == null) {
      flushMessage();
    } else {
      LargeFrames.sendFrame(stream, type, id, payload, onSent);
    }
  }

  private boolean tryStartRequest() {
    if (retired) {
      return false;
    }
    long nowNanos = getTimeNanos();
    lastUseNanos = nowNanos;
    if (unansweredRequestNanos == NEVER) {
      unansweredRequestNanos = nowNanos;
    } else if (nowNanos - unansweredRequestNanos > SILENCE_NANOS) {
      var _ = queuePing();
    }
    return true;
  }

  private WireStream createStream(StreamPriority priority) {
    WireStream stream = new WireStream(this, createId(), priority, true);
    streamsById.put(stream.getId(), stream);
    ownStreamCount++;
    return stream;
  }

  private int createId() {
    lastId += 2;
    return lastId;
  }

  /** The caller holds the monitor. */
  void removeStream(WireStream stream) {
    streamsById.remove(stream.getId());
    ownStreamCount -= stream.isOpener() ? 1 : 0;
  }

  private synchronized boolean queuePing() {
    if (unansweredPingNanos != NEVER || writer == null || closed) {
      return false;
    }
    unansweredPingNanos = getTimeNanos();
    queue.addFrame(FrameType.PING.encodeFrame(0, FrameType.NO_PAYLOAD), null);
    NodeCounter.TRANSPORT_SENT_MESSAGES.addCount(1);
    return true;
  }

  /** Tests the connection if nothing has arrived since a request that has been given up. */
  void suspectSilence(long requestNanos) {
    long nowNanos = getTimeNanos();
    if (writer == null || lastInputNanos > Math.max(requestNanos, nowNanos - SILENCE_NANOS)) {
      return;
    } else if (queuePing()) {
      flushFrames();
    }
    if (nowNanos - requestNanos >= SILENCE_NANOS && unansweredRequestNanos != NEVER) {
      retireConnection();
    }
  }

  /** Counts what has just been queued as one message, and has it written. */
  void flushMessage() {
    NodeCounter.TRANSPORT_SENT_MESSAGES.addCount(1);
    flushFrames();
  }

  void flushFrames() {
    FrameWriter output = writer;
    if (output != null && !closed) {
      output.flushFrames();
    }
  }

  void recordInput() {
    lastInputNanos = getTimeNanos();
    unansweredRequestNanos = NEVER;
    unansweredPingNanos = NEVER;
  }

  synchronized void receiveData(int streamId, ByteBuffer input, int byteCount)
      throws TransportException {
    WireStream stream = streamsById.get(streamId);
    if (stream != null) {
      stream.receiveData(input, byteCount);
    } else {
      input.position(input.position() + byteCount);
    }
  }

  /** Handles a frame other than {@code DATA}, on the loop. */
  void receiveFrame(FrameType type, int id, byte[] payload) throws TransportException {
    if (closed) {
      return;
    }
    switch (type) {
      case HELLO -> {
        address = new String(payload, UTF_8);
        table.shareConnection(this);
      }
      case PING -> sendControlFrame(FrameType.PONG, FrameType.NO_PAYLOAD);
      case PONG -> {}
      case GOAWAY -> {
        synchronized (this) {
          goAwayReceived = true;
        }
        retireConnection();
      }
      case MESSAGE -> admitRequest(payload).handleMessage(payload);
      case CALL -> {
        RequestProcessor<?> processor = admitRequest(payload);
        synchronized (this) {
          runningRequestCount++;
        }
        processor.handleCall(this, id, payload);
      }
      case REPLY, ERROR -> receiveReply(type, id, payload);
      case OPEN -> acceptStream(id, payload);
      default -> {
        WireStream stream;
        synchronized (this) {
          stream = streamsById.get(id);
        }
        if (stream != null) {
          stream.receiveFrame(type, payload);
        }
      }
    }
  }

  private RequestProcessor<?> admitRequest(byte[] request) throws TransportException {
    lastUseNanos = lastInputNanos;
    Handshake.Session established = requireNonNull(session);
    List<NodeKey> keys = table.listKeys();
    if (!keys.equals(established.knownKeys())) {
      if (!keys.contains(established.key())) {
        throw new TransportException(
            Kind.CONNECTION_RESET, "The connection's node key is no longer accepted");
      }
      retireConnection();
    }
    return table.getProcessor(request.length);
  }

  private void receiveReply(FrameType type, int id, byte[] payload) {
    Call call;
    synchronized (this) {
      call = callsById.remove(id);
    }
    if (call == null) {
      return;
    } else if (type == FrameType.REPLY) {
      call.listener().handleReply(payload);
    } else {
      call.listener()
          .handleFailure(new TransportException(Kind.REMOTE_ERROR, new String(payload, UTF_8)));
    }
    advanceRetirement();
  }

  private void acceptStream(int id, byte[] payload) throws TransportException {
    StreamKind kind = StreamKind.values()[payload[0]];
    WireStream stream = new WireStream(this, id, StreamPriority.values()[payload[1]], false);
    byte[] request = Arrays.copyOfRange(payload, 2, payload.length);
    synchronized (this) {
      if (closed) {
        return;
      }
      streamsById.put(id, stream);
    }
    if (kind == StreamKind.LARGE_FRAME) {
      table.getLargeFrames().acceptStream(this, stream, request);
    } else {
      admitRequest(request).handleStream(stream, request);
    }
  }

  void retireConnection() {
    synchronized (this) {
      retired = true;
    }
    advanceRetirement();
  }

  /** Takes the next step towards closing, if the connection is retired and that step is due. */
  void advanceRetirement() {
    if (!retired || closed) {
      return;
    }
    FrameWriter output = writer;
    StreamSocket current = socket;
    boolean announcing = false;
    boolean finished = false;
    synchronized (this) {
      if (!callsById.isEmpty() || ownStreamCount > 0) {
        return;
      } else if (!goAwaySent) {
        goAwaySent = true;
        announcing = true;
      } else {
        finished = goAwayReceived && queue.isEmpty() && output != null && output.isIdle();
      }
    }
    boolean unreachable =
        current != null
            && !current.isConnected()
            && getTimeNanos() - lastInputNanos > SILENCE_NANOS;
    if (finished || unreachable) {
      failConnection(new TransportException(Kind.CONNECTION_RESET, "the connection was retired"));
    } else if (announcing) {
      sendControlFrame(FrameType.GOAWAY, FrameType.NO_PAYLOAD);
    }
  }

  /** Frees what a peer holds that has stopped or vanished. It runs a few times per timeout. */
  void checkProgress(Duration stallTimeout) {
    long nowNanos = getTimeNanos();
    long staleNanos = nowNanos - stallTimeout.toNanos();
    FrameWriter output = writer;
    FrameReader input = reader;
    boolean stalled;
    boolean occupied;
    if (output == null && lastInputNanos < staleNanos) {
      // A peer that vanishes during the handshake is never pinged, and calls may always overlap.
      retireConnection();
    }
    synchronized (this) {
      // A caller's own timeout decides how long it waits.
      stalled =
          callsById.isEmpty()
              && (output == null ? lastInputNanos : unansweredPingNanos) < staleNanos;
      occupied = retired || !streamsById.isEmpty() || (output != null && !output.isIdle());
    }
    if (stalled) {
      failConnection(TransportException.createTimeout(stallTimeout));
    } else if (occupied || (input != null && input.hasPartialInput())) {
      if (lastInputNanos < nowNanos - stallTimeout.toNanos() / 2 && queuePing()) {
        flushFrames();
      }
    } else if (nowNanos - lastUseNanos > IDLE_TIMEOUT_NANOS && isIdle()) {
      retireConnection();
    }
  }

  /** Closes the socket, and has the loop fail the calls and streams. Any thread may call it. */
  void failConnection(TransportException failure) {
    List<Runnable> notifications = new ArrayList<>();
    boolean expected;
    synchronized (this) {
      if (closed) {
        return;
      }
      expected = retired || failure.getKind() == Kind.CANCELLED;
      retired = true;
      closed = true;
      queue.discardOutput(notifications);
      for (WireStream stream : List.copyOf(streamsById.values())) {
        if (stream.failStream(failure)) {
          notifications.add(stream::reportFailure);
        }
      }
      for (Call call : callsById.values()) {
        notifications.add(() -> call.listener().handleFailure(failure));
      }
      callsById.clear();
      FrameWriter output = writer;
      if (output != null) {
        output.discardOutput();
      }
    }
    StreamSocket current = socket;
    if (current != null) {
      current.close();
    }
    table.removeConnection(this, failure, expected);
    notifications.forEach(loop::executeTask);
    // This also wakes the selector, which keeps the descriptor open until then.
    loop.executeTask(
        () -> {
          FrameReader input = reader;
          if (input != null) {
            input.discardInput();
          }
        });
  }

  synchronized boolean isIdle() {
    return callsById.isEmpty() && streamsById.isEmpty() && runningRequestCount == 0;
  }

  boolean isEstablished() {
    return session != null;
  }

  boolean isRetired() {
    return retired;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isBulk() {
    return bulk;
  }

  boolean isOutbound() {
    return outbound;
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  /** Returns the address at which the peer serves, if that is known. */
  @Nullable String getAddress() {
    return address;
  }

  String describePeer() {
    String known = address;
    return known != null ? known : requireNonNull(socket).describePeer();
  }

  FrameQueue getQueue() {
    return queue;
  }

  EventLoop getLoop() {
    return loop;
  }

  long getTimeNanos() {
    return resources.runtime.getTimeNanos();
  }
}
