package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.policy.ReplicaPlanner;
import com.bilwater.winnow.server.policy.Topology;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Counts the replicas in the manifests of published results, and decodes each one rarely. */
final class ReplicaCensus {
  /** The counts of one manifest. */
  private static final class Counts {
    final StoredResult result;
    final int blockCount;
    final boolean surplus;

    /** The indexes in {@link StoredResult#holderIds} of the holders of confined blocks. */
    final BitSet confinedHolders = new BitSet();

    /** Parallel to {@link StoredResult#holderIds}. */
    final int[] replicaCounts;

    /** The holders, zones and replica target from which the next fields were computed. */
    List<String> absentHolderIds = List.of();

    List<String> holderZones = List.of();
    int fullReplicaCount = -1;
    long underReplicatedBlockCount;
    long minReplicaCount;

    Counts(StoredResult result, ReplicaTargets targets, Topology topology) {
      this.result = result;
      List<ResultManifest.Replicas> blocks = result.decodeManifest().blocks();
      blockCount = blocks.size();
      surplus =
          blocks.stream()
              .anyMatch(block -> block.workerIds().size() > StoredResult.TARGET_REPLICA_COUNT);
      replicaCounts = new int[result.holderIds().size()];
      for (ResultManifest.Replicas block : blocks) {
        boolean confined =
            ReplicaPlanner.isConfined(topology, targets.listWorkers(block.workerIds()));
        for (String workerId : block.workerIds()) {
          int index = Collections.binarySearch(result.holderIds(), workerId);
          replicaCounts[index]++;
          if (confined) {
            confinedHolders.set(index);
          }
        }
      }
    }
  }

  private final Catalog catalog;
  private final ReplicaTargets targets;
  private final Map<Long, Counts> countsByJobId = new HashMap<>();

  private Topology topology = Topology.create(List.of());

  ReplicaCensus(Catalog catalog, ReplicaTargets targets) {
    this.catalog = catalog;
    this.targets = targets;
  }

  /** Counts again if the number of zones or racks that retain replicas has crossed 2. */
  void refreshTopology() {
    Topology previous = topology;
    topology = targets.createTopology();
    if (topology.hasSeveralZones() != previous.hasSeveralZones()
        || topology.hasSeveralRacks() != previous.hasSeveralRacks()) {
      countsByJobId.clear();
    }
  }

  int countBlocks(JobEntry job) {
    return getCounts(job).blockCount;
  }

  /** Returns whether the job's manifest lists more replicas of some block than it needs. */
  boolean hasSurplusReplicas(JobEntry job) {
    return getCounts(job).surplus;
  }

  /**
   * Returns whether {@code workerId} holds a block whose replicas are all in one zone or rack, and
   * can copy it to another.
   */
  boolean canSpreadBlock(JobEntry job, String workerId) {
    int index = findHolderIndex(job, workerId);
    return index >= 0
        && getCounts(job).confinedHolders.get(index)
        && targets.canReachAnotherDomain(topology, workerId);
  }

  /** Returns the number of replicas that the job's manifest lists on {@code workerId}. */
  int countReplicas(JobEntry job, String workerId) {
    int index = findHolderIndex(job, workerId);
    return index < 0 ? 0 : getCounts(job).replicaCounts[index];
  }

  private static int findHolderIndex(JobEntry job, String workerId) {
    return Collections.binarySearch(Objects.requireNonNull(job.getResult()).holderIds(), workerId);
  }

  /**
   * Returns the number of blocks with too few replicas on workers that retain them, or in only one
   * of several zones that are up.
   */
  long countUnderReplicatedBlocks(JobEntry job) {
    Counts counts = findShortage(job);
    // The holders of a lost block may be up, and yet not answer.
    return Math.max(
        counts == null ? 0 : counts.underReplicatedBlockCount, job.getLoss() == null ? 0 : 1);
  }

  /**
   * Returns whether the result is lost, or a block has fewer replicas than the retaining workers
   * should hold.
   */
  boolean isBelowMinimum(JobEntry job) {
    return job.getLoss() != null
        || getMinReplicaCount(job)
            < Math.max(ResultRepair.MIN_REPLICA_COUNT, targets.getReachableReplicaCount());
  }

  /** Returns the fewest replicas of a block on workers that retain them, at most the target. */
  long getMinReplicaCount(JobEntry job) {
    Counts counts = findShortage(job);
    return counts == null ? StoredResult.TARGET_REPLICA_COUNT : counts.minReplicaCount;
  }

  /** Returns the current counts, or null if no block can lack a replica or a zone. */
  private @Nullable Counts findShortage(JobEntry job) {
    StoredResult result = Objects.requireNonNull(job.getResult());
    List<String> absentIds =
        result.holderIds().stream().filter(workerId -> !targets.isRetaining(workerId)).toList();
    Topology upTopology = targets.getUpTopology();
    List<String> zones =
        upTopology.hasSeveralZones()
            ? targets.listWorkers(result.holderIds()).stream().map(WorkerInfo::zone).toList()
            : List.of();
    if (absentIds.isEmpty()
        && zones.isEmpty()
        && result.minReplicaCount() >= StoredResult.TARGET_REPLICA_COUNT) {
      return null;
    }
    Counts counts = getCounts(job);
    int fullReplicaCount = Math.max(1, targets.getFullReplicaCount());
    if (!absentIds.equals(counts.absentHolderIds)
        || !zones.equals(counts.holderZones)
        || fullReplicaCount != counts.fullReplicaCount) {
      counts.absentHolderIds = absentIds;
      counts.fullReplicaCount = fullReplicaCount;
      counts.holderZones = zones;
      counts.underReplicatedBlockCount = 0;
      counts.minReplicaCount = StoredResult.TARGET_REPLICA_COUNT;
      for (ResultManifest.Replicas block : result.decodeManifest().blocks()) {
        List<WorkerInfo> holders =
            targets.listWorkers(block.workerIds().stream().filter(targets::isRetaining).toList());
        counts.minReplicaCount = Math.min(counts.minReplicaCount, holders.size());
        if (holders.size() < fullReplicaCount
            || ReplicaPlanner.isConfinedToZone(upTopology, holders)) {
          counts.underReplicatedBlockCount++;
        }
      }
    }
    return counts;
  }

  void forgetDeletedJobs() {
    countsByJobId.keySet().removeIf(jobId -> catalog.findJob(jobId) == null);
  }

  @SuppressWarnings("ReferenceEquality")
  private Counts getCounts(JobEntry job) {
    StoredResult result = Objects.requireNonNull(job.getResult());
    return countsByJobId.compute(
        job.id(),
        (_, counts) ->
            counts != null && counts.result == result
                ? counts
                : new Counts(result, targets, topology));
  }
}
