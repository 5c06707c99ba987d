package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.policy.Timeouts;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers the worker and sends its heartbeats. It keeps a view of the cluster only while a
 * driver, upload or download uses one, so starting n workers does not distribute n x n entries.
 *
 * <p>An idle worker omits every second heartbeat, and replaces most others with a one-way {@link
 * MembershipMessage.Keepalive}.
 */
public final class MembershipAgent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipAgent.class);
  private static final int RETRY_DELAY_MILLIS = 50;
  private static final long VIEW_RETENTION_MILLIS = 60_000;
  private static final long VIEW_TIMEOUT_SECONDS = 10;
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The rest of the worker. Its methods run on the heartbeat thread, and only {@link
   * #prepareRegistration}, {@link #refreshCredentials} and {@link #joinCatalog} may block.
   */
  public interface Participant {
    MembershipMessage.Heartbeat createHeartbeat(@Nullable Long membershipVersion);

    void applyReply(MembershipMessage.Heartbeat heartbeat, MembershipMessage.HeartbeatReply reply);

    /** Returns whether the worker has no work, and nothing to report but that it is alive. */
    default boolean isIdle() {
      return false;
    }

    /** Returns whether the worker may register now. Otherwise it is asked again shortly. */
    default boolean prepareRegistration(CoordinatorClient coordinators) {
      return true;
    }

    /** Runs before {@link MembershipAgent#awaitRegistration} returns. */
    default void applyRegistration(MembershipMessage.Registered reply) {}

    default void applyRemoval(MembershipMessage.Removed reply) {}

    /** Follows a promotion of the credentials. It runs after each accepted heartbeat. */
    default void refreshCredentials(CoordinatorClient coordinators) {}

    /** Carries out a {@link MembershipMessage.JoinCatalog}. */
    void joinCatalog(long catalogId) throws IOException, InterruptedException;
  }

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final CoordinatorClient coordinators;
  private final CountDownLatch firstRegistration = new CountDownLatch(1);
  private final Semaphore heartbeatRequests = new Semaphore(0);
  private final Queue<Runnable> pendingActions = new ConcurrentLinkedQueue<>();

  /** The sum of the heartbeat intervals since the view was last used, so a pause does not count. */
  private final AtomicLong viewIdleMillis = new AtomicLong();

  private final AtomicInteger mountVersion = new AtomicInteger();

  private volatile @Nullable VersionedView view;
  private volatile Set<String> suspectAddresses = Set.of();
  private volatile boolean connected;
  private volatile @Nullable Thread thread;
  private volatile @Nullable Reason rejection;

  private boolean registered;
  private int registeredMountVersion;
  private long reportMillis;
  private long generationId;

  /** The last heartbeat, if the leader has accepted it and the worker was idle. */
  private MembershipMessage.@Nullable Heartbeat idleHeartbeat;

  public MembershipAgent(CoordinatorClient coordinators) {
    this.coordinators = coordinators;
  }

  public void start(
      Supplier<MembershipMessage.RegisterWorker> registration, Participant participant) {
    thread =
        runtime.startServiceThread("heartbeat", () -> runHeartbeatLoop(registration, participant));
  }

  /**
   * Returns the view. If the worker has none, this waits for a heartbeat to fetch it. It never
   * waits for a driver that was started by {@link #runWithFreshView}.
   *
   * @throws WinnowException {@code CLUSTER_UNAVAILABLE} if no leader sends a view in time
   */
  public ClusterView getView() {
    viewIdleMillis.set(0);
    VersionedView current = view;
    if (current == null) {
      waitForView();
      current = view;
    }
    if (current == null) {
      throw new WinnowException(
          ErrorCode.CLUSTER_UNAVAILABLE,
          "No leading coordinator sent the list of workers within %d s; retry the request"
              .formatted(VIEW_TIMEOUT_SECONDS));
    }
    return current.cluster();
  }

  private void waitForView() {
    CountDownLatch received = new CountDownLatch(1);
    runWithFreshView(received::countDown);
    try {
      var _ = runtime.awaitLatch(received, Duration.ofSeconds(VIEW_TIMEOUT_SECONDS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether the worker at {@code address} is suspect or down. */
  public boolean isSuspect(String address) {
    return suspectAddresses.contains(address);
  }

  /** Returns whether a leader accepted the last heartbeat. */
  public boolean isConnected() {
    return connected;
  }

  /** Returns whether this process has applied a {@link MembershipMessage.Registered}. */
  public boolean hasRegistered() {
    return firstRegistration.getCount() == 0;
  }

  /**
   * Waits briefly for {@link #hasRegistered}, because a request can overtake the leader's reply.
   *
   * @throws IOException after a timeout, so that the caller treats this worker as unreachable
   */
  public void awaitRegistration() throws IOException, InterruptedException {
    if (!hasRegistered() && !runtime.awaitLatch(firstRegistration, REGISTRATION_TIMEOUT)) {
      throw new IOException("The worker has not registered, so it lacks the current epochs");
    }
  }

  /** Returns why the latest registration was rejected, if it was. */
  public Optional<Reason> findRejection() {
    return Optional.ofNullable(rejection);
  }

  /** Registers again, because the registration now has {@code version}. */
  public void registerMounts(int version) {
    mountVersion.set(version);
    requestHeartbeat();
  }

  /** Sends the next heartbeat at once. */
  public void requestHeartbeat() {
    heartbeatRequests.release();
  }

  /** Runs {@code action} on the heartbeat thread once the view is no older than this call. */
  public void runWithFreshView(Runnable action) {
    pendingActions.add(action);
    requestHeartbeat();
  }

  @Override
  public void close() {
    Thread heartbeatThread = thread;
    if (heartbeatThread != null) {
      heartbeatThread.interrupt();
    }
  }

  private void runHeartbeatLoop(
      Supplier<MembershipMessage.RegisterWorker> registration, Participant participant) {
    try {
      while (true) {
        long delayMillis = Timeouts.REJECTION_RETRY_MILLIS;
        try {
          delayMillis =
              registered && registeredMountVersion >= mountVersion.get()
                  ? sendHeartbeat(participant)
                  : registerWorker(registration.get(), participant);
        } catch (IOException | RuntimeException e) {
          LOG.error("Heartbeat failed", e);
        }
        if (runtime.tryAcquire(heartbeatRequests, 1, Duration.ofMillis(delayMillis))) {
          heartbeatRequests.drainPermits();
        } else if (idleHeartbeat != null) {
          sendKeepalives(idleHeartbeat, participant, (int) delayMillis);
        }
      }
    } catch (InterruptedException e) {
      connected = false;
    }
  }

  /** Starts one interval after {@code heartbeat}, and returns when the next one is due. */
  private void sendKeepalives(
      MembershipMessage.Heartbeat heartbeat, Participant participant, int intervalMillis)
      throws InterruptedException {
    long sentMillis = reportMillis;
    for (int tickCount = 1;
        Timeouts.canSkipHeartbeat(intervalMillis) && participant.isIdle();
        tickCount++) {
      long nowMillis = MonotonicClock.getTimeMillis();
      if (tickCount % 2 == 0) {
        if (nowMillis - reportMillis >= Timeouts.IDLE_REPORT_MILLIS
            || !coordinators.sendToLeader(
                new MembershipMessage.Keepalive(heartbeat.workerId(), heartbeat.incarnation()))) {
          return;
        }
        sentMillis = nowMillis;
      }
      // Two late wake-ups must not add up.
      long delayMillis =
          Math.clamp(sentMillis + 2L * intervalMillis - nowMillis, 0, intervalMillis);
      viewIdleMillis.addAndGet(intervalMillis);
      if (runtime.tryAcquire(heartbeatRequests, 1, Duration.ofMillis(delayMillis))) {
        heartbeatRequests.drainPermits();
        return;
      }
    }
  }

  /** Returns the delay before the next request, in milliseconds. */
  private long registerWorker(
      MembershipMessage.RegisterWorker registration, Participant participant)
      throws IOException, InterruptedException {
    if (!participant.prepareRegistration(coordinators)) {
      return RETRY_DELAY_MILLIS;
    }
    Message reply = coordinators.callLeader(registration);
    if (reply instanceof Message.Failure(Reason reason)) {
      return recordRejection(reason);
    }
    if (reply instanceof MembershipMessage.Removed removal) {
      participant.applyRemoval(removal);
      return recordRejection(removal.reason());
    }
    if (reply instanceof MembershipMessage.JoinCatalog(long catalogId)) {
      LOG.info("Joining catalog {}", Long.toHexString(catalogId));
      participant.joinCatalog(catalogId);
      return 0;
    }
    if (!(reply instanceof MembershipMessage.Registered accepted)) {
      return RETRY_DELAY_MILLIS;
    }
    participant.applyRegistration(accepted);
    firstRegistration.countDown();
    LOG.info("Registered as worker {}", registration.worker().id());
    registered = true;
    registeredMountVersion = registration.worker().mountVersion();

    rejection = null;
    VersionedView current = view;
    // The catalog may be a new one, whose versions are unrelated to this view's.
    view = current == null ? null : new VersionedView(0, current.cluster());
    return 0;
  }

  private long recordRejection(Reason reason) {
    LOG.warn("Registration was rejected with {}: {}", reason.code(), reason.message());
    rejection = reason;
    return Timeouts.REJECTION_RETRY_MILLIS;
  }

  /** Returns the delay before the next request, in milliseconds. */
  private int sendHeartbeat(Participant participant) {
    idleHeartbeat = null;
    boolean idle = participant.isIdle();
    int actionCount = pendingActions.size();
    VersionedView previous = view == null && actionCount > 0 ? VersionedView.EMPTY : view;
    MembershipMessage.Heartbeat heartbeat =
        participant.createHeartbeat(previous == null ? null : previous.membershipVersion());
    reportMillis = MonotonicClock.getTimeMillis();
    Message message = coordinators.callLeader(heartbeat);
    if (!(message instanceof MembershipMessage.HeartbeatReply reply)) {
      connected = false;
      registered = message instanceof Message.Unreachable;
      return RETRY_DELAY_MILLIS;
    }
    if (reply.generationId() != generationId) {
      // The leader must check the stored jobs, and resend the view, before any reply is applied.
      generationId = reply.generationId();
      registered = false;
      return 0;
    }
    if (actionCount > 0 || !heartbeat.drivers().isEmpty()) {
      viewIdleMillis.set(0);
    }
    boolean expired = viewIdleMillis.getAndAdd(reply.intervalMillis()) > VIEW_RETENTION_MILLIS;
    view =
        previous == null || reply.view() == null || expired
            ? null
            : previous.applyUpdate(reply.view());
    suspectAddresses = Set.copyOf(reply.suspectAddresses());
    coordinators.observeHeartbeatInterval(reply.intervalMillis());
    connected = true;
    participant.applyReply(heartbeat, reply);
    for (int index = 0; index < actionCount; index++) {
      pendingActions.remove().run();
    }
    participant.refreshCredentials(coordinators);
    idleHeartbeat = idle && heartbeat.usage().runningTaskCount() == 0 ? heartbeat : null;
    return reply.intervalMillis();
  }
}
