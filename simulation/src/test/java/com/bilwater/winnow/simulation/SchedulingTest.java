package com.bilwater.winnow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.runtime.NodeLocal;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SchedulingTest {
  @Test
  void seedDeterminesTheOrderOfThreads() {
    Set<List<Integer>> orders = new HashSet<>();
    for (long seed = 0; seed < 100; seed++) {
      List<Integer> order = new ArrayList<>();
      List<Integer> replayedOrder = new ArrayList<>();

      var outcome = Simulation.runSeed(seed, _ -> wakeThreadsInHashOrder(order));

      assertThat(Simulation.runSeed(seed, _ -> wakeThreadsInHashOrder(replayedOrder)))
          .isEqualTo(outcome);
      assertThat(replayedOrder).isEqualTo(order);
      orders.add(order);
    }
    assertThat(orders).hasSize(100);
  }

  @Test
  void pausedProcessRunsItsOverdueTimersAfterItResumes() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedProcess process = simulation.addMachine("a").startProcess();
          Future<Long> sleptNanos =
              process.submitTask(
                  () -> {
                    long startNanos = process.getTimeNanos();
                    process.sleep(Duration.ofSeconds(2));
                    return process.getTimeNanos() - startNanos;
                  });
          sleepSeconds(1);
          process.pause();
          sleepSeconds(59);
          assertThat(sleptNanos.isDone()).isFalse();

          process.resume();

          assertThat(sleptNanos.get() / 1e9).isBetween(59.9, 60.1);
        });
  }

  @Test
  void killedProcessRunsNoMoreCodeAndItsSuccessorHasNewState() {
    NodeLocal<AtomicInteger> counter = new NodeLocal<>(AtomicInteger::new);
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedMachine machine = simulation.addMachine("a");
          SimulatedProcess process = machine.startProcess();
          Semaphore permits = new Semaphore(0);
          List<String> steps = new ArrayList<>();
          process.startAction(
              () -> {
                try {
                  steps.add("start " + counter.getValue().incrementAndGet());
                  permits.acquire();
                } finally {
                  steps.add("end");
                }
              });
          sleepSeconds(1);

          process.kill();
          permits.release();
          sleepSeconds(1);

          assertThat(steps).containsExactly("start 1");
          assertThat(machine.startProcess().submitTask(counter::getValue).get()).hasValue(0);
        });
  }

  @Test
  void wallClockStepLeavesTheMonotonicClockAlone() {
    Simulation.runSeed(
        1,
        simulation -> {
          SimulatedMachine machine = simulation.addMachine("a");
          SimulatedProcess process = machine.startProcess();
          long wallMillis = process.getWallTimeMillis();
          long timeNanos = process.getTimeNanos();

          machine.stepWallClock(Duration.ofHours(-1));

          assertThat(process.getWallTimeMillis()).isEqualTo(wallMillis - 3_600_000);
          assertThat(process.getTimeNanos()).isEqualTo(timeNanos);
          assertThat(NodeRuntime.getCurrent().getWallTimeMillis()).isEqualTo(wallMillis);
        });
  }

  @Test
  void exceptionOfAnyThreadNamesTheSeed() {
    assertFailure(
        "Seed 7 failed at",
        _ -> {
          NodeRuntime.getCurrent().startVirtualThread(() -> List.of().getFirst());
          sleepSeconds(1);
        });
  }

  @Test
  void deadlockFails() {
    assertFailure("deadlocked", _ -> new CountDownLatch(1).await());
  }

  @Test
  void waitOnTheRealClockFails() {
    assertFailure("waits on the real clock", _ -> Thread.sleep(Duration.ofMinutes(1)));
  }

  @Test
  void threadOutsideTheRuntimeFails() {
    assertFailure("started a virtual thread directly", _ -> Thread.startVirtualThread(() -> {}));
  }

  @Test
  void stateThatOutlivesASimulationFails() {
    Semaphore staticPermits = new Semaphore(0);
    Simulation.runSeed(
        1,
        _ -> {
          NodeRuntime.getCurrent().startVirtualThread(staticPermits::acquireUninterruptibly);
          sleepSeconds(1);
        });

    assertFailure("of another simulation", _ -> staticPermits.release());
  }

  @Test
  void waitInsideAContendedMonitorFails() {
    AtomicLong monitor = new AtomicLong();
    SimulatedProcess.Action action =
        () -> {
          synchronized (monitor) {
            sleepSeconds(1);
          }
        };
    assertFailure(
        "needs a monitor whose owner is waiting",
        simulation -> {
          simulation.addMachine("a").startProcess().startAction(action);
          action.runAction();
          sleepSeconds(2);
        });
  }

  private static void assertFailure(String expectedMessage, Simulation.Scenario scenario) {
    assertThatThrownBy(() -> Simulation.runSeed(7, scenario))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(expectedMessage);
  }

  /** Wakes threads in the order of identity hash codes, which differs between runs. */
  private static void wakeThreadsInHashOrder(List<Integer> order) throws InterruptedException {
    NodeRuntime runtime = NodeRuntime.getCurrent();
    Set<Semaphore> semaphores = new HashSet<>();
    for (int index = 0; index < 12; index++) {
      Semaphore semaphore = new Semaphore(0);
      semaphores.add(semaphore);
      int threadIndex = index;
      runtime.startVirtualThread(
          () -> {
            semaphore.acquireUninterruptibly();
            order.add(threadIndex);
          });
    }
    sleepSeconds(1);
    semaphores.forEach(Semaphore::release);
    sleepSeconds(1);
  }

  private static void sleepSeconds(long seconds) throws InterruptedException {
    NodeRuntime.getCurrent().sleep(Duration.ofSeconds(seconds));
  }
}
