package com.bilwater.winnow.runtime;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** A socket of the operating system. */
final class TcpSocket implements StreamSocket {
  private final SocketChannel channel;
  private final InetSocketAddress peerAddress;
  private volatile long deadlineNanos = NO_DEADLINE;
  private volatile boolean timedOut;
  private volatile boolean connected;
  private @Nullable IOException connectFailure;

  private TcpSocket(SocketChannel channel, InetSocketAddress peerAddress) {
    this.channel = channel;
    this.peerAddress = peerAddress;
    connected = channel.isConnected();
  }

  /** Takes ownership of {@code channel}, also if it fails. */
  static TcpSocket wrapChannel(SocketChannel channel, InetSocketAddress peerAddress)
      throws IOException {
    try {
      return new TcpSocket(channel.setOption(StandardSocketOptions.TCP_NODELAY, true), peerAddress);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public void connect() throws IOException {
    if (peerAddress.isUnresolved()) {
      throw new UnknownHostException("Unknown host " + peerAddress.getHostString());
    }
    connected = channel.connect(peerAddress);
  }

  @Override
  public boolean isConnected() {
    return connected;
  }

  SocketChannel startNonBlockingMode() throws IOException {
    channel.configureBlocking(false);
    if (!connected) {
      connect();
    }
    return channel;
  }

  /** Returns false if connecting has failed, which the next read or write then reports. */
  boolean finishConnecting() {
    try {
      connected = channel.finishConnect();
      return true;
    } catch (IOException e) {
      connectFailure = e;
      return false;
    }
  }

  private boolean isConnecting() throws IOException {
    if (connected) {
      return false;
    } else if (connectFailure != null) {
      throw connectFailure;
    }
    return channel.isOpen();
  }

  @Override
  public int read(ByteBuffer destination) throws IOException {
    return isConnecting() ? 0 : channel.read(destination);
  }

  @Override
  @SuppressWarnings("ByteBufferBackingArray")
  public int read(ByteBuffer destination, int timeoutMillis) throws IOException {
    try {
      channel.socket().setSoTimeout(Math.max(1, timeoutMillis));
      int offset = destination.arrayOffset() + destination.position();
      int byteCount =
          channel
              .socket()
              .getInputStream()
              .read(destination.array(), offset, destination.remaining());
      destination.position(destination.position() + Math.max(0, byteCount));
      return byteCount;
    } catch (SocketTimeoutException e) {
      return 0;
    }
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    return isConnecting() ? 0 : channel.write(source);
  }

  @Override
  public void setDeadline(long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
    if (deadlineNanos == NO_DEADLINE) {
      DeadlineWatchdog.INSTANCE.unwatchSocket(this);
    } else {
      DeadlineWatchdog.INSTANCE.watchSocket(this, deadlineNanos);
    }
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  void expireDeadline() {
    timedOut = true;
    close();
  }

  @Override
  public boolean isTimedOut() {
    return timedOut;
  }

  @Override
  public String describePeer() {
    return peerAddress.toString();
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() {
    setDeadline(NO_DEADLINE);
    try {
      channel.close();
    } catch (IOException _) {
      // The socket has already failed, which its owner finds on the next operation.
    }
  }
}
