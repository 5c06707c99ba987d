package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.TaskContext;

/** The arguments and the code of one task of a {@link NamedVertexAlgorithm}. */
sealed interface NameTask
    permits CollectNamesTask,
        CollectSideNamesTask,
        DictionaryTask,
        GraphTask,
        MissingNameTask,
        RecountProgram.MergeTask,
        RecountProgram.SketchTask,
        ResolveNamesTask,
        SortCollisionsTask {
  /** Runs the task and returns its summary. */
  byte[] runTask(Algorithm graphAlgorithm, TaskContext context);

  default byte[] encodeArguments() {
    return RecordCodec.encode(NameTask.class, this);
  }
}
