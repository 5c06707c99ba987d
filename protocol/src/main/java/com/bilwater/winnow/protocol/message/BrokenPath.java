package com.bilwater.winnow.protocol.message;

import java.util.Locale;
import java.util.Set;

/**
 * Two zones, racks or workers that cannot reach each other, although both reach the leader.
 *
 * @param first the lower of the two names or worker ids
 */
public record BrokenPath(Scope scope, String first, String second) {
  /** What the ends of a path are. */
  public enum Scope {
    ZONES,
    RACKS,
    WORKERS;

    /** Returns the name of the end that contains {@code worker}, which may be empty. */
    public String getName(WorkerInfo worker) {
      return switch (this) {
        case ZONES -> worker.zone();
        case RACKS -> worker.rack();
        case WORKERS -> worker.id();
      };
    }
  }

  public static BrokenPath create(Scope scope, WorkerInfo worker, WorkerInfo other) {
    String name = scope.getName(worker);
    String otherName = scope.getName(other);
    return name.compareTo(otherName) <= 0
        ? new BrokenPath(scope, name, otherName)
        : new BrokenPath(scope, otherName, name);
  }

  /** Returns whether none of {@code paths} lies between the two workers. */
  public static boolean isReachable(Set<BrokenPath> paths, WorkerInfo worker, WorkerInfo other) {
    return paths.isEmpty()
        || !(paths.contains(create(Scope.ZONES, worker, other))
            || paths.contains(create(Scope.RACKS, worker, other))
            || paths.contains(create(Scope.WORKERS, worker, other)));
  }

  public boolean endsAt(WorkerInfo worker) {
    String name = scope.getName(worker);
    return name.equals(first) || name.equals(second);
  }

  @Override
  public String toString() {
    return describeEnds() + " cannot reach each other";
  }

  public String describeEnds() {
    return scope.name().toLowerCase(Locale.ROOT) + " " + first + " and " + second;
  }
}
