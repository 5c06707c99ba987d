package com.bilwater.winnow.protocol.message;

import java.util.Map;

/**
 * What the leader knows about the disks of the live workers.
 *
 * @param fingerprint a hash of the membership version and {@code faultsByWorkerId}. A driver's
 *     count of its replicas holds while it is unchanged
 */
public record DiskView(long fingerprint, Map<String, Fault> faultsByWorkerId) {
  public static final DiskView EMPTY = new DiskView(0, Map.of());

  /**
   * The faults of one worker process.
   *
   * @param damageCount how often its replicas have changed without a request
   * @param failing whether its disk fails or hangs, so that none of its replicas counts
   * @param slow whether its disk, and not its link, is the reason if it is degraded
   */
  public record Fault(long damageCount, boolean failing, boolean slow) {
    public static final Fault NONE = new Fault(0, false, false);
  }

  public Fault getFault(String workerId) {
    return faultsByWorkerId.getOrDefault(workerId, Fault.NONE);
  }
}
