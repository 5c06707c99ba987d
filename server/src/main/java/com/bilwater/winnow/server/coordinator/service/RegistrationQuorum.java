package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.WitnessGroups;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.fleet.CatalogWitnesses;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether most listed workers, and most of each of the {@link WitnessGroups}, have compared
 * their data with the catalog since the latest possible rollback. Only a worker's registration can
 * show that most coordinators have old disks.
 *
 * <p>The result lasts for one {@link CatalogHistory#getGenerationId}, and the coordinators pass it
 * to each other, so a failover does not repeat the wait. The caller holds the catalog's monitor.
 */
final class RegistrationQuorum {
  private final Catalog catalog;
  private final Set<String> listedIds = new HashSet<>();
  private final Set<String> pendingIds = new HashSet<>();
  private List<List<WorkerEntry>> groups = List.of();
  private long generationId;
  private volatile long reachedGenerationId;

  RegistrationQuorum(Catalog catalog) {
    this.catalog = catalog;
  }

  void recordRegistration(String workerId) {
    updateGeneration();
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

  /** Returns the missing ones of all workers, or else of a group, if they are half or more. */
  Set<String> listBlockingIds() {
    Set<String> missingIds = getMissingIds();
    if (2 * missingIds.size() >= listedIds.size()) {
      return missingIds;
    }
    for (List<WorkerEntry> group : groups) {
      List<String> groupIds =
          group.stream().map(WorkerEntry::getId).filter(listedIds::contains).toList();
      Set<String> missingGroupIds =
          groupIds.stream().filter(missingIds::contains).collect(Collectors.toSet());
      if (!missingGroupIds.isEmpty() && 2 * missingGroupIds.size() >= groupIds.size()) {
        return missingGroupIds;
      }
    }
    return Set.of();
  }

  /** Returns the listed workers that have neither registered nor been removed. */
  Set<String> getMissingIds() {
    updateGeneration();
    listedIds.removeIf(id -> !isMember(catalog.getWorkers().findWorker(id)));
    pendingIds.retainAll(listedIds);
    return Collections.unmodifiableSet(pendingIds);
  }

  int getListedCount() {
    return listedIds.size();
  }

  /** Returns the latest generation for which {@link #isReached} held. It needs no monitor. */
  long getReachedGenerationId() {
    return reachedGenerationId;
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
      groups = CatalogWitnesses.listCurrentGroups(catalog);
    }
  }

  private static boolean isMember(@Nullable WorkerEntry worker) {
    return worker != null && worker.mode() != WorkerEntry.Mode.REMOVED;
  }
}
