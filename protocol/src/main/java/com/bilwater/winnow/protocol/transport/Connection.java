package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.protocol.transport.TransportException.Kind;
import com.bilwater.winnow.runtime.NodeCounter;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.function.BooleanSupplier;

/**
 * Frames on an authenticated stream. The client and the server alternately send one frame: a type
 * byte, the message length (4 bytes), the body length (8 bytes), the message and the body.
 */
final class Connection implements BodyReader, BodyWriter {
  static final byte MESSAGE_FRAME = 1;

  /** A request whose handler is expected to use the disk. */
  static final byte BULK_FRAME = 2;

  /** A reply whose message is the UTF-8 text of a handler's exception. */
  static final byte ERROR_FRAME = 3;

  private static final int HEADER_BYTES = 13;
  private static final int MAX_COALESCED_BYTES = 8 << 10;
  private static final int BYTES_PER_TIMEOUT = 1 << 20;

  private final SocketStream socket;
  private final ByteStream stream;
  private final BooleanSupplier keyAccepted;
  private long stallTimeoutNanos;
  private byte frameType;
  private int messageLength;
  private long unreadBodyBytes;
  private long unwrittenBodyBytes;

  Connection(SocketStream socket, ByteStream stream, BooleanSupplier keyAccepted) {
    this.keyAccepted = keyAccepted;
    this.socket = socket;
    this.stream = stream;
    NodeCounter.TRANSPORT_HANDSHAKES.addCount(1);
  }

  SocketStream getSocket() {
    return socket;
  }

  /** Throws if a rotation has retired this connection's key. A client then opens another. */
  void checkKey() throws IOException {
    if (!keyAccepted.getAsBoolean()) {
      throw new IOException("The connection's node key is no longer accepted");
    }
  }

  /** Gives each body transfer its own timeout; with 0, the socket's deadline applies to all. */
  void setStallTimeout(long stallTimeoutNanos) {
    this.stallTimeoutNanos = stallTimeoutNanos;
  }

  /** Waits for the next frame without holding buffers; see {@link SocketStream#awaitInput}. */
  boolean awaitFrame(int timeoutMillis) throws IOException {
    return stream.releaseBuffers() || socket.awaitInput(timeoutMillis);
  }

  /** Clears the deadline, releases buffers, and returns whether another call may follow. */
  boolean finishCall() {
    socket.clearDeadline();
    return !stream.releaseBuffers() && unreadBodyBytes == 0 && socket.getAbortReason() == null;
  }

  void writeFrame(byte type, byte[] message, Body body) throws IOException {
    unwrittenBodyBytes = body.getSizeBytes();
    int coalescedBytes = Math.min(message.length, MAX_COALESCED_BYTES);
    ByteBuffer prefix = ByteBuffer.allocate(HEADER_BYTES + coalescedBytes);
    prefix.put(type).putInt(message.length).putLong(unwrittenBodyBytes);
    extendDeadline();
    stream.write(prefix.put(message, 0, coalescedBytes).flip());
    stream.write(ByteBuffer.wrap(message, coalescedBytes, message.length - coalescedBytes));
    body.writeTo(this);
    if (unwrittenBodyBytes != 0) {
      throw createProtocolError("Body is " + unwrittenBodyBytes + " bytes short of its size");
    }
    stream.flush();
    NodeCounter.TRANSPORT_SENT_MESSAGES.addCount(1);
    NodeCounter.TRANSPORT_SENT_BYTES.addCount(body.getSizeBytes() + HEADER_BYTES + message.length);
  }

  void readHeader(int maxMessageBytes) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    extendDeadline();
    stream.readFully(header);
    frameType = header.get(0);
    messageLength = header.getInt(1);
    unreadBodyBytes = header.getLong(5);
    if (frameType < MESSAGE_FRAME || frameType > ERROR_FRAME || unreadBodyBytes < 0) {
      throw createProtocolError(
          "Malformed frame with type " + frameType + " and body length " + unreadBodyBytes);
    }
    checkMessageLength(messageLength, maxMessageBytes);
    NodeCounter.TRANSPORT_RECEIVED_MESSAGES.addCount(1);
    NodeCounter.TRANSPORT_RECEIVED_BYTES.addCount(HEADER_BYTES + (long) messageLength);
  }

  byte getFrameType() {
    return frameType;
  }

  int getMessageLength() {
    return messageLength;
  }

  byte[] readMessage() throws IOException {
    byte[] message = new byte[messageLength];
    stream.readFully(ByteBuffer.wrap(message));
    socket.clearDeadline();
    // A handler may wait, and thousands of waiting requests must not each hold TLS buffers.
    var _ = stream.releaseBuffers();
    return message;
  }

  void discardBody() throws IOException {
    while (unreadBodyBytes > 0) {
      readFully(ByteBuffer.allocate((int) Math.min(unreadBodyBytes, MAX_COALESCED_BYTES)));
    }
  }

  @Override
  public long getRemainingBytes() {
    return unreadBodyBytes;
  }

  @Override
  public void readFully(ByteBuffer destination) throws IOException {
    int byteCount = destination.remaining();
    if (byteCount > unreadBodyBytes) {
      throw createProtocolError(
          "Expected " + byteCount + " body bytes but only " + unreadBodyBytes + " remain");
    }
    extendDeadline();
    stream.readFully(destination);
    socket.clearDeadline();
    unreadBodyBytes -= byteCount;
    NodeCounter.TRANSPORT_RECEIVED_BYTES.addCount(byteCount);
  }

  @Override
  public void write(ByteBuffer source) throws IOException {
    beginBodyWrite(source.remaining());
    stream.write(source);
  }

  @Override
  public void transferFrom(FileChannel file, long position, long byteCount) throws IOException {
    for (long offset = 0; offset < byteCount; offset += BYTES_PER_TIMEOUT) {
      long chunkBytes = Math.min(BYTES_PER_TIMEOUT, byteCount - offset);
      beginBodyWrite(chunkBytes);
      stream.transferFrom(file, position + offset, chunkBytes);
    }
  }

  static void checkMessageLength(int messageLength, int maxMessageBytes) throws TransportException {
    if (messageLength < 0 || messageLength > maxMessageBytes) {
      throw createProtocolError(
          "Message of %s bytes exceeds maxMessageBytes of %d"
              .formatted(Integer.toUnsignedString(messageLength), maxMessageBytes));
    }
  }

  private void beginBodyWrite(long byteCount) throws TransportException {
    unwrittenBodyBytes -= byteCount;
    if (unwrittenBodyBytes < 0) {
      throw createProtocolError("Body exceeds its size by " + -unwrittenBodyBytes + " bytes");
    }
    extendDeadline();
  }

  private void extendDeadline() {
    if (stallTimeoutNanos > 0) {
      socket.setDeadline(NodeRuntime.getCurrent().getTimeNanos() + stallTimeoutNanos);
    }
  }

  private static TransportException createProtocolError(String message) {
    return new TransportException(Kind.PROTOCOL_ERROR, message);
  }
}
