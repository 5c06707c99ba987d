package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ParallelLoopsTest {
  private final ParallelLoops loops = new ParallelLoops(4, Thread.ofPlatform().daemon().factory());

  @Test
  void visitsEachIndexOnce() {
    for (int count = 1; count < 500; count++) {
      int[] visitCounts = new int[count];
      loops.runLoop(count, 8, index -> visitCounts[index]++);
      assertThat(visitCounts).containsOnly(1);
    }
  }

  @Test
  void finishesWithTheHelpersThatCouldStart() {
    var permits = new Semaphore(1);
    var limitedLoops =
        new ParallelLoops(
            4,
            action -> {
              if (!permits.tryAcquire()) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              return Thread.ofPlatform().daemon().unstarted(action);
            });
    int[] visitCounts = new int[500];

    limitedLoops.runLoop(visitCounts.length, 4, index -> visitCounts[index]++);

    assertThat(visitCounts).containsOnly(1);
  }

  @Test
  void throwsOnlyAfterAllThreadsHaveLeftTheBody() {
    for (int trial = 0; trial < 100; trial++) {
      AtomicInteger activeCount = new AtomicInteger();
      IntConsumer body =
          index -> {
            if (index == 7) {
              throw new IllegalStateException("index 7");
            }
            activeCount.incrementAndGet();
            LockSupport.parkNanos(200_000);
            activeCount.decrementAndGet();
          };
      assertThatThrownBy(() -> loops.runLoop(100, 4, body)).hasMessage("index 7");
      assertThat(activeCount).hasValue(0);
    }
  }
}
