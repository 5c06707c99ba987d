package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.protocol.message.DiskChange;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import java.util.List;

/**
 * A worker in the catalog.
 *
 * @param drainJobId the last job submitted before the drain began; later jobs never use the worker
 * @param membershipVersion the version of the entry's latest change
 * @param diskChanges those since the last {@link CatalogRecord.ConfirmWorkers}, oldest first
 * @param drainMillis the cluster time at which the drain began; 0 before release 5.0.0
 */
public record WorkerEntry(
    MembershipMessage.RegisterWorker registration,
    boolean down,
    Mode mode,
    long drainJobId,
    long membershipVersion,
    List<DiskChange> diskChanges,
    long drainMillis) {
  /**
   * What the operator has requested. A removed worker stays as a tombstone, so views learn of it.
   */
  public enum Mode {
    ACTIVE,
    DRAINING,
    REMOVED
  }

  public String getId() {
    return registration.worker().id();
  }

  public WorkerProcess getProcess() {
    return new WorkerProcess(getId(), registration.worker().incarnation());
  }

  /**
   * Returns whether this entry has the process of {@code worker}, with its mounts or later ones.
   */
  public boolean hasRegistered(WorkerInfo worker) {
    return registration.worker().incarnation() == worker.incarnation()
        && registration.worker().mountVersion() >= worker.mountVersion();
  }

  public WorkerInfo.State getState() {
    if (down) {
      return mode == Mode.REMOVED ? WorkerInfo.State.REMOVED : WorkerInfo.State.DOWN;
    }
    return mode == Mode.ACTIVE ? WorkerInfo.State.UP : WorkerInfo.State.DRAINING;
  }

  /** Returns whether the worker is a member, and has an unconfirmed disk change. */
  public boolean hasChangedDisk() {
    return mode != Mode.REMOVED && !diskChanges.isEmpty();
  }

  /** Returns the registered description with the current state. */
  public WorkerInfo getInfo() {
    WorkerInfo info = registration.worker();
    return info.state() == getState() && diskChanges.isEmpty()
        ? info
        : info.withCatalogState(
            getState(), mode == Mode.DRAINING ? drainJobId : null, drainMillis, diskChanges);
  }
}
