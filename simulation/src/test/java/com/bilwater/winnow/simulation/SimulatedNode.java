package com.bilwater.winnow.simulation;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A machine with one server process, which a {@link FaultSchedule} restarts.
 *
 * @param <S> the service that the process runs
 */
public abstract class SimulatedNode<S> {
  private final SimulatedMachine machine;
  private SimulatedProcess process;
  private @Nullable S service;
  private boolean reserved;

  protected SimulatedNode(SimulatedMachine machine) {
    this.machine = machine;
  }

  /** Runs on a thread of the new process, and again a second after an {@link IOException}. */
  protected abstract S startService() throws Exception;

  /** Starts a new process, and returns before it serves. */
  public final void startProcess() {
    service = null;
    process = machine.startProcess();
    process.startAction(this::startWithRetries);
  }

  private void startWithRetries() throws Exception {
    while (service == null) {
      try {
        service = startService();
      } catch (IOException _) {
        process.sleep(Duration.ofSeconds(1));
      }
    }
  }

  /** Returns whether the caller may apply a fault, because no other one is active on this node. */
  public final boolean tryReserveNode() {
    boolean free = !reserved;
    reserved = true;
    return free;
  }

  public final void releaseNode() {
    reserved = false;
  }

  public final SimulatedMachine getMachine() {
    return machine;
  }

  public final SimulatedProcess getProcess() {
    return process;
  }

  public final String getAddress() {
    return machine.getHost().getName() + ":7000";
  }

  /** Returns the service of the latest process, once that has started. */
  public final @Nullable S findService() {
    return service;
  }
}
