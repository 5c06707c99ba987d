package com.bilwater.winnow.simulation.cluster;

import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.runtime.NodeLocal;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Lets a test see the tasks of a real algorithm, and give them a virtual duration. */
final class ObservedAlgorithm extends DelegatingAlgorithm {
  /** Runs on the task's thread, whose name identifies the task. */
  interface Observer {
    byte[] runTask(TaskContext context, Supplier<byte[]> task);
  }

  private static final NodeLocal<AtomicReference<Observer>> OBSERVER =
      new NodeLocal<>(() -> new AtomicReference<>((_, task) -> task.get()));

  ObservedAlgorithm(Algorithm algorithm) {
    super(algorithm);
  }

  /** Sets the observer of the calling thread's process. */
  static void setObserver(Observer observer) {
    OBSERVER.getValue().set(observer);
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    return OBSERVER.getValue().get().runTask(context, () -> super.runTask(arguments, context));
  }
}
