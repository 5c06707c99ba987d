package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.algorithms.attributes.MissingVertexException;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task of the wrapped algorithm.
 *
 * @param plan null if the stored ids are the job's integer ids
 * @param inputRunCount the wrapped task's inputs; the bindings of their load tasks follow them
 * @param sideNames the side inputs whose vertex ids are stored as text
 */
record GraphTask(
    byte[] arguments,
    @Nullable DictionaryPlan plan,
    int inputRunCount,
    NameHash hash,
    List<SideNames> sideNames)
    implements NameTask {
  /** Enlarges one reader buffer to hold a page of names. */
  static final int EXTRA_MEMORY_BYTES = TaskContext.MIN_READ_BUFFER_BYTES;

  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    try {
      return graphAlgorithm.runTask(
          arguments,
          plan == null && sideNames.isEmpty()
              ? context
              : IntegerIdContext.wrapContext(context, this));
    } catch (MissingVertexException e) {
      return MissingNameTask.encodeSummary(e.findUnresolvedId().orElseThrow(() -> e));
    }
  }
}
