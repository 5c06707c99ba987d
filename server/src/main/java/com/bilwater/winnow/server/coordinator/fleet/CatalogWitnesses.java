package com.bilwater.winnow.server.coordinator.fleet;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.WitnessGroups;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Selects the {@link WitnessGroups}, and decides which workers store each version of the catalog at
 * once: the witnesses, or every worker while most witnesses cannot. The others store it within half
 * a minute, so a large fleet makes few fsyncs for it. See journal/idle-workers.md.
 */
public final class CatalogWitnesses {
  /** In a cluster up to this size, every worker is a witness. */
  static final int MAX_SMALL_CLUSTER_SIZE = 16;

  static final int WITNESS_COUNT = 5;

  private final Catalog catalog;
  private final Predicate<WorkerEntry> canStore;

  /** The latest version that every worker must store at once. */
  private long fleetVersion;

  /** Creates the leader's view. {@code canStore} tells whether a live worker can store a change. */
  public CatalogWitnesses(Catalog catalog, Predicate<WorkerEntry> canStore) {
    this.catalog = catalog;
    this.canStore = canStore;
  }

  /** Returns the groups that the catalog should have for its present workers. */
  public static WitnessGroups selectGroups(Catalog catalog) {
    WitnessGroups current = catalog.getWitnessTransition().current();
    List<WorkerEntry> members =
        catalog.getWorkers().getEntries().stream()
            .filter(worker -> worker.mode() != WorkerEntry.Mode.REMOVED)
            .sorted(Comparator.comparing(WorkerEntry::getId))
            .toList();
    List<String> memberIds = members.stream().map(WorkerEntry::getId).toList();
    boolean joined =
        !current.memberIds().isEmpty() && !Set.copyOf(current.memberIds()).containsAll(memberIds);
    Set<String> inactiveIds = Set.copyOf(current.inactiveIds());
    Map<String, Long> directoryIds = new TreeMap<>();
    members.forEach(
        worker -> directoryIds.put(worker.getId(), worker.registration().directoryId()));
    return new WitnessGroups(
        selectWitnesses(catalog.getWorkers()).stream().sorted().toList(),
        memberIds,
        members.stream()
            .filter(
                worker ->
                    worker.mode() == WorkerEntry.Mode.DRAINING
                        || (worker.down() && (joined || inactiveIds.contains(worker.getId()))))
            .map(WorkerEntry::getId)
            .toList(),
        directoryIds);
  }

  /** Returns the catalog's current groups, or those that it should have if they have no worker. */
  public static WitnessGroups getCurrentGroups(Catalog catalog) {
    WitnessGroups groups = catalog.getWitnessTransition().current();
    return groups.listGroups(catalog.getWorkers()).isEmpty() ? selectGroups(catalog) : groups;
  }

  /**
   * Returns the witnesses. They depend on no worker's state, and span zones, racks and machines.
   */
  public static Set<String> selectWitnesses(WorkerTable workers) {
    List<WorkerInfo> members =
        workers.getEntries().stream()
            .filter(worker -> worker.mode() != WorkerEntry.Mode.REMOVED)
            .map(worker -> worker.registration().worker())
            .toList();
    List<WorkerInfo> witnesses = new ArrayList<>();
    if (members.size() <= MAX_SMALL_CLUSTER_SIZE) {
      witnesses.addAll(members);
    }
    Comparator<WorkerInfo> preference =
        compareByUse(witnesses, WorkerInfo::id)
            .thenComparing(compareByUse(witnesses, WorkerInfo::zone))
            .thenComparing(compareByUse(witnesses, WorkerInfo::rack))
            .thenComparing(compareByUse(witnesses, WorkerInfo::machineId))
            .thenComparingLong(worker -> Hashing.mixBits(worker.id().hashCode()))
            .thenComparing(WorkerInfo::id);
    while (witnesses.size() < Math.min(WITNESS_COUNT, members.size())) {
      witnesses.add(Collections.min(members, preference));
    }
    return witnesses.stream().map(WorkerInfo::id).collect(Collectors.toSet());
  }

  private static Comparator<WorkerInfo> compareByUse(
      List<WorkerInfo> witnesses, Function<WorkerInfo, String> getDomain) {
    return Comparator.comparingInt(
        worker -> {
          int count = 0;
          for (WorkerInfo witness : witnesses) {
            count += getDomain.apply(witness).equals(getDomain.apply(worker)) ? 1 : 0;
          }
          return count;
        });
  }

  /** Returns the lowest version that the worker must store without delay. */
  public long getRequiredVersion(String workerId) {
    long lastVersion = catalog.getVersions().lastVersion();
    List<String> witnessIds = catalog.getWitnessTransition().current().witnessIds();
    if (!canMostWitnessesStore(witnessIds)) {
      fleetVersion = lastVersion;
    }
    return witnessIds.contains(workerId) ? lastVersion : fleetVersion;
  }

  private boolean canMostWitnessesStore(List<String> witnessIds) {
    int count = 0;
    for (String id : witnessIds) {
      WorkerEntry witness = Objects.requireNonNull(catalog.getWorkers().findWorker(id));
      count += !witness.down() && canStore.test(witness) ? 1 : 0;
    }
    return 2 * count > witnessIds.size();
  }
}
