package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** One execution of a task on one worker. */
final class TaskAttempt {
  final long id;
  final Task task;
  final WorkerState worker;
  final Task.Resources resources;
  final long launchMillis;
  final Map<OutputKind, List<Block>> streams = new EnumMap<>(OutputKind.class);

  /** The last state that the worker reported; UNKNOWN until it confirms the start. */
  AttemptStatus.State state = AttemptStatus.State.UNKNOWN;

  long runMillis;
  long progress;
  long progressMillis;
  long statusMillis;
  boolean cancelled;

  TaskAttempt(long id, Task task, WorkerState worker, long launchMillis) {
    this.id = id;
    this.task = task;
    this.worker = worker;
    this.launchMillis = launchMillis;
    resources = task.getResources();
    progressMillis = launchMillis;
  }
}
