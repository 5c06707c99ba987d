package com.bilwater.winnow.protocol.message;

import java.util.Set;

/**
 * Two racks or two workers that cannot reach each other, although both reach the leader.
 *
 * @param first the lower of the two rack names or worker ids
 */
public record BrokenPath(boolean betweenRacks, String first, String second) {
  public static BrokenPath createForRacks(WorkerInfo worker, WorkerInfo other) {
    return createOrdered(true, worker.rack(), other.rack());
  }

  public static BrokenPath createForWorkers(WorkerInfo worker, WorkerInfo other) {
    return createOrdered(false, worker.id(), other.id());
  }

  private static BrokenPath createOrdered(boolean betweenRacks, String name, String otherName) {
    return name.compareTo(otherName) <= 0
        ? new BrokenPath(betweenRacks, name, otherName)
        : new BrokenPath(betweenRacks, otherName, name);
  }

  /** Returns whether none of {@code paths} lies between the two workers. */
  public static boolean isReachable(Set<BrokenPath> paths, WorkerInfo worker, WorkerInfo other) {
    return paths.isEmpty()
        || !(paths.contains(createForRacks(worker, other))
            || paths.contains(createForWorkers(worker, other)));
  }

  public boolean endsAt(WorkerInfo worker) {
    String name = betweenRacks ? worker.rack() : worker.id();
    return name.equals(first) || name.equals(second);
  }

  @Override
  public String toString() {
    return describeEnds() + " cannot reach each other";
  }

  public String describeEnds() {
    return (betweenRacks ? "racks " : "workers ") + first + " and " + second;
  }
}
