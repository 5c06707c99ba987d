package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.function.Consumer;

/**
 * Reads the inputs of a task in sequence.
 *
 * @param readerRecords the reader's prefetch limit
 */
record InputScanner(int readerBytes, long readerRecords, int batchRows) {
  long getBufferedRecords() {
    return readerRecords + batchRows;
  }

  /** Passes each batch to {@code consumer}, which may modify it. */
  void readInputs(TaskContext context, boolean weighted, Consumer<EdgeBatch> consumer) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    EdgeReader reader = new EdgeReader(weighted, batchRows);
    try (RecordReader source =
        context.openInputs(0, context.getInputs().size(), readerBytes, readerRecords)) {
      while (reader.readEdges(source)) {
        consumer.accept(reader.getEdges());
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
  }
}
