package com.bilwater.winnow.algorithms.changes;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.core.data.RecordReader;
import java.util.function.LongPredicate;

/** Reads edges one at a time. It starts at the first. */
public final class EdgeCursor {
  private final EdgeBatch edges;
  private final LongPredicate batchReader;
  private long position;
  private int index;
  private boolean present;

  /** {@code batchReader} fills {@code edges} from a position on, and returns false at the end. */
  private EdgeCursor(EdgeBatch edges, LongPredicate batchReader) {
    this.edges = edges;
    this.batchReader = batchReader;
    present = batchReader.test(0);
  }

  /** Opens weighted records. */
  public static EdgeCursor openRecords(RecordReader records, int batchRows) {
    EdgeReader reader = new EdgeReader(true, batchRows);
    return new EdgeCursor(reader.getEdges(), _ -> reader.readEdges(records));
  }

  static EdgeCursor openBuffer(EdgeBuffer buffer) {
    EdgeBatch edges = new EdgeBatch(LinkSearch.STATE_PAGE_ROWS);
    return new EdgeCursor(
        edges,
        position -> {
          buffer.readEdges(
              position, (int) Math.min(edges.getCapacity(), buffer.getSize() - position), edges);
          return edges.getSize() > 0;
        });
  }

  public boolean hasEdge() {
    return present;
  }

  public Edge getEdge() {
    return edges.getEdge(index);
  }

  /** Returns the number of edges before the current one. */
  public long getPosition() {
    return position;
  }

  public void skipEdge() {
    position++;
    if (++index == edges.getSize()) {
      index = 0;
      present = batchReader.test(position);
    }
  }
}
