package com.bilwater.winnow.simulation;

import com.bilwater.winnow.simulation.disk.SimulatedDisk;
import com.bilwater.winnow.simulation.network.NetworkHost;
import com.bilwater.winnow.simulation.scheduler.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A disk, a network interface, a wall clock and the processes that share them. */
public final class SimulatedMachine {
  private static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  private final Scheduler scheduler;
  private final NetworkHost host;
  private final SimulatedDisk disk;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private long clockOffsetMillis;

  SimulatedMachine(Scheduler scheduler, NetworkHost host) {
    this.scheduler = scheduler;
    this.host = host;
    disk = new SimulatedDisk(scheduler, this::getWallTimeMillis);
  }

  /** Powers the machine on if it is off, and returns a process without threads. */
  public SimulatedProcess startProcess() {
    host.powerOn();
    processes.removeIf(SimulatedProcess::isKilled);
    processes.add(new SimulatedProcess(scheduler, this));
    return processes.getLast();
  }

  /** Kills all processes without closing their connections, and loses unsynced writes. */
  public void losePower() {
    powerOff();
    disk.losePower();
  }

  /** Moves the wall clock, backwards if {@code step} is negative. */
  public void stepWallClock(Duration step) {
    clockOffsetMillis += step.toMillis();
  }

  public NetworkHost getHost() {
    return host;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  void powerOff() {
    host.powerOff();
    processes.forEach(SimulatedProcess::kill);
  }

  long getWallTimeMillis() {
    return START_TIME.toEpochMilli() + clockOffsetMillis + scheduler.getTimeNanos() / 1_000_000;
  }
}
