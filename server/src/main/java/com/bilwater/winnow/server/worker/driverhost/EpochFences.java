package com.bilwater.winnow.server.worker.driverhost;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.JobLease;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The lowest epoch that this worker accepts for each job. A job is active from its first accepted
 * lease until a coordinator reports that it has ended.
 *
 * <p>Fences are not stored. A restarted worker gets them with its registration, because a stale
 * driver could otherwise delete blocks that its successor has adopted.
 */
public final class EpochFences {
  private static final int MAX_RETIRED_JOBS = 16_384;

  /** Stops the work of stale epochs. */
  @FunctionalInterface
  public interface Listener {
    void onFenceRaised(long jobId, int minEpoch);
  }

  private static final class Fence {
    private int minEpoch;
    private int lastDriverEpoch;
  }

  private final Map<Long, Fence> activeFences = new HashMap<>();
  private final SequencedMap<Long, Fence> retiredFences = new LinkedHashMap<>();
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  /** Raises the job's fence to the epoch of {@code lease}, or throws {@code STALE_EPOCH}. */
  public void checkLease(JobLease lease) {
    int previousEpoch = acceptLease(lease);
    if (previousEpoch != 0 && previousEpoch < lease.epoch()) {
      notifyListeners(lease.jobId(), lease.epoch());
    }
  }

  /** Raises the fence of each job in {@code leases}, unless it is higher already. */
  public void raiseFences(List<JobLease> leases) {
    for (JobLease lease : leases) {
      if (raiseFence(lease)) {
        notifyListeners(lease.jobId(), lease.epoch());
      }
    }
  }

  /** Returns true the first time that it is called for a current lease. */
  public synchronized boolean claimDriverEpoch(JobLease lease) {
    Fence fence = activeFences.get(lease.jobId());
    if (fence == null || lease.epoch() < fence.minEpoch || lease.epoch() <= fence.lastDriverEpoch) {
      return false;
    }
    fence.lastDriverEpoch = lease.epoch();
    return true;
  }

  /** Rejects the job's epochs up to {@code lastEpoch} from now on. */
  public void retireJob(long jobId, int lastEpoch) {
    // The last epoch of a deleted job is Integer.MAX_VALUE.
    int minEpoch = Math.clamp(lastEpoch + 1L, 0, Integer.MAX_VALUE);
    synchronized (this) {
      Fence fence = findFence(jobId);
      if (fence.minEpoch >= minEpoch) {
        return;
      }
      fence.minEpoch = minEpoch;
      activeFences.remove(jobId);
      retiredFences.put(jobId, fence);
      if (retiredFences.size() > MAX_RETIRED_JOBS) {
        retiredFences.pollFirstEntry();
      }
    }
    notifyListeners(jobId, minEpoch);
  }

  /** Forgets every fence, because the job ids are about to name other jobs. */
  public synchronized void clearFences() {
    activeFences.clear();
    retiredFences.clear();
  }

  /** Forgets the fences of deleted jobs, which no epoch passes. */
  public synchronized void forgetDeletedJobs() {
    retiredFences.values().removeIf(fence -> fence.minEpoch == Integer.MAX_VALUE);
  }

  public synchronized List<Long> getActiveJobIds() {
    return List.copyOf(activeFences.keySet());
  }

  /** Returns whether the job had a lower fence, whose work must stop. */
  private synchronized boolean raiseFence(JobLease lease) {
    return lease.epoch() > findFence(lease.jobId()).minEpoch && acceptLease(lease) != 0;
  }

  private synchronized int acceptLease(JobLease lease) {
    Fence fence = findFence(lease.jobId());
    int previousEpoch = fence.minEpoch;
    if (lease.epoch() < previousEpoch) {
      throw new WinnowException(
          ErrorCode.STALE_EPOCH,
          "Epoch %d of job %d is stale; this worker accepts epochs from %d"
              .formatted(lease.epoch(), lease.jobId(), previousEpoch));
    }
    fence.minEpoch = lease.epoch();
    retiredFences.remove(lease.jobId());
    activeFences.put(lease.jobId(), fence);
    return previousEpoch;
  }

  private Fence findFence(long jobId) {
    return activeFences.getOrDefault(jobId, retiredFences.getOrDefault(jobId, new Fence()));
  }

  private void notifyListeners(long jobId, int minEpoch) {
    for (Listener listener : listeners) {
      listener.onFenceRaised(jobId, minEpoch);
    }
  }
}
