package com.bilwater.winnow.algorithms.msf;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.ParallelMerge;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.ThreadStates;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs a task that reduces its inputs to forests, by a scan or a merge. */
final class ForestTask {
  private final MsfTask task;
  private final TaskContext context;
  private final TaskOutput output;

  /** Present if the scope is a contraction, whose union-find structure is indexed by label. */
  private final @Nullable LabelTable labels;

  ForestTask(MsfTask task, TaskContext context) {
    this.task = task;
    this.context = context;
    output = new TaskOutput(task, context);
    labels =
        task.scope() instanceof Scope.Contraction contraction
            ? LabelTable.readBroadcast(context, contraction)
            : null;
  }

  /** Returns the encoded summary. */
  byte[] scanInputs(Operation.Scan scan) {
    ScanTask scanTask = new ScanTask(task, scan, context, output, labels);
    scanTask.scanInputs();
    return finishTask(scanTask.getComponents());
  }

  /** Reduces each split to a forest in memory, and merges those. Returns the encoded summary. */
  byte[] scanSplits(Operation.SplitScan splitScan) {
    List<EdgeBuffer> forests =
        task.splits()
            .runSplits(
                context,
                splitScan.getSplitBytes(task.groups()),
                split ->
                    new ScanTask(
                            task,
                            splitScan.scan(),
                            split,
                            output,
                            requireNonNull(labels).createView())
                        .scanIntoChunk());
    ParallelForestFilter forest = createParallelFilter(splitScan.threadCount());
    ParallelMerge.mergeBuffers(context, task.groups().domain(), forests, forest);
    output.endRun();
    return finishTask(forest.getComponents());
  }

  /**
   * Joins the edges of the splits, and then merges the other inputs. Returns the encoded summary.
   */
  byte[] mergeInputs(Operation.Merge merge) {
    VertexDomain domain = task.groups().domain();
    RangeFilter range = new RangeFilter(task);
    List<UnionFind> components;
    if (merge.threadCount() == 1) {
      components = List.of(new UnionFind(createVertices()));
      SpanningForestFilter forest =
          new SpanningForestFilter(task, components.getFirst(), labels, this::writeEdges);
      joinSplits(merge, components, (edges, _) -> forest.joinEdges(edges));
      merge
          .merger()
          .mergeRuns(
              context, 0, domain, true, edges -> range.keepRange(edges, forest::joinEdges), forest);
    } else {
      ParallelForestFilter forest = createParallelFilter(merge.threadCount());
      components = forest.getComponents();
      joinSplits(merge, components, (edges, split) -> forest.joinEdges(split, edges));
      merge
          .merger()
          .mergeRunsInParallel(
              context,
              0,
              domain,
              true,
              (edges, thread) ->
                  range.keepRange(edges, preceding -> forest.joinEdges(thread, preceding)),
              merge.threadCount(),
              forest);
    }
    output.endRun();
    return finishTask(components);
  }

  private VertexTable createVertices() {
    return VertexTable.createInParallel(
        context, task.scope().getForestDomain(task.groups().getPartitionDomain()));
  }

  private ParallelForestFilter createParallelFilter(int threadCount) {
    return new ParallelForestFilter(task, createVertices(), labels, threadCount, this::writeEdges);
  }

  private void writeEdges(EdgeBatch edges) {
    output.writeEdges(edges, task.partition());
  }

  /** Takes one view of the components per split. */
  private void joinSplits(
      Operation.Merge merge, List<UnionFind> components, ObjIntConsumer<EdgeBatch> joinEdges) {
    InputScanner scanner = merge.joinScanner();
    VertexDomain domain = task.groups().domain();
    int pageRows = merge.merger().pageRows();
    if (!JoinRuns.hasJoinRuns(context)) {
      readSplits(
          scanner,
          (split, index) ->
              scanner.readInputs(split, true, edges -> joinEdges.accept(edges, index)));
    } else if (domain.isDense()) {
      List<BitmapJoiner> joiners = BitmapJoiner.createJoiners(components, domain.minId());
      int batchRows = Math.min(pageRows, BitmapJoiner.BATCH_ROWS);
      readSplits(
          scanner,
          (split, index) ->
              JoinRuns.readEdges(
                  domain, scanner, pageRows, batchRows, split, joiners.get(index)::joinEdges));
      BitmapJoiner.finishJoins(context, joiners);
    } else {
      readSplits(
          scanner,
          (split, index) ->
              JoinRuns.readEdges(
                  domain,
                  scanner,
                  pageRows,
                  scanner.batchRows(),
                  split,
                  edges -> joinEdges.accept(edges, index)));
    }
  }

  private void readSplits(InputScanner scanner, ObjIntConsumer<TaskContext> readSplit) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    task.splits().forEachSplit(context, scanner.readerBytes(), readSplit);
    context.getMemory().releaseTo(allocatedBytes);
  }

  /** Takes each thread's view of the last forest's components; none if the task does not prune. */
  private byte[] finishTask(List<UnionFind> components) {
    if (components.isEmpty() || !task.isLastStage()) {
      return output.encodeSummary(task.end(), List.of());
    }
    long vertexCount =
        labels == null ? UnionFind.countSeenVertices(components) : labels.getVertexCount();
    return RecordCodec.encode(
        MsfTask.Summary.class,
        new MsfTask.Summary(
            vertexCount,
            output.getExactWeight().toByteArray(),
            task.writesLabels()
                ? new LabelWriter(
                        task.groups().domain(), labels, new ThreadStates<>(context, components))
                    .writeLabels(vertexCount)
                : null));
  }
}
