package com.bilwater.winnow.algorithms.matching;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;

/** The prefetch limits of a sequential reader. {@code byteCount} is a multiple of the alignment. */
record ScanBuffer(int byteCount, long recordCount) {
  /** Opens the concatenation of a task's inputs from {@code firstInput} on. */
  RecordReader openInputs(TaskContext context, int firstInput) {
    return context.openInputs(firstInput, context.getInputs().size(), byteCount, recordCount);
  }
}
