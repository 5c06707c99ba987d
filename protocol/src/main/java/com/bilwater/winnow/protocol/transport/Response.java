package com.bilwater.winnow.protocol.transport;

/**
 * A received reply and its body. It holds buffers until it is closed.
 *
 * @param <M> the message type
 */
public interface Response<M> extends BodyReader, AutoCloseable {
  /** Returns the reply message. */
  M getMessage();

  /** Ends the call, also if part of the body is unread. */
  @Override
  void close();
}
