package com.bilwater.winnow.server.coordinator;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.server.node.CallFailures;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Forwards requests between the leader and the workers that a partial partition separates from it.
 */
final class RequestRelay {
  /** Keeps a fleet whose leader is only slow from exhausting a follower's memory. */
  private static final int MAX_CONCURRENT_REQUESTS = 16;

  private static final int MAX_CONCURRENT_WORKER_CALLS = 256;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final RpcClient<Message> client;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_REQUESTS);
  private final Semaphore workerCallPermits = new Semaphore(MAX_CONCURRENT_WORKER_CALLS);

  RequestRelay(RpcClient<Message> client) {
    this.client = client;
  }

  /** Returns the worker's reply to a call of the leader, or {@link Message.Unreachable}. */
  Message forwardToWorker(Message.Forward forward) {
    if (!workerCallPermits.tryAcquire()) {
      return new Message.Unreachable(true);
    }
    try {
      return client.call(
          forward.address(),
          Message.decodeMessage(forward.request()),
          Duration.ofMillis(forward.timeoutMillis()));
    } catch (TransportException e) {
      return CallFailures.convertFailure(e);
    } finally {
      workerCallPermits.release();
    }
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
