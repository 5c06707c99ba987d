package com.bilwater.winnow.server.coordinator.fleet;

import static com.bilwater.winnow.server.coordinator.catalog.WitnessGroups.isHalf;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.WitnessGroups;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import com.bilwater.winnow.server.coordinator.term.RecordAppender;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Makes half of one of the {@link WitnessGroups} store a version of the catalog before a client
 * learns of its change, and changes those groups one {@link WitnessGroups.Transition} at a time. So
 * every older catalog waits for a worker that reveals the rollback to it.
 *
 * <p>Calls are made only for a transition or a waiting client, and concurrent clients share them.
 */
public final class WitnessQuorum {
  /** A worker that needs longer to store a version is not waited for, except by a submission. */
  public static final long SLOW_CALL_MILLIS = 2_000;

  public static final long CALL_TIMEOUT_MILLIS = 15_000;
  public static final String REMOVAL_ADVICE =
      "run 'winnow cluster remove WORKER' for those that are gone. A removed worker can hide a"
          + " rollback, so start it again only while submissions are confirmed";
  private static final long RETRY_DELAY_MILLIS = 100;

  /** Bounds the leader's work while every reply of a large fleet wakes every waiting reader. */
  private static final int POLLED_WORKERS_PER_MILLI = 100;

  private static final int MAX_NAMED_WORKER_COUNT = 10;

  /** The calls to one worker. {@code callMillis} is the start of the latest. */
  private static final class Calls {
    long storedVersion;
    long callMillis;
    boolean pending;
    boolean failed;
  }

  private final Catalog catalog;
  private final LeaderEnvironment environment;
  private final RecordAppender appender;
  private final FailureDetector detector;
  private final Map<String, Calls> callsByWorkerId = new HashMap<>();
  private List<List<WorkerEntry>> previousGroups = List.of();
  private List<List<WorkerEntry>> currentGroups = List.of();
  private WitnessGroups.Transition transition;
  private long tableVersion = -1;

  /** Whether the groups may be outdated, or the end of {@link #transition} is not logged. */
  private boolean advanceDue;

  private long requestedVersion;
  private long nextPollMillis = Long.MIN_VALUE;

  /** A rollback to any catalog before this version is revealed. */
  private long storedVersion;

  public WitnessQuorum(
      Catalog catalog,
      LeaderEnvironment environment,
      RecordAppender appender,
      FailureDetector detector) {
    this.catalog = catalog;
    this.environment = environment;
    this.appender = appender;
    this.detector = detector;
    transition = catalog.getWitnessTransition();
  }

  /**
   * Completes the latest transition, and begins another if the workers have changed. The caller
   * must have compared the current groups with the catalog since the latest possible rollback.
   */
  public void advanceGroups() {
    updateGroups();
    if (!advanceDue || !pollTransition()) {
      return;
    }
    // A transition that cannot complete would only make a restart wait for more workers.
    WitnessGroups groups =
        isAnyHalfLive(currentGroups)
            ? CatalogWitnesses.selectGroups(catalog)
            : transition.current();
    advanceDue =
        !groups.equals(transition.current())
            || !transition.previous().equals(WitnessGroups.NONE)
            || !catalog.getSurvivors().listGroups().isEmpty();
    if (advanceDue) {
      appender.proposeRecord(
          this, new CatalogRecord.AdvanceWitnessGroups(transition.version(), groups));
    }
  }

  /**
   * Returns whether half of a group have stored {@code version}, or else every worker that can do
   * so promptly. Otherwise it starts the calls that are due, and the caller repeats it after each
   * event.
   */
  public boolean pollWitnesses(long version) {
    updateGroups();
    if (version <= storedVersion) {
      return true;
    }
    if (environment.getTimeMillis() < nextPollMillis) {
      return false;
    }
    boolean stored = pollGroups(currentGroups, version);
    if (pollTransition()) {
      storedVersion = stored ? version : storedVersion;
    } else if (previousGroups.stream().anyMatch(group -> isHalf(group, this::isResponsive))) {
      return false;
    }
    if (stored || areWitnessesResponsive(currentGroups)) {
      return stored;
    }
    List<WorkerEntry> members = getLargestGroup(currentGroups);
    if (members.stream()
        .noneMatch(worker -> isResponsive(worker) && getCalls(worker).storedVersion < version)) {
      return true;
    }
    nextPollMillis = environment.getTimeMillis() + members.size() / POLLED_WORKERS_PER_MILLI;
    return false;
  }

  /** Like {@link #pollWitnesses}, but only half of a group counts. */
  public boolean pollQuorum(long version) {
    updateGroups();
    if (version > storedVersion && pollGroups(currentGroups, version) && pollTransition()) {
      storedVersion = Math.max(storedVersion, version);
    }
    return version <= storedVersion;
  }

  /** Throws if so many workers are down that {@link #pollQuorum} cannot succeed. */
  public void requireLiveQuorum() {
    updateGroups();
    if (!isAnyHalfLive(currentGroups)) {
      throw createUnavailable(currentGroups, "are down", WorkerEntry::down);
    }
    if (!pollTransition() && !isAnyHalfLive(previousGroups)) {
      throw createUnavailable(previousGroups, "are down", WorkerEntry::down);
    }
  }

  /** Throws unless {@link #pollQuorum} succeeds. */
  public void requireStoredVersion(long version) {
    if (!pollQuorum(version)) {
      throw createUnavailable(
          pollTransition() ? currentGroups : previousGroups,
          "have not stored it",
          worker -> getCalls(worker).storedVersion < version);
    }
  }

  /** Returns whether a rollback to a catalog with earlier groups is revealed. */
  private boolean pollTransition() {
    if (storedVersion < transition.version() && pollGroups(previousGroups, transition.version())) {
      storedVersion = transition.version();
    }
    return storedVersion >= transition.version();
  }

  private static boolean isAnyHalfLive(List<List<WorkerEntry>> groups) {
    return WitnessGroups.isAnyHalf(groups, worker -> !worker.down());
  }

  private boolean areWitnessesResponsive(List<List<WorkerEntry>> groups) {
    return isHalf(groups.getFirst(), this::isResponsive);
  }

  private static List<WorkerEntry> getLargestGroup(List<List<WorkerEntry>> groups) {
    return Collections.max(groups, Comparator.comparingInt(List::size));
  }

  private static WinnowException createUnavailable(
      List<List<WorkerEntry>> groups, String state, Predicate<WorkerEntry> missing) {
    List<WorkerEntry> members = getLargestGroup(groups);
    List<String> ids = members.stream().filter(missing).map(WorkerEntry::getId).toList();
    return new WinnowException(
        ErrorCode.CLUSTER_UNAVAILABLE,
        ("A submission is confirmed once half of the %d workers, or of their witnesses, have stored"
                + " its catalog version, but %d %s, among them %s. Workers that have joined since"
                + " do not count. Start them and check their disks and ports, or %s")
            .formatted(
                members.size(),
                ids.size(),
                state,
                ids.stream().limit(MAX_NAMED_WORKER_COUNT).toList(),
                REMOVAL_ADVICE));
  }

  /**
   * Returns whether half of a group have stored {@code version}. It calls more than the witnesses
   * only while those are unresponsive.
   */
  private boolean pollGroups(List<List<WorkerEntry>> groups, long version) {
    if (groups.isEmpty()) {
      return true;
    }
    List<List<WorkerEntry>> polledGroups =
        areWitnessesResponsive(groups) ? groups.subList(0, 1) : groups;
    if (polledGroups.stream()
        .anyMatch(group -> isHalf(group, worker -> getCalls(worker).storedVersion >= version))) {
      return true;
    }
    requestedVersion = Math.max(requestedVersion, version);
    polledGroups.forEach(group -> callWorkers(group, version));
    return false;
  }

  private void callWorkers(List<WorkerEntry> group, long version) {
    for (WorkerEntry worker : group) {
      Calls calls = getCalls(worker);
      boolean due = !calls.pending && (!calls.failed || getAgeMillis(calls) >= RETRY_DELAY_MILLIS);
      if (due && !worker.down() && calls.storedVersion < version) {
        callWorker(worker, calls, requestedVersion);
      }
    }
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

  /** An older catalog counts removed workers, so they lower the quorum only if it needs that. */
  private List<List<WorkerEntry>> listQuorumGroups(WitnessGroups groups) {
    List<List<WorkerEntry>> completeGroups = groups.listGroups(catalog.getWorkers(), _ -> true);
    return isAnyHalfLive(completeGroups) ? completeGroups : groups.listGroups(catalog.getWorkers());
  }

  private void updateGroups() {
    if (tableVersion != catalog.getWorkers().getVersion()
        || !transition.equals(catalog.getWitnessTransition())) {
      tableVersion = catalog.getWorkers().getVersion();
      transition = catalog.getWitnessTransition();
      previousGroups = listQuorumGroups(transition.previous());
      currentGroups = listQuorumGroups(CatalogWitnesses.getCurrentGroups(catalog));
      advanceDue = true;
    }
  }
}
