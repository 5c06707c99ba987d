package com.bilwater.winnow.protocol.transport;

/**
 * What a {@link RequestHandler} sends back.
 *
 * @param <M> the message type
 */
public record Reply<M>(M message, Body body) {
  /** Returns a reply without a body. */
  public static <M> Reply<M> of(M message) {
    return new Reply<>(message, Body.EMPTY);
  }
}
