package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
  @Test
  void alternatesBetweenJobsAndKeepsTheOrderWithinEach() {
    List<String> order = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    try (FairExecutor executor = new FairExecutor("test", 1)) {
      executor.getExecutor(0).execute(released::join);
      List<CompletableFuture<Void>> results =
          Stream.of("a1", "a2", "a3", "b1", "b2", "c1")
              .map(
                  name ->
                      CompletableFuture.runAsync(
                          () -> order.add(name), executor.getExecutor(name.charAt(0))))
              .toList();
      released.complete(true);
      results.forEach(CompletableFuture::join);
    }

    assertThat(order).containsExactly("a1", "b1", "c1", "a2", "b2", "a3");
  }
}
