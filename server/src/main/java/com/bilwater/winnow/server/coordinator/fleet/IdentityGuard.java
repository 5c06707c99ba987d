package com.bilwater.winnow.server.coordinator.fleet;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.WorkerEntry;
import com.bilwater.winnow.server.coordinator.catalog.WorkerTable;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Tells a restarted worker from a clone of a running one, which may have the same id, machine id,
 * data directory and even address. A rejection is not permanent: the worker keeps trying, and
 * registers once the other process is late with its heartbeats.
 */
public final class IdentityGuard {

  private final WorkerTable workers;
  private final LeaderEnvironment environment;
  private final FailureDetector detector;
  private final Map<String, Long> replacedIncarnationsById = new HashMap<>();

  public IdentityGuard(
      WorkerTable workers, LeaderEnvironment environment, FailureDetector detector) {
    this.workers = workers;
    this.environment = environment;
    this.detector = detector;
  }

  /** Calls {@code onConflict} if another running process has the worker's id. */
  public void checkRegistration(
      WorkerInfo worker, Runnable onAdmitted, Consumer<Reason> onConflict) {
    WorkerEntry entry = workers.findWorker(worker.id());
    if (entry == null
        || entry.down()
        || detector.isLate(entry)
        || entry.getInfo().incarnation() == worker.incarnation()) {
      onAdmitted.run();
      return;
    }
    WorkerInfo previous = entry.getInfo();
    Reason conflict =
        new Reason(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "Worker id %s is in use by process %d at %s; give each worker its own id, machine id and empty data directory"
                .formatted(worker.id(), entry.registration().pid(), previous.address()));
    if (!previous.address().equals(worker.address())) {
      environment.callWorker(
          previous,
          new Message.Ack(),
          detector.getTimeouts().getProbeMillis(),
          reply -> {
            if (reply.equals(new Message.Unreachable(false))) {
              onAdmitted.run();
            } else {
              onConflict.accept(conflict);
            }
          });
    } else if (Objects.equals(replacedIncarnationsById.get(worker.id()), worker.incarnation())) {
      // The process that seemed to have restarted is still running.
      onConflict.accept(conflict);
    } else {
      replacedIncarnationsById.put(worker.id(), previous.incarnation());
      onAdmitted.run();
    }
  }
}
