package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the leading coordinator, following redirects and trying the others when it fails. */
public final class CoordinatorClient implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorClient.class);
  private static final long MIN_ATTEMPT_TIMEOUT_MILLIS = 1_000;
  private static final long MAX_FIRST_ATTEMPT_TIMEOUT_MILLIS = 8_000;
  private static final int HEARTBEAT_INTERVALS_PER_TIMEOUT = 8;
  private static final long TOTAL_TIMEOUT_MILLIS = 5_000;
  private static final long MAX_EXTRA_TIMEOUT_MILLIS = 12_000;
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 500;
  private static final long RELAY_PERIOD_MILLIS = 30_000;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Map<String, Long> timeoutNanosByAddress = new ConcurrentHashMap<>();
  private final CoordinatorConnections connections;
  private final List<String> addresses;
  private final AtomicReference<String> leaderAddress;
  private final LeaderMonitor monitor;

  /**
   * Lengthens timeouts after slow or failed calls. A timeout closes the connection, so one that is
   * shorter than the leader's backlog of TLS handshakes adds to that backlog.
   */
  private volatile long extraTimeoutMillis;

  private volatile long heartbeatIntervalMillis;

  /** The longest recent latency of the leader's replies. A call is not overdue before it. */
  private volatile long recentLatencyMillis;

  /** The coordinator that has answered the latest call as the leader, and not as a relay. */
  private volatile @Nullable String directLeaderAddress;

  /**
   * Creates a client that takes one {@link RpcClient} per coordinator from {@code clientFactory}.
   */
  public CoordinatorClient(Supplier<RpcClient<Message>> clientFactory, List<String> addresses) {
    this.addresses = List.copyOf(addresses);
    connections = new CoordinatorConnections(clientFactory);
    leaderAddress = new AtomicReference<>(addresses.getFirst());
    monitor = new LeaderMonitor(connections, this.addresses, leaderAddress);
  }

  /**
   * Scales timeouts and retry rates with the fleet, whose size determines {@code intervalMillis}.
   */
  void observeHeartbeatInterval(long intervalMillis) {
    heartbeatIntervalMillis = intervalMillis;
    monitor.observeHeartbeatInterval(intervalMillis);
  }

  /**
   * Sends a one-way message. Returns false unless the latest call has reached a leader directly.
   */
  boolean sendToLeader(Message message) {
    String address = directLeaderAddress;
    try {
      if (address != null) {
        connections.sendMessage(address, message);
      }
      return address != null;
    } catch (TransportException e) {
      return false;
    }
  }

  /** Blocks for a bounded time; returns {@link Message.Unreachable} if no leader answers. */
  public Message callLeader(Message request) {
    return callLeader(request, false);
  }

  /**
   * Like {@link #callLeader}, but retries until every coordinator has refused a connection, or the
   * thread is interrupted.
   */
  public Message callRunningLeader(Message request) {
    return callLeader(request, true);
  }

  private Message callLeader(Message request, boolean retryUntilRefused) {
    Set<String> stoppedAddresses = new HashSet<>();
    long startNanos = runtime.getTimeNanos();
    long extraMillis = extraTimeoutMillis;
    String address = Objects.requireNonNull(leaderAddress.get());
    int addressIndex = addresses.indexOf(address);
    String problem = "no coordinator is the leader";
    for (int attemptCount = 1;
        !Thread.currentThread().isInterrupted() && !connections.isClosed();
        attemptCount++) {
      long elapsedMillis = getMillisSince(startNanos);
      if (!retryUntilRefused && elapsedMillis > TOTAL_TIMEOUT_MILLIS) {
        LOG.warn("Cannot reach a leader among coordinators {}: {}", addresses, problem);
        break;
      }
      String redirectAddress = null;
      try {
        // The timeout starts short to detect a partial partition, and grows for a slow leader.
        Duration timeout =
            Duration.ofMillis(getBaseTimeoutMillis(request) + extraMillis + elapsedMillis / 2);
        Message reply = callCoordinator(address, request, timeout);
        if (!(reply instanceof MembershipMessage.NotLeader notLeader)) {
          leaderAddress.set(address);
          long latencyMillis = getMillisSince(startNanos) - elapsedMillis;
          extraTimeoutMillis =
              Math.clamp(3 * latencyMillis, extraMillis * 7 / 8, MAX_EXTRA_TIMEOUT_MILLIS);
          recentLatencyMillis =
              Math.max(
                  Math.min(latencyMillis, MIN_ATTEMPT_TIMEOUT_MILLIS), recentLatencyMillis * 7 / 8);
          return reply;
        }
        redirectAddress = notLeader.leaderAddress();
      } catch (TransportException e) {
        if (e.getKind() == TransportException.Kind.CANCELLED) {
          redirectAddress = leaderAddress.get();
        }
        problem = String.valueOf(e.getMessage());
        if (retryUntilRefused && e.getKind() == TransportException.Kind.CONNECTION_REFUSED) {
          stoppedAddresses.add(address);
          if (stoppedAddresses.containsAll(addresses)) {
            break;
          }
        }
      }
      if (redirectAddress == null || redirectAddress.equals(address)) {
        addressIndex = (addressIndex + 1) % addresses.size();
        address = addresses.get(addressIndex);
      } else {
        address = redirectAddress;
      }
      if (attemptCount % (addresses.size() + 1) == 0) {
        long backoffMillis = Math.clamp(elapsedMillis / 8, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        runtime.parkNanos(
            TimeUnit.MILLISECONDS.toNanos(
                Math.max(backoffMillis, getMinRetryIntervalMillis(request))));
      }
    }
    // The next call continues the search, so unresponsive coordinators cannot hide the leader.
    leaderAddress.set(address);
    extraTimeoutMillis =
        Math.min(MAX_EXTRA_TIMEOUT_MILLIS, 2 * (extraMillis + MIN_ATTEMPT_TIMEOUT_MILLIS));
    return new Message.Unreachable(true);
  }

  private long getBaseTimeoutMillis(Message request) {
    // A worker that registers does not know how many others are starting with it.
    return request instanceof MembershipMessage.RegisterWorker
        ? TOTAL_TIMEOUT_MILLIS
        : Math.clamp(
            HEARTBEAT_INTERVALS_PER_TIMEOUT * heartbeatIntervalMillis,
            MIN_ATTEMPT_TIMEOUT_MILLIS,
            MAX_FIRST_ATTEMPT_TIMEOUT_MILLIS);
  }

  /**
   * Only requests that a job waits for search for a leader faster than heartbeats are sent.
   * Otherwise the fleet's retries would saturate the followers during their election.
   */
  private long getMinRetryIntervalMillis(Message request) {
    return request instanceof MembershipMessage.Heartbeat heartbeat && heartbeat.drivers().isEmpty()
        ? heartbeatIntervalMillis
        : 0;
  }

  /** Calls one coordinator, and has it relay the request to a leader that timed out recently. */
  private Message callCoordinator(String address, Message request, Duration timeout)
      throws TransportException {
    try (var _ =
        monitor.monitorCall(
            address, Math.max(getMinRetryIntervalMillis(request), 2 * recentLatencyMillis))) {
      Message reply = callDirectly(address, request, timeout);
      Long timeoutNanos =
          reply instanceof MembershipMessage.NotLeader redirect && redirect.leaderAddress() != null
              ? timeoutNanosByAddress.get(redirect.leaderAddress())
              : null;
      if (timeoutNanos == null || getMillisSince(timeoutNanos) > RELAY_PERIOD_MILLIS) {
        return reply;
      }
      return connections.callCoordinator(
          address, new MembershipMessage.Relay(Message.encodeMessage(request)), timeout);
    }
  }

  private Message callDirectly(String address, Message request, Duration timeout)
      throws TransportException {
    try {
      Message reply = connections.callCoordinator(address, request, timeout);
      timeoutNanosByAddress.remove(address);
      directLeaderAddress = reply instanceof MembershipMessage.NotLeader ? null : address;
      return reply;
    } catch (TransportException e) {
      directLeaderAddress = null;
      if (e.getKind() == TransportException.Kind.TIMEOUT) {
        timeoutNanosByAddress.put(address, runtime.getTimeNanos());
      }
      throw e;
    }
  }

  private long getMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(runtime.getTimeNanos() - startNanos);
  }

  /** Returns {@code reply} as the expected type, or throws the failure that it stands for. */
  public static <T extends Message> T requireReply(Message reply, Class<T> expectedType) {
    if (expectedType.isInstance(reply)) {
      return expectedType.cast(reply);
    }
    throw reply instanceof Message.Failure failure
        ? new WinnowException(failure.reason())
        : new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE, "No leading coordinator answered; retry the request");
  }

  /** Cancels all calls. */
  @Override
  public void close() {
    monitor.close();
    connections.close();
  }
}
