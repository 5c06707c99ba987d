package com.bilwater.winnow.algorithms.msf;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeSorter;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.List;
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
  private final @Nullable ContractionFilter contractionFilter;
  private final @Nullable LabelTable labels;
  private boolean forestBuffered;

  ScanTask(
      MsfTask task,
      Operation.Scan scan,
      TaskContext context,
      TaskOutput output,
      @Nullable LabelTable labels) {
    this.task = task;
    this.scan = scan;
    this.context = context;
    this.output = output;
    this.labels = labels;
    chunk = new EdgeBuffer(context.getMemory(), task.groups().domain(), scan.chunkCapacity());
    sorter = new EdgeSorter(chunk, context::checkCancellation);
    chunkWriter =
        new ChunkWriter(
            context, task.groups().withGroupCount(task.outputGroupCount()), chunk, output);
    filter =
        scan.pruned()
            ? new SpanningForestFilter(
                task,
                new UnionFind(
                    new VertexTable(
                        context.getMemory(),
                        task.scope().getForestDomain(scan.getChunkDomain(task.groups())))),
                labels,
                this::acceptForestEdges)
            : null;
    contractionFilter = labels == null ? null : new ContractionFilter(context.getMemory(), labels);
  }

  /** Returns the components of the last forest, unless the scan does not prune. */
  List<UnionFind> getComponents() {
    return filter == null ? List.of() : List.of(filter.getComponents());
  }

  void scanInputs() {
    readInputs();
    finishChunk(false);
  }

  /** Returns the sorted forest of the inputs, for a scan that carries it. Writes no output. */
  EdgeBuffer scanIntoChunk() {
    readInputs();
    finishChunk(true);
    return chunk;
  }

  private void readInputs() {
    PrefixExtension extension = task.extension();
    if (extension == null) {
      scan.scanner().readInputs(context, task.weightedInput(), this::addEdges);
      return;
    }
    int[] indexes = new int[EdgeBatch.MAX_CAPACITY];
    scan.scanner()
        .readLightEdges(
            context,
            task.weightedInput(),
            extension::maxKey,
            extension.inputFraction(),
            edges -> {
              requireNonNull(labels).removeInnerEdges(edges);
              edges.keepEdgesBefore(task.end(), indexes);
              task.weightRange().removeExcludedEdges(edges);
              addOuterEdges(edges);
            });
  }

  private void addEdges(EdgeBatch edges) {
    if (labels != null) {
      labels.removeInnerEdges(edges);
    }
    if (scan.pruned() && !task.weightRange().includesAllEdges(edges)) {
      markExcludedEdges(edges);
    }
    addOuterEdges(edges);
  }

  private void addOuterEdges(EdgeBatch edges) {
    if (contractionFilter != null) {
      contractionFilter.pruneEdges(edges);
    }
    for (int next = chunk.appendEdges(edges, 0); next < edges.getSize(); ) {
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
