package com.bilwater.winnow.server.coordinator.repair;

import com.bilwater.winnow.protocol.message.ResultManifest;
import com.bilwater.winnow.server.coordinator.catalog.Catalog;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.catalog.StoredResult;
import com.bilwater.winnow.server.policy.Topology;
import java.util.Arrays;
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

    /** The holders and the replica target from which the next fields were computed. */
    List<String> absentHolderIds = List.of();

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
        boolean confined = targets.isConfined(topology, block.workerIds());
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

  /** Returns the number of blocks with too few replicas on workers that retain them. */
  long countUnderReplicatedBlocks(JobEntry job) {
    Counts counts = findShortage(job);
    // The holders of a lost block may be up, and yet not answer.
    return Math.max(
        counts == null ? 0 : counts.underReplicatedBlockCount, job.getLoss() == null ? 0 : 1);
  }

  /** Returns whether the result is lost, or the loss of one more retaining worker could lose it. */
  boolean isBelowMinimum(JobEntry job) {
    Counts counts = findShortage(job);
    return job.getLoss() != null
        || (counts != null && counts.minReplicaCount < ResultRepair.MIN_REPLICA_COUNT);
  }

  /**
   * Returns the current counts, or null if every block has all its replicas on retaining workers.
   */
  private @Nullable Counts findShortage(JobEntry job) {
    StoredResult result = Objects.requireNonNull(job.getResult());
    List<String> absentIds =
        result.holderIds().stream().filter(workerId -> !targets.isRetaining(workerId)).toList();
    if (absentIds.isEmpty() && result.minReplicaCount() >= StoredResult.TARGET_REPLICA_COUNT) {
      return null;
    }
    Counts counts = getCounts(job);
    int fullReplicaCount = Math.max(1, targets.getFullReplicaCount());
    if (!absentIds.equals(counts.absentHolderIds) || fullReplicaCount != counts.fullReplicaCount) {
      counts.absentHolderIds = absentIds;
      counts.fullReplicaCount = fullReplicaCount;
      long[] replicaCounts =
          result.decodeManifest().blocks().stream()
              .mapToLong(block -> block.workerIds().stream().filter(targets::isRetaining).count())
              .toArray();
      counts.underReplicatedBlockCount =
          Arrays.stream(replicaCounts).filter(count -> count < fullReplicaCount).count();
      counts.minReplicaCount =
          Arrays.stream(replicaCounts).min().orElse(StoredResult.TARGET_REPLICA_COUNT);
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
