package com.bilwater.winnow.server.worker.task;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * The abandoned input calls that have not returned. Rejecting the paths that they affect bounds the
 * threads that a hung mount occupies.
 */
final class BlockedInputCalls {
  /** A directory counts as hung once this many of its entries have a blocked call. */
  static final int MAX_BLOCKED_ENTRY_COUNT = 8;

  /** The first delay after which a rejected path is tried again, in case it was mounted anew. */
  static final Duration MIN_RETRY_DELAY = Duration.ofMinutes(1);

  private static final Duration MAX_RETRY_DELAY = Duration.ofHours(1);

  /** A call that was abandoned at {@code timeNanos}; {@code names} form its resolved path. */
  record Call(String path, List<String> names, String mountPoint, long timeNanos) {}

  private final List<Call> calls = new ArrayList<>();

  synchronized Call addCall(CallTarget target, long nowNanos) {
    String resolvedPath = target.getResolvedPath();
    Call call =
        new Call(
            target.getPath(),
            splitPath(resolvedPath),
            MountTable.findMountPoint(resolvedPath),
            nowNanos);
    calls.add(call);
    return call;
  }

  synchronized void removeCall(Call call) {
    calls.remove(call);
  }

  /**
   * Returns whether {@code target} must not be called. The delay doubles with each failed retry.
   */
  synchronized boolean isRejected(CallTarget target, long nowNanos) {
    if (calls.isEmpty()) {
      return false;
    }
    LongSummaryStatistics ages =
        findAffectingCalls(target).stream()
            .mapToLong(call -> nowNanos - call.timeNanos())
            .summaryStatistics();
    return ages.getCount() > 0
        && ages.getMin()
            < Math.clamp(
                ages.getMax() - ages.getMin(),
                MIN_RETRY_DELAY.toNanos(),
                MAX_RETRY_DELAY.toNanos());
  }

  /** Returns the calls under a hung directory on the mount of {@code target}, or at its path. */
  private List<Call> findAffectingCalls(CallTarget target) {
    String resolvedPath = target.getResolvedPath();
    List<Call> affecting = findDirectoryCalls(resolvedPath, calls);
    // Reading the mount table is too slow for every call.
    if (!affecting.isEmpty()) {
      String mountPoint = MountTable.findMountPoint(resolvedPath);
      affecting =
          findDirectoryCalls(
              resolvedPath,
              calls.stream().filter(call -> call.mountPoint().equals(mountPoint)).toList());
    }
    return affecting.isEmpty()
        ? calls.stream().filter(call -> call.path().equals(target.getPath())).toList()
        : affecting;
  }

  /** Returns those of {@code blockedCalls} under the outermost hung directory of {@code path}. */
  private static List<Call> findDirectoryCalls(String path, List<Call> blockedCalls) {
    List<String> names = splitPath(path);
    List<Call> candidates = blockedCalls;
    for (int depth = 0; depth < names.size(); depth++) {
      int index = depth;
      List<Call> descendants =
          candidates.stream().filter(call -> call.names().size() > index).toList();
      if (descendants.stream().map(call -> call.names().get(index)).distinct().count()
          >= MAX_BLOCKED_ENTRY_COUNT) {
        return descendants;
      }
      candidates =
          descendants.stream()
              .filter(call -> call.names().get(index).equals(names.get(index)))
              .toList();
    }
    return candidates.size() >= MAX_BLOCKED_ENTRY_COUNT
        ? candidates.stream().filter(call -> call.names().equals(names)).toList()
        : List.of();
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/+"));
  }
}
