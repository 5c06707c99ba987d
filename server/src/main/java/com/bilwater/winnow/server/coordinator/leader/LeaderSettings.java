package com.bilwater.winnow.server.coordinator.leader;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;

/**
 * The part of a coordinator's configuration that its decisions depend on.
 *
 * @param version the release; a worker must have the same major version
 * @param initialSettings stored if the catalog has no settings yet, and otherwise unused
 * @param maxCatalogBytes the heap that the jobs of the catalog may take
 */
public record LeaderSettings(
    String version, ReplicatedSettings initialSettings, long maxCatalogBytes) {
  /** Leaves the rest of the heap to the young generation, the log, the workers and requests. */
  public static long getMaxCatalogBytes(long heapBytes) {
    return new HeapAccount(heapBytes).getMaxBytes(HeapUse.CATALOG);
  }
}
