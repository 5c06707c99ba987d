package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next task to start and reserves all of its memory. Not thread-safe.
 *
 * <p>Tasks rank by job priority, then short before long, then by urgency, then by arrival. Among
 * the groups of one priority, the one that has had the least service is first. Three rules prevent
 * starvation within a job priority:
 *
 * <ul>
 *   <li>The end of the pool is a lane that only short tasks use, so they start beside a task that
 *       holds all other memory.
 *   <li>Lower-ranked tasks may take shared memory while the first task waits for it, but only a
 *       fixed number of times; then the memory drains until the first task fits.
 *   <li>After a fixed number of starts in rank order, the oldest task is first.
 * </ul>
 *
 * @param <T> the task
 */
final class TaskQueue<T> {
  static final int MAX_STARTS_BEFORE_OLDEST = 16;
  private static final int MAX_SCANNED_ENTRIES = 64;

  /** A task that has left the queue, and its memory. */
  record Admission<T>(T task, MemoryReservation memory, TaskDemand demand) {}

  record Entry<T>(T task, TaskDemand demand, long sequenceNumber) {}

  private final MemoryPool pool;
  private final long sharedBytes;
  private final int maxBypassCount;
  private final Predicate<T> heapCheck;
  private final ToLongFunction<ShareGroup> service;
  private final NavigableSet<Entry<T>> entriesByRank = new TreeSet<>(TaskQueue::compareRanks);
  private final NavigableSet<Entry<T>> laneEntries = new TreeSet<>(TaskQueue::compareRanks);
  private final Map<T, Entry<T>> entriesByAge = new LinkedHashMap<>();
  private long nextSequenceNumber;
  private int bypassCount;
  private int startCountSinceOldest;

  /**
   * Uses the first {@code sharedBytes} of {@code pool} for all tasks, and the rest as the lane.
   *
   * @param heapCheck whether a task's heap is free, for which it waits as for shared memory
   * @param service the core time that a group has had
   */
  TaskQueue(
      MemoryPool pool,
      long sharedBytes,
      int maxBypassCount,
      Predicate<T> heapCheck,
      ToLongFunction<ShareGroup> service) {
    this.service = service;
    this.heapCheck = heapCheck;
    this.pool = pool;
    this.sharedBytes = sharedBytes;
    this.maxBypassCount = maxBypassCount;
  }

  void addTask(T task, TaskDemand demand) {
    if (demand.memoryBytes() < 0 || demand.memoryBytes() > sharedBytes) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "The task needs %d bytes but this worker has %d for tasks; raise the worker's --memory"
              .formatted(demand.memoryBytes(), sharedBytes));
    }
    Entry<T> entry = new Entry<>(task, demand, nextSequenceNumber++);
    entriesByRank.add(entry);
    entriesByAge.put(task, entry);
    if (demand.expectedShort() && demand.memoryBytes() <= pool.getCapacityBytes() - sharedBytes) {
      laneEntries.add(entry);
    }
  }

  /** Returns the demand of {@code task}, or null if it was not queued. */
  @Nullable TaskDemand removeTask(T task) {
    Entry<T> entry = entriesByAge.remove(task);
    if (entry == null) {
      return null;
    }
    entriesByRank.remove(entry);
    laneEntries.remove(entry);
    return entry.demand();
  }

  boolean containsTask(T task) {
    return entriesByAge.containsKey(task);
  }

  int getSize() {
    return entriesByAge.size();
  }

  /**
   * Removes the next task that can start, or returns null.
   *
   * @param coreFree whether any task of a group may start
   * @param shortSlotFree whether a short task may start even if no core is free
   * @param eligible selects the tasks to consider; the others delay none of them
   */
  @Nullable Admission<T> pollTask(
      Predicate<ShareGroup> coreFree, boolean shortSlotFree, Predicate<T> eligible) {
    Entry<T> first = findFirstEntry(eligible);
    if (first == null) {
      return null;
    }
    Admission<T> admission = tryAdmit(first, coreFree, shortSlotFree, true);
    if (admission != null) {
      bypassCount = 0;
      startCountSinceOldest = (startCountSinceOldest + 1) % (MAX_STARTS_BEFORE_OLDEST + 1);
      return admission;
    }
    Entry<T> laneEntry = shortSlotFree ? findNextEntry(laneEntries.iterator(), eligible) : null;
    if (laneEntry != null) {
      admission = tryAdmit(laneEntry, coreFree, true, false);
    }
    boolean lacksHeap = !heapCheck.test(first.task());
    Iterator<Entry<T>> candidates = entriesByRank.iterator();
    for (int count = 0; admission == null && count < MAX_SCANNED_ENTRIES; count++) {
      Entry<T> candidate = findNextEntry(candidates, eligible);
      if (candidate == null) {
        break;
      }
      boolean needsMemory = lacksHeap || candidate.demand().memoryBytes() > 0;
      if (bypassCount < maxBypassCount || !needsMemory) {
        admission = tryAdmit(candidate, coreFree, shortSlotFree, true);
        bypassCount += admission != null && needsMemory ? 1 : 0;
      }
    }
    return admission;
  }

  private @Nullable Entry<T> findNextEntry(Iterator<Entry<T>> entries, Predicate<T> eligible) {
    while (entries.hasNext()) {
      Entry<T> entry = entries.next();
      if (eligible.test(entry.task())) {
        return entry;
      }
    }
    return null;
  }

  /** Returns the eligible task whose turn it is, or null. */
  @Nullable Entry<T> findFirstEntry(Predicate<T> eligible) {
    Iterator<Entry<T>> candidates = entriesByRank.iterator();
    Entry<T> highest = findNextEntry(candidates, eligible);
    if (highest == null) {
      return null;
    }
    if (startCountSinceOldest == MAX_STARTS_BEFORE_OLDEST) {
      for (Entry<T> entry : entriesByAge.values()) {
        if (getPriority(entry) == getPriority(highest) && eligible.test(entry.task())) {
          return entry;
        }
      }
    }
    Entry<T> first = highest;
    for (Entry<T> entry; (entry = findNextEntry(candidates, eligible)) != null; ) {
      if (getPriority(entry) < getPriority(highest)) {
        break;
      }
      ShareGroup group = entry.demand().group();
      if (group.id() != first.demand().group().id()
          && service.applyAsLong(group) < service.applyAsLong(first.demand().group())) {
        first = entry;
      }
    }
    return first;
  }

  private static int getPriority(Entry<?> entry) {
    return entry.demand().group().priority();
  }

  private @Nullable Admission<T> tryAdmit(
      Entry<T> entry,
      Predicate<ShareGroup> coreFree,
      boolean shortSlotFree,
      boolean sharedAllowed) {
    TaskDemand demand = entry.demand();
    if (!((shortSlotFree && demand.expectedShort()) || coreFree.test(demand.group()))
        || !heapCheck.test(entry.task())) {
      return null;
    }
    MemoryReservation memory =
        demand.expectedShort()
            ? pool.tryReserve(demand.memoryBytes(), sharedBytes, pool.getCapacityBytes())
            : null;
    if (memory == null && sharedAllowed) {
      memory = pool.tryReserve(demand.memoryBytes(), 0, sharedBytes);
    }
    if (memory == null) {
      return null;
    }
    removeTask(entry.task());
    return new Admission<>(entry.task(), memory, demand);
  }

  private static int compareRanks(Entry<?> left, Entry<?> right) {
    int order = Integer.compare(getPriority(right), getPriority(left));
    if (order == 0) {
      order = Boolean.compare(right.demand().expectedShort(), left.demand().expectedShort());
    }
    if (order == 0) {
      order = Long.compare(right.demand().urgency(), left.demand().urgency());
    }
    return order != 0 ? order : Long.compare(left.sequenceNumber(), right.sequenceNumber());
  }
}
