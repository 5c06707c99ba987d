package com.bilwater.winnow.server.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.runtime.ServiceError;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
  @Test
  void servesTheJobWithTheLeastTimeAndKeepsTheOrderWithinEach() {
    AtomicLong clock = new AtomicLong();
    List<String> order = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    try (FairExecutor executor =
        new FairExecutor(Thread.ofPlatform().daemon().factory(), 1, clock::get)) {
      executor.getExecutor(0).execute(released::join);
      List<CompletableFuture<Void>> results =
          Stream.of("a1", "a2", "a3", "b1", "b2", "b3", "b4", "c1")
              .map(
                  name ->
                      CompletableFuture.runAsync(
                          () -> {
                            order.add(name);
                            clock.addAndGet(name.startsWith("a") ? 5 : 2);
                          },
                          executor.getExecutor(name.charAt(0))))
              .toList();
      released.complete(true);
      results.forEach(CompletableFuture::join);
    }

    assertThat(order).containsExactly("a1", "b1", "c1", "b2", "b3", "a2", "b4", "a3");
  }

  @Test
  void endsItsNodeIfAnActionHasNoThread() throws InterruptedException {
    ThreadFactory threads =
        _ -> {
          throw new OutOfMemoryError("unable to create native thread");
        };
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (FairExecutor executor = new FairExecutor(threads, 1, () -> 0)) {
      Thread.ofVirtual()
          .uncaughtExceptionHandler((_, failure) -> failures.add(failure))
          .start(() -> executor.getExecutor(0).execute(() -> {}))
          .join();
    }

    assertThat(failures).first().isInstanceOf(ServiceError.class);
  }
}
