package com.bilwater.winnow.server.worker.download;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.BufferPool;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Limits the downloads that buffer records on a worker, in total and per job. A slot is a read
 * buffer. A waiting download preempts one that has used its time slice and is writing to its
 * client, so slow clients take turns and lock nobody out.
 */
final class DownloadSlots {
  private static final int BUFFER_BYTES = 2 * TaskContext.MIN_READ_BUFFER_BYTES;
  private static final long POLL_NANOS = Duration.ofMillis(10).toNanos();

  /** A download that holds or awaits a slot. */
  interface Holder {
    long getJobId();

    /** Releases the holder's slot if that is possible without waiting for it; returns whether. */
    boolean tryPreemption();
  }

  private record Slot(Holder holder, BufferPool.Buffer buffer, long startNanos) {}

  private final int slotCount;
  private final long timeSliceNanos;

  /** In order of acquisition. */
  private final List<Slot> usedSlots = new ArrayList<>();

  private final BufferPool buffers;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final Condition slotReleased = lock.newCondition();

  DownloadSlots(int slotCount, Duration timeSlice) {
    this.slotCount = slotCount;
    buffers = new BufferPool(BUFFER_BYTES, slotCount);
    timeSliceNanos = timeSlice.toNanos();
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Returns the slot's buffer, or null if {@code holder} got no slot within {@code timeout}. */
  @Nullable MemorySegment acquireSlot(Holder holder, long maxJobSlotCount, Duration timeout)
      throws InterruptedException {
    long startNanos = NodeRuntime.getCurrent().getTimeNanos();
    boolean preempted = true;
    while (preempted || NodeRuntime.getCurrent().getTimeNanos() - startNanos < timeout.toNanos()) {
      List<Slot> blockingSlots;
      lock.lock();
      try {
        if (!preempted && !listBlockingSlots(holder, maxJobSlotCount).isEmpty()) {
          var _ =
              NodeRuntime.getCurrent().awaitCondition(slotReleased, Duration.ofNanos(POLL_NANOS));
        }
        blockingSlots = listBlockingSlots(holder, maxJobSlotCount);
        if (blockingSlots.isEmpty()) {
          BufferPool.Buffer buffer = requireNonNull(buffers.tryAcquireBuffer());
          usedSlots.add(new Slot(holder, buffer, NodeRuntime.getCurrent().getTimeNanos()));
          return buffer.segment();
        }
      } finally {
        lock.unlock();
      }
      preempted =
          blockingSlots.stream()
              .filter(
                  slot ->
                      NodeRuntime.getCurrent().getTimeNanos() - slot.startNanos() >= timeSliceNanos)
              .anyMatch(slot -> slot.holder().tryPreemption());
    }
    return null;
  }

  /** Returns the slots of which one must be released before {@code holder} can get one. */
  private List<Slot> listBlockingSlots(Holder holder, long maxJobSlotCount) {
    List<Slot> jobSlots =
        usedSlots.stream().filter(slot -> slot.holder().getJobId() == holder.getJobId()).toList();
    if (jobSlots.size() >= maxJobSlotCount) {
      return jobSlots;
    }
    return usedSlots.size() >= slotCount ? List.copyOf(usedSlots) : List.of();
  }

  void releaseSlot(Holder holder) {
    lock.lock();
    try {
      Slot slot =
          usedSlots.stream().filter(used -> used.holder().equals(holder)).findAny().orElseThrow();
      usedSlots.remove(slot);
      slot.buffer().close();
      slotReleased.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
