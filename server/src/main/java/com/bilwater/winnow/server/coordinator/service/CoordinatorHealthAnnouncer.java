package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.raft.RaftConfiguration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this member leads, adds each change of a coordinator's health to the unfinished jobs'
 * events.
 */
public final class CoordinatorHealthAnnouncer {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorHealthAnnouncer.class);

  private final CoordinatorService service;
  private final Set<Integer> degradedIndexes = ConcurrentHashMap.newKeySet();

  public CoordinatorHealthAnnouncer(CoordinatorService service) {
    this.service = service;
  }

  /**
   * Records the current {@code problem} of the coordinator at {@code index}, or that it has none.
   */
  public void recordProblem(int index, @Nullable String problem) {
    if (!service.isLeading()) {
      degradedIndexes.clear();
    } else if (problem == null ? degradedIndexes.remove(index) : degradedIndexes.add(index)) {
      String message =
          RaftConfiguration.getNodeId(index)
              + (problem == null ? " has recovered" : " is degraded: " + problem);
      LOG.warn("{}", message);
      try {
        service.callLeader(
            leader -> {
              leader.appendRecord(new CatalogRecord.AnnounceHealthChange(message), _ -> {});
              return true;
            });
      } catch (WinnowException _) {
        // This member has stopped leading, and the next leader announces the problem.
        degradedIndexes.clear();
      }
    }
  }
}
