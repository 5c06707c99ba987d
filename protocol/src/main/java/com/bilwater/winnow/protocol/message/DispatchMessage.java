package com.bilwater.winnow.protocol.message;

import java.util.List;

/**
 * Carries the calls between a driver's host and the workers. In a large cluster they pass through
 * dispatchers: workers that each keep connections to a group of others. A {@code byte[]} is an
 * encoded {@link Message}.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface DispatchMessage extends Message {
  /** Several requests to one worker. The reply is a batch of their replies, in the same order. */
  record Batch(List<byte[]> messages) implements DispatchMessage {}

  /** How a worker reaches the drivers of a host. */
  record Route(String hostAddress, String dispatcherAddress) {}

  /** In a batch from a host: the dispatcher sends {@code call} to {@code address}. */
  record StartCall(long callId, String address, long timeoutMillis, DispatchedCall call)
      implements DispatchMessage {}

  /** A driver's request. Its receiver sends its own requests back along {@code route}. */
  record DispatchedCall(Route route, byte[] request) implements DispatchMessage {}

  /** In a batch to a host: the outcome of a {@link StartCall}. */
  record EndCall(long callId, byte[] reply) implements DispatchMessage {}

  /** In a batch from a host. The reply is an acknowledgement if the call is still in progress. */
  record CheckCall(long callId) implements DispatchMessage {}

  /** From a worker: the dispatcher adds {@code request} to its next batch for the host. */
  record CallDriver(String hostAddress, byte[] request) implements DispatchMessage {}
}
