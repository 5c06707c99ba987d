package com.bilwater.winnow.server.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FetchExecutorTest {
  @Test
  void fewFetchesOfOnePeerShareAThreadAndDoNotDelayOtherPeers() throws Exception {
    FetchExecutor executor = new FetchExecutor();
    CompletableFuture<Thread> first = new CompletableFuture<>();
    CompletableFuture<Thread> second = new CompletableFuture<>();
    Semaphore finishPermit = new Semaphore(0);

    executor.executeForPeer(
        "a",
        () -> {
          finishPermit.acquireUninterruptibly();
          first.complete(Thread.currentThread());
        });
    executor.executeForPeer("a", () -> second.complete(Thread.currentThread()));
    executor.executeForPeer("b", finishPermit::release);

    assertThat(second.get()).isSameAs(first.get());
  }

  @Test
  void fetchBeyondTheLimitReusesThreadWithoutItsInterrupt() throws Exception {
    FetchExecutor executor = new FetchExecutor();
    Semaphore finishPermits = new Semaphore(0);
    Set<Thread> finishedThreads = ConcurrentHashMap.newKeySet();
    for (int index = 0; index < FetchExecutor.MAX_CONCURRENT_FETCHES; index++) {
      executor.execute(
          () -> {
            finishPermits.acquireUninterruptibly();
            finishedThreads.add(Thread.currentThread());
            Thread.currentThread().interrupt();
          });
    }
    CompletableFuture<Boolean> threadReused = new CompletableFuture<>();
    CompletableFuture<Boolean> interrupted = new CompletableFuture<>();
    executor.execute(
        () -> {
          threadReused.complete(finishedThreads.contains(Thread.currentThread()));
          interrupted.complete(Thread.currentThread().isInterrupted());
        });

    finishPermits.release(FetchExecutor.MAX_CONCURRENT_FETCHES);

    assertThat(threadReused.get()).isTrue();
    assertThat(interrupted.get()).isFalse();
  }
}
