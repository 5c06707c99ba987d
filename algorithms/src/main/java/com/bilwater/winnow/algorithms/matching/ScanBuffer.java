package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.function.Consumer;

/** The prefetch limits of a sequential reader. {@code byteCount} is a multiple of the alignment. */
record ScanBuffer(int byteCount, long recordCount) {
  /** Opens the concatenation of a task's inputs from {@code firstInput} on. */
  RecordReader openInputs(TaskContext context, int firstInput) {
    return context.openInputs(firstInput, context.getInputs().size(), byteCount, recordCount);
  }

  /** Passes a reader of a range of the inputs to {@code body}, and then frees its buffer. */
  void readInputs(TaskContext context, int fromIndex, int toIndex, Consumer<RecordReader> body) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader = context.openInputs(fromIndex, toIndex, byteCount, recordCount)) {
      body.accept(reader);
    }
    context.getMemory().releaseTo(allocatedBytes);
  }
}
