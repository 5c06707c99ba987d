package com.bilwater.winnow.algorithms.pairs;

import com.bilwater.winnow.core.codec.RecordCodec;

/** The arguments of any task of a job that may combine pairs. */
sealed interface PairTask permits PairTask.Wrapped, SortTask, CombineTask {
  /** A task of the wrapped algorithm. */
  @SuppressWarnings("ArrayRecordComponent")
  record Wrapped(byte[] arguments) implements PairTask {}

  default byte[] encodeArguments() {
    return RecordCodec.encode(PairTask.class, this);
  }
}
