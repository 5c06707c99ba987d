package com.bilwater.winnow.algorithms.pairs;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeSorter;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.SortedEdgeSink;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.round.TaskPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The map task: sorts its rows in {@link PairOrder}, in chunks, and shuffles each chunk as one run
 * per partition.
 *
 * @param batchRows the rows of an input batch
 * @param pageRows the rows of an output page
 */
record SortTask(
    PairOrder order,
    int readerBytes,
    long readerRecords,
    int batchRows,
    long chunkCapacity,
    int pageRows,
    int partitionCount)
    implements PairTask {
  static final int ROW_BYTES = EdgeBuffer.getEdgeBytes(PairOrder.WORD_DOMAIN);

  long getMemoryBytes() {
    return readerBytes + TaskMemory.alignSize(chunkCapacity * ROW_BYTES);
  }

  TaskPlan createPlan(List<Run> inputs) {
    return new TaskPlan(
        encodeArguments(),
        inputs,
        getMemoryBytes(),
        readerRecords + batchRows + chunkCapacity + pageRows,
        1);
  }

  void sortRows(TaskContext context) {
    EdgeBuffer chunk = new EdgeBuffer(context.getMemory(), PairOrder.WORD_DOMAIN, chunkCapacity);
    EdgeSorter sorter = new EdgeSorter(chunk, context::checkCancellation);
    EdgeReader edgeReader = EdgeReader.createDirectedReader(batchRows);
    EdgeBatch edges = edgeReader.getEdges();
    RunWriter writer = new RunWriter(this, context);
    try (RecordReader reader =
        context.openInputs(0, context.getInputs().size(), readerBytes, readerRecords)) {
      while (edgeReader.readEdges(reader)) {
        order.encodeEdges(edges);
        for (int start = chunk.appendEdges(edges, 0);
            start < edges.getSize();
            start = chunk.appendEdges(edges, start)) {
          sorter.drainEdges(writer);
          writer.endRun();
        }
      }
    }
    sorter.drainEdges(writer);
    writer.endRun();
  }

  /** Starts a run wherever the partition of the sorted rows changes. */
  private static final class RunWriter implements SortedEdgeSink {
    private final SortTask task;
    private final TaskContext context;
    private final EdgeWriter writer;
    private final EdgeBatch slice = new EdgeBatch(EdgeBatch.MAX_CAPACITY);
    private @Nullable RecordWriter run;
    private int partition;

    RunWriter(SortTask task, TaskContext context) {
      this.task = task;
      this.context = context;
      writer = new EdgeWriter(true, task.pageRows);
    }

    @Override
    public void acceptEdges(EdgeBatch edges) {
      for (int row = 0; row < edges.getSize(); ) {
        if (getPartition(edges, row) != partition) {
          endRun();
          partition = getPartition(edges, row);
        }
        if (run == null) {
          run = context.startRun(OutputKind.SHUFFLE_RECORDS, partition);
        }
        int count = 0;
        while (row < edges.getSize() && getPartition(edges, row) == partition) {
          slice.copyEdge(count++, edges, row++);
        }
        slice.setSize(count);
        task.order.decodeEdges(slice);
        writer.writeEdges(slice, run);
      }
    }

    private int getPartition(EdgeBatch edges, int row) {
      return PairOrder.getPartition(edges.getKeys()[row], task.partitionCount);
    }

    void endRun() {
      if (run != null) {
        writer.flushPage(run);
        run = null;
      }
    }
  }
}
