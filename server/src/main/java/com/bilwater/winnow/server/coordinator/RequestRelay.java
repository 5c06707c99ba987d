package com.bilwater.winnow.server.coordinator;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Forwards requests to the leader for workers that a partial partition separates from it. */
final class RequestRelay {
  /** Keeps a fleet whose leader is only slow from exhausting a follower's memory. */
  private static final int MAX_CONCURRENT_REQUESTS = 16;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final RpcClient<Message> client;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);

  RequestRelay(RpcClient<Message> client) {
    this.client = client;
  }

  /** Returns the leader's reply, or a redirect if the request could not be forwarded. */
  Message forwardRequest(String leaderAddress, Message request) {
    if (!permits.tryAcquire()) {
      return new MembershipMessage.NotLeader(leaderAddress);
    }
    try {
      return client.call(leaderAddress, request, TIMEOUT);
    } catch (TransportException unreachable) {
      return new MembershipMessage.NotLeader(null);
    } finally {
      permits.release();
    }
  }
}
