package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.changes.ChangeWriter;
import com.bilwater.winnow.algorithms.changes.EdgeCursor;
import com.bilwater.winnow.algorithms.changes.LinkSearch;
import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightKeys;
import com.bilwater.winnow.algorithms.graph.WeightSum;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * The reduce task that turns the minimum forest into the one that prefers the previous links.
 *
 * <p>Reducing the weights of some edges brings no other edge into the forest. So Kruskal's
 * algorithm on the forest and those links gives the minimum forest of the whole graph with reduced
 * weights. The task holds the links, and streams the forest twice: to select edges, and to write
 * them with their true weights in the edge order.
 *
 * @param domain the vertices of the input
 * @param shuffleRunCount the inputs of the search; the forest follows them
 */
record KeepLinksTask(LinkSearch search, VertexDomain domain, int shuffleRunCount)
    implements ForestJobTask {
  /** The task's summary, with the {@linkplain WeightSum#getExactSum exact sum} of the weights. */
  @SuppressWarnings("ArrayRecordComponent")
  record Summary(byte[] weightSum, long addedCount) {}

  /** Receives the links and the forest's edges in a common order. */
  private interface EdgeVisitor {
    /** {@code index} numbers the links from 0, and the forest's edges after all links. */
    void visitEdge(Edge edge, long index);
  }

  /** Returns the memory of a task whose forest has {@code edgeCount} edges. */
  long getMemoryBytes(long edgeCount) {
    return search.getReduceBytes(
        TaskMemory.alignSize(search.linkCount() + edgeCount)
            + VertexTable.getRequiredBytes(domain)
            + search.readerBytes());
  }

  byte[] writeForest(TaskContext context) {
    ChangeWriter changes = new ChangeWriter(context);
    Supplier<EdgeCursor> links = search.mergeLinks(context, shuffleRunCount, changes);
    MemorySegment selectedFlags = selectEdges(context, links.get());
    RecordWriter run = context.startRun(OutputKind.ROUND_RECORDS, 0);
    EdgeWriter writer = new EdgeWriter(true, search.batchRows());
    EdgeBatch batch = new EdgeBatch(1);
    WeightSum weightSum = new WeightSum();
    mergeEdges(
        context,
        links.get(),
        (link, edge) -> link.compareTo(edge) <= 0,
        (edge, index) -> {
          boolean isLink = index < search.linkCount();
          if (selectedFlags.get(ValueLayout.JAVA_BOOLEAN, index)) {
            weightSum.addWeight(WeightKeys.decodeWeight(edge.key()));
            batch.setSingleEdge(edge);
            writer.writeEdges(batch, run);
            if (!isLink) {
              changes.writeAdded(edge);
            }
          } else if (isLink) {
            changes.writeRemoved(edge);
          }
        });
    writer.flushPage(run);
    return RecordCodec.encode(
        Summary.class, new Summary(weightSum.getExactSum().toByteArray(), changes.finishRun()));
  }

  /** Returns a flag for each index of an {@link EdgeVisitor}. */
  private MemorySegment selectEdges(TaskContext context, EdgeCursor links) {
    List<Run> inputs = context.getInputs();
    long edgeCount = Runs.countRecords(inputs.subList(shuffleRunCount, inputs.size()));
    MemorySegment flags =
        context.getMemory().allocateBytes("selected edges", search.linkCount() + edgeCount);
    VertexTable vertices = new VertexTable(context.getMemory(), domain);
    UnionFind components = new UnionFind(vertices);
    long[] ids = new long[2];
    int[] slots = new int[2];
    mergeEdges(
        context,
        links,
        (link, edge) -> LinkSearch.precedesEdge(link, edge, search.threshold()),
        (edge, index) -> {
          ids[0] = edge.lowerId();
          ids[1] = edge.higherId();
          vertices.findSlots(ids, 2, slots);
          flags.set(ValueLayout.JAVA_BOOLEAN, index, components.joinSets(slots[0], slots[1]));
        });
    return flags;
  }

  private void mergeEdges(
      TaskContext context,
      EdgeCursor links,
      BiPredicate<Edge, Edge> linkIsFirst,
      EdgeVisitor visitor) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    try (RecordReader reader =
        context.openInputs(
            shuffleRunCount,
            context.getInputs().size(),
            search.readerBytes(),
            search.readerRecords())) {
      EdgeCursor forest = EdgeCursor.openRecords(reader, search.batchRows());
      while (links.hasEdge() || forest.hasEdge()) {
        context.checkCancellation();
        if (links.hasEdge()
            && (!forest.hasEdge() || linkIsFirst.test(links.getEdge(), forest.getEdge()))) {
          visitor.visitEdge(links.getEdge(), links.getPosition());
          links.skipEdge();
        } else {
          visitor.visitEdge(forest.getEdge(), search.linkCount() + forest.getPosition());
          forest.skipEdge();
        }
      }
    }
    context.getMemory().releaseTo(allocatedBytes);
  }
}
