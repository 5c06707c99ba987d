package com.bilwater.winnow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Runs a scenario under a range of seeds. The system properties {@code simulation.firstSeed} and
 * {@code simulation.seedCount} replace the range.
 */
public final class Seeds {
  private Seeds() {}

  /** Prints the speed and a hash of all traces, and then throws the first failure, if any. */
  public static void runSeeds(int defaultCount, Simulation.Scenario scenario) {
    long[] seeds = listSeeds(defaultCount);
    List<AssertionError> failures = new ArrayList<>();
    long startNanos = System.nanoTime();
    long eventCount = 0;
    long traceHash = 0;
    for (long seed : seeds) {
      try {
        Simulation.Outcome outcome = Simulation.runSeed(seed, scenario);
        eventCount += outcome.eventCount();
        traceHash = 31 * traceHash + outcome.traceHash();
      } catch (AssertionError failure) {
        System.out.println(failure.getMessage().replaceAll("\\s+", " "));
        failures.add(failure);
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%d of %d seeds failed; %.1f seeds/s, %.0f events/s, trace hash %016x%n",
        failures.size(), seeds.length, seeds.length / seconds, eventCount / seconds, traceHash);
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  /** Checks that each seed has the same outcome twice. */
  public static void replaySeeds(int defaultCount, Simulation.Scenario scenario) {
    for (long seed : listSeeds(defaultCount)) {
      assertThat(Simulation.runSeed(seed, scenario))
          .as("The replay of seed %d", seed)
          .isEqualTo(Simulation.runSeed(seed, scenario));
    }
  }

  private static long[] listSeeds(int defaultCount) {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    int count = Integer.getInteger("simulation.seedCount", defaultCount);
    return LongStream.range(firstSeed, firstSeed + count).toArray();
  }
}
