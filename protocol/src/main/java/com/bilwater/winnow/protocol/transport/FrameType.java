package com.bilwater.winnow.protocol.transport;

import java.nio.ByteBuffer;

/**
 * The frames of a connection. Each has a type byte, the id of its call or stream (4 bytes), the
 * length of its payload (4 bytes), and the payload.
 */
enum FrameType {
  /** The address at which the opener serves, so that the acceptor can use the connection too. */
  HELLO,
  PING,
  PONG,
  /** The sender's calls and streams have ended, and it will start no more. */
  GOAWAY,
  MESSAGE,
  CALL,
  REPLY,
  /** A reply whose payload is the UTF-8 text of a handler's exception. */
  ERROR,
  /** A {@link StreamKind}, a {@link StreamPriority} and the request. */
  OPEN,
  HEADER,
  /** A byte count and a record count. */
  CREDIT,
  /** Bytes for the oldest credit. */
  DATA,
  /** A record count, which ends the use of the oldest credit. */
  DATA_END,
  END,
  RESET;

  static final int HEADER_BYTES = 9;

  /** A message of {@link MessageStream#MAX_MESSAGE_BYTES} and the prefix of an {@code OPEN}. */
  static final int MAX_PAYLOAD_BYTES = MessageStream.MAX_MESSAGE_BYTES + 2;

  static final byte[] NO_PAYLOAD = {};

  private static final FrameType[] TYPES = values();

  static FrameType parseCode(byte code) throws TransportException {
    if (code < 0 || code >= TYPES.length) {
      throw TransportException.createProtocolError("Malformed frame with type " + code);
    }
    return TYPES[code];
  }

  @SuppressWarnings("EnumOrdinal")
  ByteBuffer putHeader(ByteBuffer destination, int id, int payloadBytes) {
    return destination.put((byte) ordinal()).putInt(id).putInt(payloadBytes);
  }

  /** Returns a whole frame of this type. */
  ByteBuffer encodeFrame(int id, byte[] payload) {
    return putHeader(ByteBuffer.allocate(HEADER_BYTES + payload.length), id, payload.length)
        .put(payload)
        .flip();
  }
}
