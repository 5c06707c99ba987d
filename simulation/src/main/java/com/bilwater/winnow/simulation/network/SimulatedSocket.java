package com.bilwater.winnow.simulation.network;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.StreamSocket;
import com.bilwater.winnow.simulation.scheduler.Event;
import com.bilwater.winnow.simulation.scheduler.EventSource;
import com.bilwater.winnow.simulation.scheduler.ProcessState;
import com.bilwater.winnow.simulation.scheduler.WaitQueue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One end of a connection. Methods named {@code receive...} are arrivals of segments. */
final class SimulatedSocket implements StreamSocket {
  /** The sum of the send and receive buffers: a writer blocks this far ahead of the reader. */
  private static final int WINDOW_BYTES = 256 << 10;

  private static final int MAX_SEGMENT_BYTES = 64 << 10;

  /** One in this many reads returns only a prefix of what has arrived. */
  private static final int SHORT_READ_INTERVAL = 8;

  private final NetworkHost host;
  private final ProcessState owner;
  private final InetSocketAddress peerAddress;
  private final EventSource source;
  private final WaitQueue waitingThreads = new WaitQueue();
  private final Queue<ByteBuffer> input = new ArrayDeque<>(2);
  private @Nullable SegmentQueue output;
  private @Nullable SimulatedSocket peer;
  private @Nullable Event deadline;

  /** Set in non-blocking mode. */
  private @Nullable Runnable changeListener;

  private @Nullable String errorMessage;
  private boolean connected;
  private boolean inputEnded;
  private boolean closed;
  private boolean timedOut;
  private int windowBytes;

  /** Read here, and not yet added to the peer's window. */
  private int consumedBytes;

  SimulatedSocket(NetworkHost host, ProcessState owner, InetSocketAddress peerAddress) {
    this.host = host;
    this.owner = owner;
    this.peerAddress = peerAddress;
    source = host.getNetwork().getScheduler().createSource();
  }

  @Override
  public void connect() throws IOException {
    awaitState(() -> true);
    NetworkHost target = host.resolveHost(peerAddress);
    if (target == null) {
      throw new UnknownHostException("Unknown host " + peerAddress.getHostString());
    }
    openOutput(target).sendSegment(0, () -> acceptOnHost(target));
    awaitState(() -> connected);
  }

  @Override
  public boolean isConnected() {
    return connected;
  }

  @Override
  public int read(ByteBuffer destination) throws IOException {
    awaitState(this::isReadable);
    return isReadable() ? takeInput(destination) : 0;
  }

  @Override
  public int read(ByteBuffer destination, int timeoutMillis) throws IOException {
    Event timer =
        source.scheduleEvent(timeoutMillis * 1_000_000L, owner, waitingThreads::signalThreads);
    try {
      var scheduler = host.getNetwork().getScheduler();
      awaitState(() -> isReadable() || scheduler.getTimeNanos() >= timer.getTimeNanos());
    } finally {
      timer.cancel();
    }
    return isReadable() ? takeInput(destination) : 0;
  }

  @Override
  public int write(ByteBuffer bytes) throws IOException {
    awaitState(() -> windowBytes > 0);
    int byteCount = Math.min(bytes.remaining(), Math.min(windowBytes, MAX_SEGMENT_BYTES));
    if (byteCount > 0) {
      byte[] segment = new byte[byteCount];
      bytes.get(segment);
      windowBytes -= byteCount;
      SimulatedSocket target = requireNonNull(peer);
      requireNonNull(output).sendSegment(byteCount, () -> target.receiveBytes(segment));
    }
    return byteCount;
  }

  @Override
  public void setDeadline(long deadlineNanos) {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
    if (deadlineNanos != NO_DEADLINE) {
      long delayNanos = deadlineNanos - NodeRuntime.getCurrent().getTimeNanos();
      deadline =
          source.scheduleEvent(
              delayNanos,
              owner,
              () -> {
                timedOut = true;
                close();
              });
    }
  }

  @Override
  public boolean isTimedOut() {
    return timedOut;
  }

  @Override
  public String describePeer() {
    return peerAddress.getHostString() + ":" + peerAddress.getPort();
  }

  @Override
  public boolean isOpen() {
    return !closed;
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    setDeadline(NO_DEADLINE);
    signalChange();
    SimulatedSocket target = peer;
    if (target == null || errorMessage != null) {
      discardState();
      return;
    }
    // Linux resets a connection that is closed with unread input.
    Runnable notification = input.isEmpty() ? target::receiveEnd : target::receiveReset;
    input.clear();
    requireNonNull(output)
        .sendSegment(
            0,
            () -> {
              host.removeSocket(this);
              notification.run();
            });
  }

  ProcessState getOwner() {
    return owner;
  }

  void startNonBlockingMode(Runnable changeListener) throws IOException {
    this.changeListener = changeListener;
    if (!connected) {
      connect();
    }
  }

  boolean isReadReady() {
    return !closed && (errorMessage != null || isReadable());
  }

  boolean isWriteReady() {
    return !closed && (errorMessage != null || windowBytes > 0);
  }

  /** Closes the socket without telling the peer, and drops what is still in transit. */
  void discardState() {
    closed = true;
    input.clear();
    host.removeSocket(this);
    if (output != null) {
      output.discardSegments();
    }
  }

  void resetConnection() {
    if (peer != null) {
      receiveReset();
      peer.receiveReset();
    }
  }

  private SegmentQueue openOutput(NetworkHost target) {
    output = new SegmentQueue(host, target, source, () -> failSocket("Connection timed out"));
    return output;
  }

  /** Handles the arrival of this socket's connection request at {@code target}. */
  private void acceptOnHost(NetworkHost target) {
    SimulatedListener listener = target.findListener(peerAddress.getPort());
    if (listener == null) {
      new SegmentQueue(target, host, source, () -> {})
          .sendSegment(0, () -> failSocket("Connection refused"));
      return;
    }
    SimulatedSocket accepted =
        target.createSocket(
            listener.getOwner(), InetSocketAddress.createUnresolved(host.getName(), 0));
    peer = accepted;
    accepted.peer = this;
    accepted.markConnected();
    accepted.openOutput(host).sendSegment(0, this::receiveAcceptance);
    listener.addSocket(accepted);
  }

  private void receiveAcceptance() {
    if (admitSegment()) {
      markConnected();
    }
  }

  private void markConnected() {
    connected = true;
    windowBytes = WINDOW_BYTES;
  }

  private void receiveBytes(byte[] bytes) {
    if (admitSegment()) {
      input.add(ByteBuffer.wrap(bytes));
    }
  }

  private void receiveWindowUpdate(int byteCount) {
    windowBytes += byteCount;
    signalChange();
  }

  private void receiveEnd() {
    inputEnded = true;
    signalChange();
  }

  private void receiveReset() {
    failSocket("Connection reset");
  }

  /** Wakes the waiting threads, or answers with a reset if this end no longer exists. */
  private boolean admitSegment() {
    if (closed || errorMessage != null) {
      requireNonNull(output).sendSegment(0, requireNonNull(peer)::receiveReset);
      return false;
    }
    signalChange();
    return true;
  }

  private void failSocket(String message) {
    errorMessage = message;
    input.clear();
    if (output != null) {
      output.discardSegments();
    }
    if (closed) {
      host.removeSocket(this);
    }
    signalChange();
  }

  private void signalChange() {
    waitingThreads.signalThreads();
    if (changeListener != null) {
      changeListener.run();
    }
  }

  private boolean isReadable() {
    return !input.isEmpty() || inputEnded;
  }

  private void awaitState(BooleanSupplier condition) throws IOException {
    if (changeListener == null
        && !waitingThreads.waitUntil(
            () -> closed || errorMessage != null || condition.getAsBoolean())) {
      close();
      throw new ClosedByInterruptException();
    } else if (closed) {
      throw new ClosedChannelException();
    } else if (errorMessage != null) {
      throw new SocketException(errorMessage);
    }
  }

  private int takeInput(ByteBuffer destination) {
    if (input.isEmpty()) {
      return -1;
    }
    int maxBytes = destination.remaining();
    if (maxBytes > 1 && source.getRandom().nextInt(SHORT_READ_INTERVAL) == 0) {
      maxBytes = 1 + source.getRandom().nextInt(Math.min(maxBytes, input.element().remaining()));
    }
    int byteCount = 0;
    while (byteCount < maxBytes && !input.isEmpty()) {
      ByteBuffer segment = input.element();
      int length = Math.min(maxBytes - byteCount, segment.remaining());
      destination.put(segment.slice(segment.position(), length));
      byteCount += length;
      if (!segment.position(segment.position() + length).hasRemaining()) {
        input.remove();
      }
    }
    consumedBytes += byteCount;
    if (consumedBytes >= MAX_SEGMENT_BYTES) {
      int freedBytes = consumedBytes;
      consumedBytes = 0;
      SimulatedSocket target = requireNonNull(peer);
      requireNonNull(output).sendSegment(0, () -> target.receiveWindowUpdate(freedBytes));
    }
    return byteCount;
  }
}
