package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.MonotonicClock;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other coordinators whether they lead: often while a call is overdue, and rarely
 * otherwise.
 *
 * <p>The first finds the successor of a paused or powerless leader long before the call's timeout.
 * The second keeps a standby connection to every follower, so a new leader has no TLS handshakes to
 * do. Without them, its commits would queue behind one handshake for each worker of the fleet.
 */
final class LeaderMonitor implements AutoCloseable {
  /** The shortest time after which a call can be overdue. */
  static final long CHECK_INTERVAL_MILLIS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderMonitor.class);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_STANDBY_INTERVAL_MILLIS = 10_000;

  /** Limits a restarted follower to at most 50 handshakes per second. */
  private static final int HEARTBEATS_PER_STANDBY_QUERY = 20;

  /** A call in progress. Closing it ends the monitoring. */
  final class MonitoredCall implements AutoCloseable {
    private final String address;
    private final long queryIntervalMillis;
    private long nextQueryMillis;

    private MonitoredCall(String address, long queryIntervalMillis) {
      this.address = address;
      this.queryIntervalMillis = queryIntervalMillis;
      nextQueryMillis = MonotonicClock.getTimeMillis() + queryIntervalMillis;
    }

    @Override
    public void close() {
      calls.remove(this);
    }
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final CoordinatorConnections connections;
  private final List<String> addresses;
  private final AtomicReference<String> leaderAddress;
  private final Set<MonitoredCall> calls = ConcurrentHashMap.newKeySet();
  private final Set<String> queriedAddresses = ConcurrentHashMap.newKeySet();
  private final Thread thread;
  private volatile long standbyIntervalMillis;
  private volatile long nextStandbyQueryMillis = Long.MAX_VALUE;

  /** Starts a monitor that sets {@code leaderAddress} before it cancels overdue calls. */
  LeaderMonitor(
      CoordinatorConnections connections,
      List<String> addresses,
      AtomicReference<String> leaderAddress) {
    this.connections = connections;
    this.addresses = addresses;
    this.leaderAddress = leaderAddress;
    thread = runtime.startServiceThread("leader-monitor", this::monitorUntilClosed);
  }

  /** Queries the other coordinators every {@code queryIntervalMillis} until the call is closed. */
  MonitoredCall monitorCall(String address, long queryIntervalMillis) {
    var call = new MonitoredCall(address, Math.max(CHECK_INTERVAL_MILLIS, queryIntervalMillis));
    calls.add(call);
    return call;
  }

  /** Scales the standby queries with the fleet. The first call starts them after a random delay. */
  void observeHeartbeatInterval(long intervalMillis) {
    standbyIntervalMillis =
        Math.max(MIN_STANDBY_INTERVAL_MILLIS, HEARTBEATS_PER_STANDBY_QUERY * intervalMillis);
    if (nextStandbyQueryMillis == Long.MAX_VALUE) {
      scheduleStandbyQueries(0, standbyIntervalMillis / 2);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void monitorUntilClosed() {
    try {
      while (true) {
        runtime.sleep(Duration.ofMillis(CHECK_INTERVAL_MILLIS));
        long nowMillis = MonotonicClock.getTimeMillis();
        for (MonitoredCall call : calls) {
          if (nowMillis >= call.nextQueryMillis) {
            call.nextQueryMillis = nowMillis + call.queryIntervalMillis;
            queryCoordinators(call.address, successor -> redirectCall(call, successor));
          }
        }
        if (nowMillis >= nextStandbyQueryMillis) {
          scheduleStandbyQueries(standbyIntervalMillis / 2, standbyIntervalMillis * 3 / 2);
          queryCoordinators(Objects.requireNonNull(leaderAddress.get()), _ -> {});
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void scheduleStandbyQueries(long minDelayMillis, long maxDelayMillis) {
    nextStandbyQueryMillis =
        MonotonicClock.getTimeMillis()
            + runtime.getRandom().nextLong(minDelayMillis, maxDelayMillis);
  }

  private void redirectCall(MonitoredCall call, String successorAddress) {
    if (calls.contains(call)) {
      leaderAddress.set(successorAddress);
      connections.cancelCalls(call.address);
    }
  }

  /**
   * Queries each coordinator except {@code excludedAddress}, unless its last query is unanswered.
   */
  private void queryCoordinators(String excludedAddress, Consumer<String> onLeaderFound) {
    for (String address : addresses) {
      if (!address.equals(excludedAddress) && queriedAddresses.add(address)) {
        runtime.startVirtualThread(() -> queryCoordinator(address, onLeaderFound));
      }
    }
  }

  private void queryCoordinator(String address, Consumer<String> onLeaderFound) {
    try {
      if (connections.callCoordinator(address, new MembershipMessage.FindLeader(), QUERY_TIMEOUT)
          instanceof Message.Ack) {
        onLeaderFound.accept(address);
      }
    } catch (TransportException e) {
      LOG.debug("Coordinator {} is unreachable", address, e);
    } finally {
      queriedAddresses.remove(address);
    }
  }
}
