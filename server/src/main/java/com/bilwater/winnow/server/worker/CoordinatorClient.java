package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the leading coordinator, following redirects and trying the others when it fails. */
public final class CoordinatorClient {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorClient.class);
  private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_FIRST_ATTEMPT_TIMEOUT = Duration.ofSeconds(8);
  private static final int HEARTBEAT_INTERVALS_PER_TIMEOUT = 8;
  private static final Duration TOTAL_TIMEOUT = Duration.ofSeconds(5);
  private static final long MAX_EXTRA_TIMEOUT_SECONDS = 12;
  private static final long MIN_BACKOFF_NANOS = 10_000_000;
  private static final long MAX_BACKOFF_NANOS = 500_000_000;

  private static final Duration RELAY_PERIOD = Duration.ofSeconds(30);

  private final Map<String, Long> timeoutNanosByAddress = new ConcurrentHashMap<>();
  private final RpcClient<Message> client;
  private final List<String> addresses;
  private volatile String leaderAddress;

  /** Lengthens timeouts after failed calls, so a fleet's queued TLS handshakes can complete. */
  private volatile long extraTimeoutSeconds;

  private volatile Duration firstAttemptTimeout = MIN_ATTEMPT_TIMEOUT;

  public CoordinatorClient(RpcClient<Message> client, List<String> addresses) {
    this.client = client;
    this.addresses = List.copyOf(addresses);
    this.leaderAddress = addresses.getFirst();
  }

  /**
   * Scales timeouts with the fleet. A timeout closes the connection, so one that is shorter than
   * the leader's handshake backlog adds to that backlog.
   */
  void observeHeartbeatInterval(long intervalMillis) {
    firstAttemptTimeout =
        Duration.ofMillis(
            Math.clamp(
                HEARTBEAT_INTERVALS_PER_TIMEOUT * intervalMillis,
                MIN_ATTEMPT_TIMEOUT.toMillis(),
                MAX_FIRST_ATTEMPT_TIMEOUT.toMillis()));
  }

  /** Blocks for a few seconds at most; returns {@link Message.Unreachable} if no leader answers. */
  public Message callLeader(Message request) {
    long startNanos = System.nanoTime();
    long extraSeconds = extraTimeoutSeconds;
    // A worker that registers does not know how many others are starting with it.
    Duration timeout =
        request instanceof MembershipMessage.RegisterWorker ? TOTAL_TIMEOUT : firstAttemptTimeout;
    String address = leaderAddress;
    int addressIndex = addresses.indexOf(address);
    String problem = "no coordinator is the leader";
    for (int attemptCount = 1; !Thread.currentThread().isInterrupted(); attemptCount++) {
      long elapsedNanos = System.nanoTime() - startNanos;
      if (elapsedNanos > TOTAL_TIMEOUT.toNanos()) {
        LOG.warn("Cannot reach a leader among coordinators {}: {}", addresses, problem);
        break;
      }
      String redirectAddress = null;
      try {
        // The timeout starts short to get past a paused leader, and grows for a slow one.
        Message reply =
            callCoordinator(
                address, request, timeout.plusSeconds(extraSeconds).plusNanos(elapsedNanos / 2));
        if (!(reply instanceof MembershipMessage.NotLeader notLeader)) {
          leaderAddress = address;
          extraTimeoutSeconds = 0;
          return reply;
        }
        redirectAddress = notLeader.leaderAddress();
      } catch (TransportException e) {
        if (e.getKind() == TransportException.Kind.CANCELLED) {
          break;
        }
        problem = String.valueOf(e.getMessage());
      }
      if (redirectAddress == null || redirectAddress.equals(address)) {
        addressIndex = (addressIndex + 1) % addresses.size();
        address = addresses.get(addressIndex);
      } else {
        address = redirectAddress;
      }
      if (attemptCount % (addresses.size() + 1) == 0) {
        LockSupport.parkNanos(Math.clamp(elapsedNanos / 8, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS));
      }
    }
    // The next call continues the search, so unresponsive coordinators cannot hide the leader.
    leaderAddress = address;
    extraTimeoutSeconds = Math.min(MAX_EXTRA_TIMEOUT_SECONDS, 2 * extraSeconds + 2);
    return new Message.Unreachable(true);
  }

  /** Calls one coordinator, and has it relay the request to a leader that timed out recently. */
  private Message callCoordinator(String address, Message request, Duration timeout)
      throws TransportException {
    Message reply;
    try {
      reply = client.call(address, request, timeout);
      timeoutNanosByAddress.remove(address);
    } catch (TransportException e) {
      if (e.getKind() == TransportException.Kind.TIMEOUT) {
        timeoutNanosByAddress.put(address, System.nanoTime());
      }
      throw e;
    }
    Long timeoutNanos =
        reply instanceof MembershipMessage.NotLeader redirect && redirect.leaderAddress() != null
            ? timeoutNanosByAddress.get(redirect.leaderAddress())
            : null;
    if (timeoutNanos == null || System.nanoTime() - timeoutNanos > RELAY_PERIOD.toNanos()) {
      return reply;
    }
    return client.call(
        address, new MembershipMessage.Relay(RecordCodec.encode(Message.class, request)), timeout);
  }

  /** Returns {@code reply} as the expected type, or throws the failure that it stands for. */
  static <T extends Message> T requireReply(Message reply, Class<T> expectedType) {
    if (expectedType.isInstance(reply)) {
      return expectedType.cast(reply);
    }
    throw reply instanceof Message.Failure failure
        ? new WinnowException(failure.reason())
        : new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE, "No leading coordinator answered; retry the request");
  }
}
