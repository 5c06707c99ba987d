package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * A task of the wrapped algorithm.
 *
 * @param plan null if the stored ids are the job's integer ids
 * @param inputRunCount the wrapped task's inputs; the bindings of their load tasks follow them
 * @param broadcastRunCount the wrapped algorithm's broadcast runs; the colliding names follow them
 */
record GraphTask(
    byte[] arguments, @Nullable DictionaryPlan plan, int inputRunCount, int broadcastRunCount)
    implements NameTask {
  /** Enlarges one reader buffer to hold a page of names. */
  static final int EXTRA_MEMORY_BYTES = TaskContext.MIN_READ_BUFFER_BYTES;

  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    return graphAlgorithm.runTask(
        arguments,
        plan == null
            ? context
            : IntegerIdContext.wrapContext(context, plan, inputRunCount, broadcastRunCount));
  }
}
