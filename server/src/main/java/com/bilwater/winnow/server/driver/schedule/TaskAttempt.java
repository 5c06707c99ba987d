package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.Provenance;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.output.AttemptOutput;
import org.jspecify.annotations.Nullable;

/** One execution of a task on one worker. */
public final class TaskAttempt {
  final long id;

  /** Changes once, when a planned task replaces an {@link OrphanTask}. */
  Task task;

  final WorkerState worker;
  final Task.Resources resources;
  final long launchMillis;
  final long workerIncarnation;

  /** The cores of its worker that it uses. */
  final int slotCount;

  public final AttemptOutput output;

  /** The records that may wait for a remote write, charged to the machine. */
  long writeBufferRecords;

  /** The part of its machine's share for blocks that the attempt's readers use. */
  long prefetchRecords;

  /** Chosen when the attempt is first sent, and dropped once its worker has it. */
  @Nullable Provenance provenance;

  @Nullable WriteGrant initialGrant;
  int grantCount;
  @Nullable WriteGrant lastGrant;

  /** The consecutive requests for a grant that have reported no block. */
  int unusedGrantCount;

  /** The last state that the worker reported; UNKNOWN until it confirms the start. */
  AttemptStatus.State state = AttemptStatus.State.UNKNOWN;

  long runMillis;
  long progress;
  long progressMillis;
  long statusMillis;

  /** When a status first showed progress since an earlier one, or -1. */
  long firstProgressMillis = -1;

  boolean cancelled;

  /** Whether an earlier driver started it. Its task does not count its failure. */
  boolean inherited;

  /**
   * Whether it was started on a degraded worker, so that its task neither waits for it nor fails
   * with it.
   */
  boolean optional;

  /** Whether its worker held most of the input at the launch. */
  boolean readsLocally;

  /** Set if it loads the parts of another worker. */
  @Nullable RemoteLoadWindow remoteLoadWindow;

  /** Whether it was given an input that only a degraded worker holds. */
  boolean readsFromDegradedWorker;

  /** Whether a new attempt could read that input from a healthy worker. */
  boolean inputsReplaced;

  /** The idle worker that gets the task if this attempt can be dequeued before it starts. */
  @Nullable WorkerState moveTarget;

  TaskAttempt(long id, Task task, WorkerState worker, Task.Resources resources, long launchMillis) {
    this.id = id;
    this.task = task;
    this.worker = worker;
    this.launchMillis = launchMillis;
    workerIncarnation = worker.getInfo().incarnation();
    this.resources = resources;
    // A background attempt must not keep a later scan from the worker that holds its input.
    slotCount =
        task.background
            ? 0
            : Math.clamp(resources.maxThreadCount(), 1, worker.getInfo().slotCount());
    progressMillis = launchMillis;
    output = new AttemptOutput(worker, task.stage.durable);
  }

  /** Returns the run time if nothing has changed since the last status. A late start counts too. */
  long estimateRunMillis(long nowMillis) {
    return switch (state) {
      case UNKNOWN -> nowMillis - launchMillis;
      case RUNNING -> runMillis + nowMillis - statusMillis;
      default -> 0;
    };
  }

  /** Returns the time between the first and the last status that showed progress. */
  long getProductiveMillis() {
    return firstProgressMillis < 0 ? 0 : progressMillis - firstProgressMillis;
  }

  /** Returns the records for which the machine is charged until the attempt ends. */
  long getBufferedRecords() {
    return resources.bufferedRecords() + writeBufferRecords;
  }
}
