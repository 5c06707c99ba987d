package com.bilwater.winnow.server.coordinator.fleet;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Makes workers store a version of the catalog before a client learns of its change. After a
 * possible rollback the leader waits for more than half of the {@link CatalogWitnesses}, of all
 * workers and of those that are not draining, so a version that half of one set has stored reveals
 * the rollback.
 *
 * <p>Calls are made only for a waiting client, and concurrent clients share them.
 */
public final class WitnessQuorum {
  /** A worker that needs longer to store a version is not waited for, except by a submission. */
  public static final long SLOW_CALL_MILLIS = 2_000;

  public static final long CALL_TIMEOUT_MILLIS = 15_000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int MAX_NAMED_WORKER_COUNT = 10;

  /** The calls to one worker. {@code callMillis} is the start of the latest. */
  private static final class Calls {
    long storedVersion;
    long callMillis;
    boolean pending;
    boolean failed;
  }

  private final WorkerTable workers;
  private final LeaderEnvironment environment;
  private final FailureDetector detector;
  private final Map<String, Calls> callsByWorkerId = new HashMap<>();
  private List<WorkerEntry> members = List.of();
  private List<WorkerEntry> witnesses = List.of();
  private long tableVersion = -1;
  private long requestedVersion;
  private long storedVersion;

  public WitnessQuorum(
      WorkerTable workers, LeaderEnvironment environment, FailureDetector detector) {
    this.workers = workers;
    this.environment = environment;
    this.detector = detector;
  }

  /**
   * Returns whether half of the witnesses have stored {@code version}, or cannot do so promptly.
   * Otherwise it starts the calls that are due, and the caller repeats it after each event.
   */
  public boolean pollWitnesses(long version) {
    return pollWorkers(version, getWitnesses()) || !isHalf(witnesses, this::isResponsive);
  }

  /** Like {@link #pollWitnesses}, but only a stored {@code version} counts, on any quorum. */
  public boolean pollQuorum(long version) {
    return pollWitnesses(version) && pollWorkers(version, selectFallbackWorkers());
  }

  /** Throws if so many workers are down that {@link #pollQuorum} cannot succeed. */
  public void requireLiveQuorum() {
    if (!isHalfLive(getWitnesses()) && !isHalfLive(selectFallbackWorkers())) {
      throw createUnavailable("are down", WorkerEntry::down);
    }
  }

  /** Throws unless {@link #pollQuorum} succeeds. */
  public void requireStoredVersion(long version) {
    if (!pollQuorum(version)) {
      throw createUnavailable(
          "have not stored it", worker -> getCalls(worker).storedVersion < version);
    }
  }

  /** Returns all workers, or only the active ones if most of all are down, as after a drain. */
  private List<WorkerEntry> selectFallbackWorkers() {
    if (isHalfLive(members)) {
      return members;
    }
    List<WorkerEntry> active =
        members.stream().filter(worker -> worker.mode() == WorkerEntry.Mode.ACTIVE).toList();
    return active.isEmpty() ? members : active;
  }

  private static boolean isHalfLive(List<WorkerEntry> group) {
    return isHalf(group, worker -> !worker.down());
  }

  private WinnowException createUnavailable(String state, Predicate<WorkerEntry> missing) {
    List<String> ids = members.stream().filter(missing).map(WorkerEntry::getId).sorted().toList();
    return new WinnowException(
        ErrorCode.CLUSTER_UNAVAILABLE,
        ("A submission is confirmed once half of the %d workers, or of their witnesses, have stored"
                + " its catalog version, but %d %s, among them %s. Start them and check their disks"
                + " and ports, or run 'winnow cluster remove WORKER' for those that are gone")
            .formatted(
                members.size(),
                ids.size(),
                state,
                ids.stream().limit(MAX_NAMED_WORKER_COUNT).toList()));
  }

  private boolean pollWorkers(long version, List<WorkerEntry> group) {
    if (version <= storedVersion) {
      return true;
    }
    if (isHalf(group, worker -> getCalls(worker).storedVersion >= version)) {
      storedVersion = version;
      return true;
    }
    requestedVersion = Math.max(requestedVersion, version);
    for (WorkerEntry worker : group) {
      Calls calls = getCalls(worker);
      boolean due = !calls.pending && (!calls.failed || getAgeMillis(calls) >= RETRY_DELAY_MILLIS);
      if (due && !worker.down() && calls.storedVersion < version) {
        callWorker(worker, calls, requestedVersion);
      }
    }
    return false;
  }

  private void callWorker(WorkerEntry worker, Calls calls, long version) {
    calls.pending = true;
    calls.callMillis = environment.getTimeMillis();
    environment.callWorker(
        worker.getInfo(),
        new MembershipMessage.StoreCatalogVersion(version),
        CALL_TIMEOUT_MILLIS,
        reply -> {
          calls.pending = false;
          calls.failed = !(reply instanceof Message.Ack);
          calls.storedVersion = calls.failed ? calls.storedVersion : version;
        });
  }

  private boolean isResponsive(WorkerEntry worker) {
    Calls calls = getCalls(worker);
    return !worker.down()
        && !detector.isLate(worker)
        && !calls.failed
        && !(calls.pending && getAgeMillis(calls) > SLOW_CALL_MILLIS);
  }

  private long getAgeMillis(Calls calls) {
    return environment.getTimeMillis() - calls.callMillis;
  }

  private Calls getCalls(WorkerEntry worker) {
    return callsByWorkerId.computeIfAbsent(worker.getId(), _ -> new Calls());
  }

  private static boolean isHalf(List<WorkerEntry> group, Predicate<WorkerEntry> condition) {
    return 2 * group.stream().filter(condition).count() >= group.size();
  }

  /** Also updates {@link #members}. */
  private List<WorkerEntry> getWitnesses() {
    if (tableVersion != workers.getVersion()) {
      tableVersion = workers.getVersion();
      Set<String> witnessIds = CatalogWitnesses.selectWitnesses(workers);
      members =
          workers.getEntries().stream()
              .filter(worker -> worker.mode() != WorkerEntry.Mode.REMOVED)
              .toList();
      witnesses = members.stream().filter(worker -> witnessIds.contains(worker.getId())).toList();
    }
    return witnesses;
  }
}
