package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;

/**
 * Selects the jobs that a heartbeat asks about. Active jobs are in every heartbeat. Jobs of which
 * only a result remains can be thousands, so they rotate, and the leader answers for one only if it
 * was repaired or deleted after its last collection.
 */
public final class HeldJobSelector {
  static final int MAX_ACTIVE_JOBS = 256;
  static final int MAX_STORED_JOBS = 32;
  private static final int NOT_COLLECTED = -1;

  private final Supplier<? extends Collection<Long>> activeJobIds;
  private final Supplier<? extends Collection<Long>> storedJobIds;
  private final LongToIntFunction blockCounter;
  private final Queue<Long> activeRotation = new ArrayDeque<>();
  private final Queue<Long> storedRotation = new ArrayDeque<>();
  private final Map<Long, Integer> collectedEpochsByJobId = new HashMap<>();

  public HeldJobSelector(
      Supplier<? extends Collection<Long>> activeJobIds,
      Supplier<? extends Collection<Long>> storedJobIds,
      LongToIntFunction blockCounter) {
    this.blockCounter = blockCounter;
    this.activeJobIds = activeJobIds;
    this.storedJobIds = storedJobIds;
  }

  /** Returns the jobs for the next heartbeat. */
  public synchronized List<MembershipMessage.HeldJob> selectJobs() {
    if (activeRotation.isEmpty()) {
      activeRotation.addAll(activeJobIds.get());
    }
    if (storedRotation.isEmpty()) {
      storedRotation.addAll(storedJobIds.get());
      collectedEpochsByJobId.keySet().retainAll(new HashSet<>(storedRotation));
    }
    Set<Long> jobIds = new LinkedHashSet<>();
    moveJobIds(activeRotation, MAX_ACTIVE_JOBS, jobIds);
    // A job that is active again may have stored new blocks.
    jobIds.forEach(collectedEpochsByJobId::remove);
    moveJobIds(storedRotation, MAX_STORED_JOBS, jobIds);
    return jobIds.stream()
        .map(
            jobId ->
                new MembershipMessage.HeldJob(
                    jobId,
                    collectedEpochsByJobId.getOrDefault(jobId, NOT_COLLECTED),
                    blockCounter.applyAsInt(jobId)))
        .toList();
  }

  /** Records that the worker has fenced {@code job} and deleted its other blocks. */
  public synchronized void recordCollection(MembershipMessage.RetiredJob job) {
    collectedEpochsByJobId.put(job.jobId(), job.lastEpoch());
  }

  /** Makes the leader answer for every stored job again. */
  public synchronized void forgetCollections() {
    collectedEpochsByJobId.clear();
  }

  private static void moveJobIds(Queue<Long> source, int maxCount, Set<Long> destination) {
    for (int count = 0; count < maxCount && !source.isEmpty(); count++) {
      destination.add(source.remove());
    }
  }
}
