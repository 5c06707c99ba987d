package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapLevel;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.message.JobLease;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The reservations of one worker's drivers in its {@link HeapAccount}. A driver keeps its
 * reservation until it stops. Thread-safe.
 */
public final class DriverHeap {
  /** What a job waits for while downloads hold heap that it needs, with the worker's id. */
  public static final String DOWNLOAD_WAIT_FORMAT =
      "the downloads from %s to end, or a worker with more --memory";

  /** A driver below this share of the limit needs no reservation, so a small job never waits. */
  private static final int UNRESERVED_DIVISOR = 64;

  private record Key(JobLease lease, HeapUse use) {}

  private final HeapAccount heap;
  private final Map<Key, CompletableFuture<HeapAccount.Reservation>> requests = new HashMap<>();

  public DriverHeap(HeapAccount heap) {
    this.heap = heap;
  }

  /** Returns the most heap that a driver can have on this worker. */
  public long getCapacityBytes() {
    return heap.getCeilingBytes(HeapLevel.RECOVERIES);
  }

  /**
   * Returns whether {@code lease} has {@code byteCount} bytes. Otherwise it loses what it had and
   * joins the queue, so its driver must discard the state that it had reserved for.
   */
  public boolean tryReserve(JobLease lease, long byteCount, boolean accepted) {
    HeapUse use = selectUse(accepted);
    return byteCount <= heap.getMaxBytes(use) / UNRESERVED_DIVISOR
        || tryReserve(new Key(lease, use), byteCount);
  }

  /** Returns whether a driver cannot get {@code byteCount} bytes before a download ends. */
  public boolean isBlockedByDownloads(long byteCount, boolean accepted) {
    return heap.isBlockedByDownloads(selectUse(accepted), byteCount);
  }

  private static HeapUse selectUse(boolean accepted) {
    return accepted ? HeapUse.RECOVERED_DRIVERS : HeapUse.LOADING_DRIVERS;
  }

  /**
   * Returns whether {@code lease} may read its input manifest from blocks. Its size is unknown
   * until then, so drivers read one at a time.
   */
  public boolean tryStartManifestRead(JobLease lease) {
    return tryReserve(new Key(lease, HeapUse.MANIFEST_READS), Long.MAX_VALUE);
  }

  public void endManifestRead(JobLease lease) {
    withdrawRequest(new Key(lease, HeapUse.MANIFEST_READS));
  }

  public void releaseReservation(JobLease lease) {
    withdrawRequest(new Key(lease, HeapUse.LOADING_DRIVERS));
    withdrawRequest(new Key(lease, HeapUse.RECOVERED_DRIVERS));
    endManifestRead(lease);
  }

  private synchronized boolean tryReserve(Key key, long byteCount) {
    var request = requests.computeIfAbsent(key, _ -> heap.requestBytes(key.use(), byteCount));
    if (!request.isDone()) {
      return false;
    }
    if (request.join().tryGrowTo(byteCount)) {
      return true;
    }
    withdrawRequest(key);
    requests.put(key, heap.requestBytes(key.use(), byteCount));
    return false;
  }

  private synchronized void withdrawRequest(Key key) {
    var request = requests.remove(key);
    if (request != null) {
      heap.withdrawRequest(request);
    }
  }
}
