package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.algorithms.graph.EdgeSorter;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Operation.Scan}. Its output depends only on the records, not on batches. */
final class ScanTask {
  private final MsfTask task;
  private final Operation.Scan scan;
  private final TaskContext context;
  private final TaskOutput output;
  private final EdgeBuffer chunk;
  private final EdgeSorter sorter;
  private final ChunkWriter chunkWriter;
  private final @Nullable SpanningForestFilter filter;
  private boolean forestBuffered;
  private boolean chunkOverflowed;

  ScanTask(MsfTask task, Operation.Scan scan, TaskContext context, TaskOutput output) {
    this.task = task;
    this.scan = scan;
    this.context = context;
    this.output = output;
    chunk = new EdgeBuffer(context.getMemory(), task.groups().domain(), scan.chunkCapacity());
    sorter = new EdgeSorter(chunk, context::checkCancellation);
    chunkWriter =
        new ChunkWriter(
            context, task.groups().withGroupCount(task.outputGroupCount()), chunk, output);
    filter =
        scan.pruned()
            ? new SpanningForestFilter(
                task,
                new VertexTable(context.getMemory(), scan.getChunkDomain(task.groups())),
                this::acceptForestEdges)
            : null;
  }

  /** Processes all inputs, and returns the vertex count of the last forest. */
  long scanInputs() {
    if (scan.lightEdgeCount() > 0) {
      scanTwice(Objects.requireNonNull(filter));
    } else {
      readInputs(this::addEdges);
      finishChunk(false);
    }
    return filter == null ? 0 : filter.getVertexCount();
  }

  /**
   * Builds the forest of the lightest edges, then reads the others and buffers only those that it
   * does not reject. If they overflow the chunk, the scan continues as a single scan would.
   */
  private void scanTwice(SpanningForestFilter forest) {
    LightEdgeCollector collector =
        new LightEdgeCollector(
            chunk, Runs.countRecords(context.getInputs()), scan.lightEdgeCount());
    readInputs(collector::addEdges);
    forestBuffered = true;
    sorter.drainEdges(forest);
    long lightForestSize = chunk.getSize();
    readInputs(
        edges -> {
          edges.keepEdgesFrom(collector.getLimit());
          // After an overflow the forest has heavy edges, which must not reject lighter ones.
          if (!chunkOverflowed) {
            forest.pruneEdges(edges);
          }
          addEdges(edges);
        });
    if (chunkOverflowed) {
      finishChunk(false);
      return;
    }
    sorter.drainSuffix(lightForestSize, forest);
    if (scan.partitioned()) {
      chunkWriter.writeChunk();
    } else {
      chunkWriter.writeSingleRun(task.partition());
    }
  }

  private void readInputs(Consumer<EdgeBatch> consumer) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    EdgeReader reader = new EdgeReader(task.weightedInput(), scan.batchRows());
    try (RecordReader source =
        context.openInputs(
            0, context.getInputs().size(), scan.readerBytes(), scan.readerRecords())) {
      while (reader.readEdges(source)) {
        if (scan.pruned()) {
          markExcludedEdges(reader.getEdges());
        }
        consumer.accept(reader.getEdges());
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
  }

  private void addEdges(EdgeBatch edges) {
    for (int next = chunk.appendEdges(edges, 0); next < edges.getSize(); ) {
      chunkOverflowed = true;
      finishChunk(scan.carriesForest(task.groups()));
      next = chunk.appendEdges(edges, next);
    }
  }

  private void markExcludedEdges(EdgeBatch edges) {
    for (int index = 0; index < edges.getSize(); index++) {
      if (!task.weightRange().includesEdge(edges, index)) {
        edges.getKeys()[index] = task.excludedKey();
      }
    }
  }

  private void finishChunk(boolean carryForest) {
    if (filter != null) {
      forestBuffered = carryForest || scan.partitioned();
      filter.resetForest();
      sorter.drainEdges(filter);
    }
    if (scan.partitioned() && !carryForest) {
      chunkWriter.writeChunk();
    }
    output.endRun();
  }

  private void acceptForestEdges(EdgeBatch edges) {
    if (forestBuffered) {
      chunk.appendEdges(edges, 0);
    } else {
      output.writeEdges(edges, task.partition());
    }
  }
}
