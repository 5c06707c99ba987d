package com.bilwater.winnow.simulation;

import com.bilwater.winnow.simulation.network.SimulatedNetwork;
import com.bilwater.winnow.simulation.scheduler.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Machines with disks and a network, on which real code runs in virtual time. The whole run is a
 * function of the seed. See journal/node-runtime.md.
 */
public final class Simulation {

  private static final Duration TIME_LIMIT = Duration.ofHours(6);

  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private long actionEventCount = Long.MAX_VALUE;
  private Runnable eventAction = () -> {};

  /** Starts nodes, injects faults and checks invariants, on a simulated thread. */
  @FunctionalInterface
  public interface Scenario {
    void runScenario(Simulation simulation) throws Exception;
  }

  /**
   * The summary of a run, which is equal for each replay.
   *
   * @param traceHash covers the time and source of every event, and each {@link #traceValue}
   */
  public record Outcome(long traceHash, long eventCount, Duration virtualTime) {}

  private Simulation(long seed) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    random = scheduler.createSource().getRandom();
  }

  /**
   * Runs until {@code scenario} returns, and kills all processes.
   *
   * @throws AssertionError that names the seed, if any thread ends with an exception or the
   *     scenario does not return within 6 virtual hours
   */
  public static Outcome runSeed(long seed, Scenario scenario) {
    Simulation simulation = new Simulation(seed);
    Scheduler scheduler = simulation.scheduler;
    try {
      simulation.runToCompletion(scenario);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "Seed %d failed at %s: %s".formatted(seed, simulation.getElapsedTime(), e.getMessage()),
          e);
    } finally {
      simulation.machines.forEach(SimulatedMachine::powerOff);
    }
    return new Outcome(
        scheduler.getTraceHash(), scheduler.getEventCount(), simulation.getElapsedTime());
  }

  /** Adds a machine with an empty disk, which the others reach as {@code hostName}. */
  public SimulatedMachine addMachine(String hostName) {
    machines.add(new SimulatedMachine(scheduler, network.addHost(hostName)));
    return machines.getLast();
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the generator of the scenario's own choices. */
  public RandomGenerator getRandom() {
    return random;
  }

  public Duration getElapsedTime() {
    return Duration.ofNanos(scheduler.getTimeNanos());
  }

  public long getEventCount() {
    return scheduler.getEventCount();
  }

  /**
   * Runs {@code action}, which must not block, after {@code eventCount} further events. It replaces
   * an earlier one.
   */
  public void runAfterEvents(long eventCount, Runnable action) {
    actionEventCount = Math.max(eventCount, getEventCount() + eventCount);
    eventAction = action;
  }

  /** Adds an observation to the trace hash, so that a replay must repeat it. */
  public void traceValue(long value) {
    scheduler.traceValue(value);
  }

  private void runToCompletion(Scenario scenario) {
    AtomicBoolean finished = new AtomicBoolean();
    Thread thread =
        addMachine("scenario")
            .startProcess()
            .startAction(
                () -> {
                  scenario.runScenario(this);
                  finished.set(true);
                });
    BooleanSupplier condition =
        () -> {
          if (getEventCount() >= actionEventCount) {
            actionEventCount = Long.MAX_VALUE;
            eventAction.run();
          }
          return finished.get();
        };
    if (!scheduler.runUntil(condition, TIME_LIMIT)) {
      var failure = new AssertionError("The scenario is deadlocked or exceeds " + TIME_LIMIT);
      failure.setStackTrace(thread.getStackTrace());
      throw failure;
    }
  }
}
