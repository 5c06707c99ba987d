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

  /** A call that was abandoned at {@code timeNanos}; {@code names} are its path's elements. */
  record Call(List<String> names, long timeNanos) {}

  private final List<Call> calls = new ArrayList<>();

  synchronized Call addCall(String path, long nowNanos) {
    Call call = new Call(splitPath(path), nowNanos);
    calls.add(call);
    return call;
  }

  synchronized void removeCall(Call call) {
    calls.remove(call);
  }

  /** Returns whether {@code path} must not be called. The delay doubles with each failed retry. */
  synchronized boolean isRejected(String path, long nowNanos) {
    LongSummaryStatistics ages =
        findAffectingCalls(path).stream()
            .mapToLong(call -> nowNanos - call.timeNanos())
            .summaryStatistics();
    return ages.getCount() > 0
        && ages.getMin()
            < Math.clamp(
                ages.getMax() - ages.getMin(),
                MIN_RETRY_DELAY.toNanos(),
                MAX_RETRY_DELAY.toNanos());
  }

  /** Returns the calls under the outermost hung directory of {@code path}, or at that path. */
  private List<Call> findAffectingCalls(String path) {
    if (calls.isEmpty()) {
      return List.of();
    }
    List<String> names = splitPath(path);
    List<Call> candidates = List.copyOf(calls);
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
    return candidates.stream().filter(call -> call.names().equals(names)).toList();
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/+"));
  }
}
