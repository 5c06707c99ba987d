package com.bilwater.winnow.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the seeded simulation. The system properties {@code simulation.firstSeed}, {@code
 * simulation.seedCount} and {@code simulation.threadCount} select other seeds.
 */
class SimulationTest {
  @Test
  void keepsInvariantsForEverySeed() throws InterruptedException {
    checkSeeds(500, Simulation.Scenario::selectScenario);
  }

  @Test
  void wideClusterKeepsInvariants() throws InterruptedException {
    checkSeeds(20, _ -> Simulation.Scenario.WIDE_CLUSTER);
  }

  @Test
  void fullDisksKeepInvariants() throws InterruptedException {
    checkSeeds(200, _ -> Simulation.Scenario.FULL_DISKS);
  }

  @Test
  void degradedWorkersKeepInvariants() throws InterruptedException {
    checkSeeds(50, _ -> Simulation.Scenario.DEGRADED_WORKERS);
  }

  @Test
  void replacedDisksNeverShortenAnInput() throws InterruptedException {
    checkSeeds(200, _ -> Simulation.Scenario.REPLACED_DISKS);
  }

  @Test
  void stoppedWorkersOfSharedMachinesKeepTheCap() throws InterruptedException {
    checkSeeds(60, _ -> Simulation.Scenario.SHARED_MACHINES);
  }

  private static void checkSeeds(
      int defaultSeedCount, LongFunction<Simulation.Scenario> scenarioBySeed)
      throws InterruptedException {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    int seedCount = Integer.getInteger("simulation.seedCount", defaultSeedCount);
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    List<Long> failedSeeds = new ArrayList<>();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Integer.getInteger("simulation.threadCount", 2))) {
      List<Future<Simulation.Outcome>> runs =
          LongStream.range(firstSeed, firstSeed + seedCount)
              .mapToObj(
                  seed ->
                      executor.submit(
                          () -> Simulation.runScenario(scenarioBySeed.apply(seed), seed)))
              .toList();
      for (int index = 0; index < seedCount; index++) {
        long seed = firstSeed + index;
        try {
          runs.get(index)
              .get()
              .jobOutcomes()
              .forEach(outcome -> outcomeCounts.merge(outcome, 1, Integer::sum));
        } catch (ExecutionException failure) {
          failedSeeds.add(seed);
          System.out.printf(
              "Seed %d (%s): %s%n", seed, scenarioBySeed.apply(seed), failure.getCause());
          if (seedCount == 1) {
            throw new AssertionError("Seed " + seed + " fails", failure.getCause());
          }
        }
      }
    }
    System.out.printf(
        "%d seeds, %d failed; job outcomes: %s%n", seedCount, failedSeeds.size(), outcomeCounts);
    assertEquals(
        List.of(),
        failedSeeds,
        "Replay a seed with -Dsimulation.firstSeed=SEED -Dsimulation.seedCount=1");
  }

  @Test
  void movingQueuedAttemptsWastesNone() throws InterruptedException {
    checkSeeds(100, _ -> Simulation.Scenario.FAULT_FREE);
  }

  @Test
  void replaysTheSameEventsFromASeed() {
    for (long seed = 0; seed < 20; seed++) {
      assertEquals(Simulation.runSeed(seed), Simulation.runSeed(seed), "Seed " + seed);
    }
  }
}
