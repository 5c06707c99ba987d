package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.WitnessGroups;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.fleet.CatalogWitnesses;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether most listed workers, and most of each of the {@link WitnessGroups} and of the
 * groups of survivors, have compared their data with the catalog since the latest possible
 * rollback. Only a worker's registration can show that most coordinators have old disks. A worker
 * that has lost its stored versions shows nothing, so it counts only once no worker of its group is
 * missing.
 *
 * <p>The result lasts for one {@link CatalogHistory#getGenerationId}, and the coordinators pass it
 * to each other, so a failover does not repeat the wait. The caller holds the catalog's monitor.
 */
final class RegistrationQuorum {
  private final Catalog catalog;
  private final Set<String> listedIds = new HashSet<>();
  private final Set<String> pendingIds = new HashSet<>();
  private final List<List<String>> groups = new ArrayList<>();
  private final Set<String> emptiedIds = new HashSet<>();
  private Map<String, Long> directoryIds = Map.of();
  private volatile long generationId;
  private volatile long reachedGenerationId;

  RegistrationQuorum(Catalog catalog) {
    this.catalog = catalog;
  }

  void recordRegistration(MembershipMessage.RegisterWorker registration) {
    updateGeneration();
    String workerId = registration.worker().id();
    long directoryId = directoryIds.getOrDefault(workerId, 0L);
    // A listed worker that has joined another catalog has discarded its version of this one.
    if ((directoryId != 0 && directoryId != registration.directoryId())
        || (registration.catalogId() != 0
            && registration.catalogId() != catalog.getHistory().catalogId())) {
      emptiedIds.add(workerId);
    }
    pendingIds.remove(workerId);
    updateState();
  }

  /** Returns whether the worker is listed, and has not registered with this coordinator. */
  boolean isPending(String workerId) {
    updateGeneration();
    return pendingIds.contains(workerId);
  }

  /**
   * Returns whether more than half of the listed workers and witnesses have registered, or none is
   * listed.
   */
  boolean isReached() {
    updateState();
    return reachedGenerationId == generationId;
  }

  /** Takes a new generation, registration or removal into account. */
  void updateState() {
    updateGeneration();
    if (reachedGenerationId != generationId) {
      if (listBlockingIds().isEmpty()) {
        reachedGenerationId = generationId;
      }
    }
  }

  /**
   * Returns the missing ones of all workers, or else of a group, if they and the emptied ones are
   * half or more.
   */
  Set<String> listBlockingIds() {
    updateMembers();
    Set<String> blockingIds = findBlockingIds(listedIds);
    for (int index = 0; blockingIds.isEmpty() && index < groups.size(); index++) {
      blockingIds =
          findBlockingIds(groups.get(index).stream().filter(listedIds::contains).toList());
    }
    return blockingIds;
  }

  private Set<String> findBlockingIds(Collection<String> groupIds) {
    long silentCount =
        groupIds.stream().filter(id -> pendingIds.contains(id) || emptiedIds.contains(id)).count();
    return 2 * silentCount >= groupIds.size()
        ? groupIds.stream().filter(pendingIds::contains).collect(Collectors.toSet())
        : Set.of();
  }

  /** Returns the listed workers that have neither registered nor been removed. */
  Set<String> getMissingIds() {
    updateMembers();
    return Collections.unmodifiableSet(pendingIds);
  }

  private void updateMembers() {
    updateGeneration();
    listedIds.removeIf(id -> !isMember(catalog.getWorkers().findWorker(id)));
    pendingIds.retainAll(listedIds);
  }

  int getListedCount() {
    return listedIds.size();
  }

  /** Returns the latest generation for which {@link #isReached} held. It needs no monitor. */
  long getReachedGenerationId() {
    return reachedGenerationId;
  }

  /** Returns the latest result of {@link #isReached}. It needs no monitor. */
  boolean wasReached() {
    return reachedGenerationId == generationId;
  }

  /** Records the {@link #getReachedGenerationId} of another coordinator. */
  void recordPeerGeneration(long peerGenerationId) {
    if (peerGenerationId == catalog.getHistory().getGenerationId()) {
      reachedGenerationId = peerGenerationId;
    }
  }

  private void updateGeneration() {
    if (generationId != catalog.getHistory().getGenerationId()) {
      generationId = catalog.getHistory().getGenerationId();
      listedIds.clear();
      catalog.getWorkers().getEntries().stream()
          .filter(RegistrationQuorum::isMember)
          .forEach(worker -> listedIds.add(worker.getId()));
      pendingIds.clear();
      pendingIds.addAll(listedIds);
      emptiedIds.clear();
      WitnessGroups current = CatalogWitnesses.getCurrentGroups(catalog);
      groups.clear();
      for (List<WorkerEntry> group : current.listGroups(catalog.getWorkers())) {
        groups.add(group.stream().map(WorkerEntry::getId).toList());
      }
      groups.addAll(catalog.getSurvivors().listGroups());
      directoryIds = current.directoryIds();
    }
  }

  private static boolean isMember(@Nullable WorkerEntry worker) {
    return worker != null && worker.mode() != WorkerEntry.Mode.REMOVED;
  }
}
