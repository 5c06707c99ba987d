package com.bilwater.winnow.protocol.transport;

/**
 * A received reply and its body. It occupies a connection until it is closed.
 *
 * @param <M> the message type
 */
public interface Response<M> extends BodyReader, AutoCloseable {
  /** Returns the reply message. */
  M getMessage();

  /** Returns the connection to the pool, or closes it if part of the body is unread. */
  @Override
  void close();
}
