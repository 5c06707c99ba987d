package com.bilwater.winnow.core.memory;

import com.bilwater.winnow.runtime.NodeLocal;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The one account of a node's heap. Whatever grows with the jobs, peers, parts, tasks or columns is
 * reserved here before it is allocated. What the account never grants is left for the state that
 * the numbers of cores and connections bound, and for the collector. Thread-safe.
 *
 * <p>Reservations cannot deadlock if their holders keep the order of {@link HeapLevel}. A request
 * for more than the earlier levels have left is reduced to that, and so is granted only while its
 * level is otherwise empty. See journal/heap-account.md.
 */
public final class HeapAccount {
  private static final NodeLocal<HeapAccount> INSTANCE =
      new NodeLocal<>(() -> new HeapAccount(Runtime.getRuntime().maxMemory()));

  private static final int HEAP_BYTES_PER_CACHE_BYTE = 16;

  /** Exceeds the interval at which a driver repeats a refused attempt. */
  private static final Duration DOWNLOAD_SUSPENSION = Duration.ofSeconds(2);

  private final long heapBytes;
  private final long[] ceilingBytesByLevel = new long[HeapLevel.values().length];
  private final long[] reservedBytesByLevel = new long[HeapLevel.values().length];
  private final long[] reservedBytesByUse = new long[HeapUse.values().length];
  private final Map<HeapUse, Queue<Waiter>> waitersByUse = new EnumMap<>(HeapUse.class);
  private long downloadResumeNanos = Long.MIN_VALUE;

  private record Waiter(long byteCount, CompletableFuture<Reservation> grant) {}

  /** Granted bytes, which the first {@link #close} returns. */
  public final class Reservation implements AutoCloseable {
    private final HeapUse use;
    private volatile long byteCount;
    private volatile long requestedBytes;

    private Reservation(HeapUse use) {
      this.use = use;
    }

    /** Returns false, and keeps the size, unless {@code newBytes} in all are free now. */
    public boolean tryGrowTo(long newBytes) {
      if (newBytes <= requestedBytes) {
        return true;
      }
      synchronized (HeapAccount.this) {
        addBytes(use, -byteCount);
        long chargedBytes = findCharge(use, newBytes);
        if (chargedBytes >= 0) {
          byteCount = chargedBytes;
          requestedBytes = newBytes;
        }
        addBytes(use, byteCount);
        return chargedBytes >= 0;
      }
    }

    @Override
    public void close() {
      shrinkTo(0);
    }

    /** Returns the bytes beyond {@code maxBytes}. */
    public void shrinkTo(long maxBytes) {
      if (byteCount <= maxBytes) {
        return;
      }
      synchronized (HeapAccount.this) {
        long remainingBytes = Math.min(byteCount, maxBytes);
        addBytes(use, remainingBytes - byteCount);
        byteCount = remainingBytes;
        requestedBytes = remainingBytes;
        if (waitersByUse.isEmpty()) {
          return;
        }
      }
      grantWaiters();
    }
  }

  public HeapAccount(long heapBytes) {
    this.heapBytes = heapBytes;
    for (HeapLevel level : HeapLevel.values()) {
      ceilingBytesByLevel[level.ordinal()] = level.getCeilingBytes(heapBytes);
    }
  }

  /** Returns the account of the current node. */
  public static HeapAccount getInstance() {
    return INSTANCE.getValue();
  }

  public long getCeilingBytes(HeapLevel level) {
    return ceilingBytesByLevel[level.ordinal()];
  }

  public long getMaxBytes(HeapUse use) {
    return use.getMaxBytes(heapBytes);
  }

  /** Returns the fixed share of the cache of output records, which evicts instead of reserving. */
  public long getCacheBytes() {
    return heapBytes / HEAP_BYTES_PER_CACHE_BYTE;
  }

  public synchronized long getReservedBytes(HeapUse use) {
    return reservedBytesByUse[use.ordinal()];
  }

  /** Returns null if {@code byteCount} bytes are not free now. */
  public @Nullable Reservation tryReserve(HeapUse use, long byteCount) {
    Reservation reservation = new Reservation(use);
    return reservation.tryGrowTo(byteCount) ? reservation : null;
  }

  /** Returns what a request for {@code byteCount} bytes is charged, or -1 if that is not free. */
  private long findCharge(HeapUse use, long byteCount) {
    long chargedBytes = Math.min(byteCount, getMaxBytes(use));
    long totalBytes = 0;
    for (int level = 0; level < reservedBytesByLevel.length; level++) {
      if (level == use.level.ordinal()) {
        chargedBytes = Math.min(chargedBytes, ceilingBytesByLevel[level] - totalBytes);
      }
      totalBytes += reservedBytesByLevel[level];
      if (level >= use.level.ordinal() && totalBytes + chargedBytes > ceilingBytesByLevel[level]) {
        return -1;
      }
    }
    return reservedBytesByUse[use.ordinal()] + chargedBytes > getMaxBytes(use) ? -1 : chargedBytes;
  }

  /**
   * Returns whether {@code byteCount} bytes cannot be granted before a download ends, even if all
   * other holders of the same and later levels end. Clients decide when that is, so such a wait
   * needs a timeout of its own.
   */
  public synchronized boolean isBlockedByDownloads(HeapUse use, long byteCount) {
    if (use.level.compareTo(HeapLevel.REQUESTS) > 0) {
      return false;
    }
    long earlierBytes = Arrays.stream(reservedBytesByLevel, 0, use.level.ordinal()).sum();
    long chargedBytes =
        Math.min(Math.min(byteCount, getMaxBytes(use)), getCeilingBytes(use.level) - earlierBytes);
    long downloadBytes =
        getReservedBytes(HeapUse.DOWNLOADS) + getReservedBytes(HeapUse.DOWNLOAD_BUFFERS);
    return earlierBytes + chargedBytes + downloadBytes > getCeilingBytes(HeapLevel.REQUESTS);
  }

  /** Suspends downloads briefly, for a request that is repeated instead of queued. */
  public synchronized void suspendDownloads() {
    downloadResumeNanos = NodeRuntime.getCurrent().getTimeNanos() + DOWNLOAD_SUSPENSION.toNanos();
  }

  /** Returns whether downloads must reserve no more, because a job waits for their heap. */
  public synchronized boolean areDownloadsSuspended() {
    return NodeRuntime.getCurrent().getTimeNanos() < downloadResumeNanos
        || waitersByUse.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getKey() != HeapUse.DOWNLOADS
                        && isBlockedByDownloads(
                            entry.getKey(), entry.getValue().element().byteCount()));
  }

  public synchronized boolean hasWaiters(HeapUse use) {
    return waitersByUse.containsKey(use);
  }

  /**
   * Queues a request behind the others of its use. The result may complete on a thread that holds
   * any lock. End a request with {@link #withdrawRequest}.
   */
  public CompletableFuture<Reservation> requestBytes(HeapUse use, long byteCount) {
    if (byteCount <= 0) {
      return CompletableFuture.completedFuture(new Reservation(use));
    }
    Waiter waiter = new Waiter(byteCount, new CompletableFuture<>());
    synchronized (this) {
      waitersByUse.computeIfAbsent(use, _ -> new ArrayDeque<>()).add(waiter);
    }
    grantWaiters();
    return waiter.grant();
  }

  /** Cancels {@code request}, or closes its reservation if it has been granted. */
  public void withdrawRequest(CompletableFuture<Reservation> request) {
    if (request.cancel(false)) {
      grantWaiters();
    } else {
      request.join().close();
    }
  }

  /** Waits for {@code byteCount} bytes. */
  public Reservation reserveBytes(HeapUse use, long byteCount) throws InterruptedException {
    CompletableFuture<Reservation> request = requestBytes(use, byteCount);
    try {
      return request.get();
    } catch (InterruptedException e) {
      withdrawRequest(request);
      throw e;
    } catch (ExecutionException e) {
      throw new IllegalStateException("The request for " + use + " has failed", e);
    }
  }

  private void addBytes(HeapUse use, long byteCount) {
    reservedBytesByUse[use.ordinal()] += byteCount;
    reservedBytesByLevel[use.level.ordinal()] += byteCount;
  }

  private void grantWaiters() {
    List<Runnable> notifications = new ArrayList<>();
    synchronized (this) {
      waitersByUse.forEach((use, waiters) -> grantWaiters(use, waiters, notifications));
      waitersByUse.values().removeIf(Queue::isEmpty);
    }
    notifications.forEach(Runnable::run);
  }

  private void grantWaiters(HeapUse use, Queue<Waiter> waiters, List<Runnable> notifications) {
    for (Iterator<Waiter> queue = waiters.iterator(); queue.hasNext(); ) {
      Waiter waiter = queue.next();
      if (waiter.grant().isCancelled()) {
        queue.remove();
        continue;
      }
      Reservation reservation = tryReserve(use, waiter.byteCount());
      if (reservation != null) {
        queue.remove();
        notifications.add(() -> completeRequest(waiter, reservation));
      } else if (use.isGrantedInOrder()) {
        return;
      }
    }
  }

  private static void completeRequest(Waiter waiter, Reservation reservation) {
    if (!waiter.grant().complete(reservation)) {
      reservation.close();
    }
  }
}
