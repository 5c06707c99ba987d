package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Replaces {@code Gatherers.mapConcurrent}, whose threads bypass the {@link NodeRuntime}. */
final class ConcurrentCalls {
  private ConcurrentCalls() {}

  /** Applies {@code call} to up to {@code maxCount} elements at once, and keeps their order. */
  static <T, R> List<R> mapElements(List<T> elements, int maxCount, Function<T, R> call) {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    Semaphore permits = new Semaphore(maxCount);
    List<CompletableFuture<R>> results = new ArrayList<>();
    for (T element : elements) {
      permits.acquireUninterruptibly();
      results.add(
          CompletableFuture.supplyAsync(() -> call.apply(element), runtime::startVirtualThread)
              .whenComplete((_, _) -> permits.release()));
    }
    try {
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
