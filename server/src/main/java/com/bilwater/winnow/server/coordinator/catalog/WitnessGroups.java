package com.bilwater.winnow.server.coordinator.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Three groups of workers. After a possible rollback the leader waits for more than half of each,
 * so a later version that half of any one has stored reveals the rollback. The lists are sorted.
 *
 * @param witnessIds the members that store each version at once
 * @param inactiveIds the members outside the third group: those that are draining, or have been
 *     down since another worker joined
 * @param directoryIds the data directory of each member, which has the versions that it has stored
 */
public record WitnessGroups(
    List<String> witnessIds,
    List<String> memberIds,
    List<String> inactiveIds,
    Map<String, Long> directoryIds) {
  public static final WitnessGroups NONE =
      new WitnessGroups(List.of(), List.of(), List.of(), Map.of());

  /**
   * The latest change of a catalog's groups. A rollback can restore the previous groups, so the
   * current ones suffice only once half of a previous one has stored {@code version}.
   *
   * @param previous {@link #NONE} once that is logged
   * @param version the catalog version of the change; 0 for the first groups
   */
  public record Transition(WitnessGroups previous, WitnessGroups current, long version) {
    static final Transition INITIAL = new Transition(NONE, NONE, 0);

    Transition withoutWorker(String workerId) {
      return new Transition(
          previous.withoutWorker(workerId), current.withoutWorker(workerId), version);
    }
  }

  private WitnessGroups withoutWorker(String workerId) {
    UnaryOperator<List<String>> filter =
        ids -> ids.stream().filter(id -> !id.equals(workerId)).toList();
    return new WitnessGroups(
        filter.apply(witnessIds), filter.apply(memberIds), filter.apply(inactiveIds), directoryIds);
  }

  /** Returns whether {@code other} differs at most in its {@link #directoryIds}. */
  boolean hasSameWorkers(WitnessGroups other) {
    return witnessIds.equals(other.witnessIds)
        && memberIds.equals(other.memberIds)
        && inactiveIds.equals(other.inactiveIds);
  }

  public static boolean isHalf(List<WorkerEntry> group, Predicate<WorkerEntry> condition) {
    return 2 * group.stream().filter(condition).count() >= group.size();
  }

  /** Returns whether half of one of {@code groups} meet {@code condition}, or there is no group. */
  public static boolean isAnyHalf(
      List<List<WorkerEntry>> groups, Predicate<WorkerEntry> condition) {
    return groups.isEmpty() || groups.stream().anyMatch(group -> isHalf(group, condition));
  }

  /** Returns the witnesses, the members and the active members, without removed or empty ones. */
  public List<List<WorkerEntry>> listGroups(WorkerTable workers) {
    return listGroups(workers, worker -> worker.mode() != WorkerEntry.Mode.REMOVED);
  }

  /** Like {@link #listGroups(WorkerTable)}, with the workers that are {@code included}. */
  public List<List<WorkerEntry>> listGroups(WorkerTable workers, Predicate<WorkerEntry> included) {
    Set<String> excludedIds = Set.copyOf(inactiveIds);
    return Stream.of(
            witnessIds.stream(),
            memberIds.stream(),
            memberIds.stream().filter(id -> !excludedIds.contains(id)))
        .map(
            ids ->
                ids.map(id -> Objects.requireNonNull(workers.findWorker(id)))
                    .filter(included)
                    .toList())
        .filter(group -> !group.isEmpty())
        .toList();
  }
}
