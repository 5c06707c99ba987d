package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.ClusterView;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers the worker, sends its heartbeats, and keeps its view of the cluster. */
final class MembershipAgent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipAgent.class);
  private static final int RETRY_DELAY_MILLIS = 50;
  private static final int REJECTION_DELAY_MILLIS = 2000;

  /** The rest of the worker. Both methods run on the heartbeat thread and must not block. */
  interface Participant {
    MembershipMessage.Heartbeat createHeartbeat(long membershipVersion);

    void applyReply(MembershipMessage.Heartbeat heartbeat, MembershipMessage.HeartbeatReply reply);
  }

  private final CoordinatorClient coordinators;
  private final Semaphore heartbeatRequests = new Semaphore(0);
  private final Queue<Runnable> pendingActions = new ConcurrentLinkedQueue<>();
  private volatile ClusterView view = new ClusterView(Map.of(), Set.of(), List.of(), 0);
  private volatile Set<String> suspectAddresses = Set.of();
  private volatile boolean connected;
  private volatile @Nullable Thread thread;
  private boolean registered;
  private long membershipVersion = -1;

  MembershipAgent(CoordinatorClient coordinators) {
    this.coordinators = coordinators;
  }

  void start(MembershipMessage.RegisterWorker registration, Participant participant) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("heartbeat")
            .start(() -> runHeartbeatLoop(registration, participant));
  }

  ClusterView getView() {
    return view;
  }

  /** Returns whether the worker at {@code address} is suspect or down. */
  boolean isSuspect(String address) {
    return suspectAddresses.contains(address);
  }

  /** Returns whether a leader accepted the last heartbeat. */
  boolean isConnected() {
    return connected;
  }

  /** Sends the next heartbeat at once. */
  void requestHeartbeat() {
    heartbeatRequests.release();
  }

  /** Runs {@code action} once the view is no older than this call. */
  void runWithFreshView(Runnable action) {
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
      MembershipMessage.RegisterWorker registration, Participant participant) {
    try {
      while (true) {
        int delayMillis = REJECTION_DELAY_MILLIS;
        try {
          delayMillis = registered ? sendHeartbeat(participant) : registerWorker(registration);
        } catch (RuntimeException e) {
          LOG.error("Heartbeat failed", e);
        }
        if (heartbeatRequests.tryAcquire(delayMillis, TimeUnit.MILLISECONDS)) {
          heartbeatRequests.drainPermits();
        }
      }
    } catch (InterruptedException e) {
      connected = false;
    }
  }

  /** Returns the delay before the next request, in milliseconds. */
  private int registerWorker(MembershipMessage.RegisterWorker registration) {
    Message reply = coordinators.callLeader(registration);
    if (reply instanceof Message.Failure(Reason reason)) {
      LOG.warn("Registration was rejected with {}: {}", reason.code(), reason.message());
      return REJECTION_DELAY_MILLIS;
    }
    if (reply instanceof Message.Unreachable) {
      return RETRY_DELAY_MILLIS;
    }
    LOG.info("Registered as worker {}", registration.worker().id());
    registered = true;
    membershipVersion = -1;
    return 0;
  }

  /** Returns the delay before the next request, in milliseconds. */
  private int sendHeartbeat(Participant participant) {
    int actionCount = pendingActions.size();
    MembershipMessage.Heartbeat heartbeat = participant.createHeartbeat(membershipVersion);
    Message message = coordinators.callLeader(heartbeat);
    if (!(message instanceof MembershipMessage.HeartbeatReply reply)) {
      connected = false;
      registered = message instanceof Message.Unreachable;
      return RETRY_DELAY_MILLIS;
    }
    updateView(reply);
    coordinators.observeHeartbeatInterval(reply.intervalMillis());
    connected = true;
    participant.applyReply(heartbeat, reply);
    for (int index = 0; index < actionCount; index++) {
      pendingActions.remove().run();
    }
    return reply.intervalMillis();
  }

  private void updateView(MembershipMessage.HeartbeatReply reply) {
    Map<String, WorkerInfo> workers = view.workers();
    if (!reply.changedWorkers().isEmpty()) {
      Map<String, WorkerInfo> updated = new TreeMap<>(membershipVersion < 0 ? Map.of() : workers);
      for (WorkerInfo worker : reply.changedWorkers()) {
        updated.put(worker.id(), worker);
      }
      updated.values().removeIf(worker -> worker.state() == WorkerInfo.State.REMOVED);
      workers = Collections.unmodifiableMap(new LinkedHashMap<>(updated));
    }
    Set<String> suspectIds = Set.copyOf(reply.suspectWorkerIds());
    if (!reply.changedWorkers().isEmpty() || !suspectIds.equals(view.suspectWorkerIds())) {
      Set<String> addresses = new HashSet<>();
      for (WorkerInfo worker : workers.values()) {
        if (worker.state() == WorkerInfo.State.DOWN || suspectIds.contains(worker.id())) {
          addresses.add(worker.address());
        }
      }
      suspectAddresses = addresses;
    }
    view = new ClusterView(workers, suspectIds, reply.idleWorkerIds(), reply.activeJobCount());
    membershipVersion = reply.membershipVersion();
  }
}
