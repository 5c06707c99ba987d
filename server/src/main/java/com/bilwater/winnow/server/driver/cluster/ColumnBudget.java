package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.protocol.message.JobLease;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the heap that one worker's drivers take for the columns of wide inputs. A driver keeps its
 * reservation until it stops. Not thread-safe.
 *
 * <p>Jobs that this worker loads may wait for the disk space of an accepted job, so recovered jobs
 * have a capacity of their own.
 */
public final class ColumnBudget {
  private static final class Pool {
    final Map<JobLease, Long> reservedBytesByLease = new HashMap<>();
    final SequencedSet<JobLease> waitingLeases = new LinkedHashSet<>();

    void removeLease(JobLease lease) {
      reservedBytesByLease.remove(lease);
      waitingLeases.remove(lease);
    }
  }

  private final long capacityBytes;
  private final Pool loadPool = new Pool();
  private final Pool recoveryPool = new Pool();
  private final Pool manifestPool = new Pool();

  public ColumnBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Returns whether {@code lease} has a reservation. Reservations are granted in the order of the
   * first calls, and one that exceeds the capacity is granted alone.
   */
  public boolean tryReserve(JobLease lease, long byteCount, boolean accepted) {
    return tryReserve(accepted ? recoveryPool : loadPool, lease, byteCount);
  }

  /**
   * Returns whether {@code lease} may read its input manifest from blocks. The size of its columns
   * is unknown until then, so drivers read one at a time.
   */
  public boolean tryStartManifestRead(JobLease lease) {
    return tryReserve(manifestPool, lease, capacityBytes);
  }

  public void endManifestRead(JobLease lease) {
    manifestPool.removeLease(lease);
  }

  private boolean tryReserve(Pool pool, JobLease lease, long byteCount) {
    if (byteCount == 0 || pool.reservedBytesByLease.containsKey(lease)) {
      return true;
    }
    pool.waitingLeases.add(lease);
    long reservedBytes =
        pool.reservedBytesByLease.values().stream().mapToLong(Long::longValue).sum();
    if (!pool.waitingLeases.getFirst().equals(lease)
        || (reservedBytes > 0 && reservedBytes + byteCount > capacityBytes)) {
      return false;
    }
    pool.waitingLeases.remove(lease);
    pool.reservedBytesByLease.put(lease, byteCount);
    return true;
  }

  public void releaseReservation(JobLease lease) {
    List.of(loadPool, recoveryPool, manifestPool).forEach(pool -> pool.removeLease(lease));
  }
}
