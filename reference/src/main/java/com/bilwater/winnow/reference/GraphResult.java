package com.bilwater.winnow.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a forest or matching in row order, and the conversion of input rows to edges with
 * the same ids. A string id becomes its number among the result's names.
 */
final class GraphResult {
  /** Checkers need not distinguish the names that are not in the result. */
  private static final long UNKNOWN_SOURCE = -1;

  private static final long UNKNOWN_TARGET = -2;

  private final @Nullable NameIndex names;
  private final EdgeList edges;

  /** Reads {@code table}, whose ids have the type of the input's. */
  GraphResult(BatchInput table) {
    names = table.getSchema().getTypes().getFirst() == ColumnType.STRING ? new NameIndex() : null;
    IntStream splitIndexes = IntStream.range(0, table.getSplitCount());
    edges =
        EdgeList.concatenateLists(
            (names == null ? splitIndexes.parallel() : splitIndexes)
                .mapToObj(splitIndex -> readSplit(table, splitIndex))
                .toList());
  }

  private EdgeList readSplit(BatchInput table, int splitIndex) {
    EdgeList part = new EdgeList();
    table.readSplit(
        splitIndex,
        batch -> {
          for (int index = 0; names != null && index < 2 * batch.getRowCount(); index++) {
            StringColumn column = batch.getStrings(index % 2);
            names.addName(
                column.getBytes(), column.getOffset(index / 2), column.getOffset(index / 2 + 1));
          }
          appendRows(batch, part);
        });
    part.setCapacity(part.size);
    return part;
  }

  EdgeList getEdges() {
    return edges;
  }

  /** Returns whether ids have an order. That of string ids depends on the job's seed. */
  boolean hasOrderedIds() {
    return names == null;
  }

  /** Compares an edge with a result edge in the order of {@link Edge}, as far as that is known. */
  int compareWithResult(EdgeList others, int otherIndex, int resultIndex) {
    return hasOrderedIds()
        ? others.compareEdges(otherIndex, edges, resultIndex)
        : Double.compare(others.weights[otherIndex], edges.weights[resultIndex]);
  }

  /** Appends the rows of {@code batch}; without a weight column each has weight 1. */
  void appendRows(RecordBatch batch, EdgeList target) {
    int rowCount = batch.getRowCount();
    if (target.size + rowCount > target.sources.length) {
      target.setCapacity(2 * target.size + rowCount);
    }
    if (names == null) {
      System.arraycopy(batch.getLongs(0), 0, target.sources, target.size, rowCount);
      System.arraycopy(batch.getLongs(1), 0, target.targets, target.size, rowCount);
    } else {
      appendNames(names, batch, target);
    }
    if (batch.getTypes().size() > 2) {
      System.arraycopy(batch.getDoubles(2), 0, target.weights, target.size, rowCount);
    } else {
      Arrays.fill(target.weights, target.size, target.size + rowCount, 1);
    }
    target.size += rowCount;
  }

  private static void appendNames(NameIndex names, RecordBatch batch, EdgeList target) {
    StringColumn sources = batch.getStrings(0);
    StringColumn targets = batch.getStrings(1);
    for (int row = 0; row < batch.getRowCount(); row++) {
      int sourceStart = sources.getOffset(row);
      int sourceEnd = sources.getOffset(row + 1);
      int targetStart = targets.getOffset(row);
      int targetEnd = targets.getOffset(row + 1);
      long sourceId = names.findName(sources.getBytes(), sourceStart, sourceEnd);
      long targetId = names.findName(targets.getBytes(), targetStart, targetEnd);
      if (targetId == NameIndex.ABSENT) {
        boolean selfLoop =
            Arrays.equals(
                sources.getBytes(),
                sourceStart,
                sourceEnd,
                targets.getBytes(),
                targetStart,
                targetEnd);
        targetId = selfLoop ? UNKNOWN_SOURCE : UNKNOWN_TARGET;
      }
      target.sources[target.size + row] = sourceId == NameIndex.ABSENT ? UNKNOWN_SOURCE : sourceId;
      target.targets[target.size + row] = targetId;
    }
  }

  /** Returns the id of a vertex in another result table. Call it before reading the input. */
  long registerVertex(String text) {
    if (names != null) {
      byte[] bytes = text.getBytes(UTF_8);
      return names.addName(bytes, 0, bytes.length);
    }
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new InvalidResultException("Result vertex '" + text + "' is not an integer id");
    }
  }

  String describeEdge(int resultIndex) {
    return describeEdge(edges.getEdge(resultIndex));
  }

  String describeEdge(Edge edge) {
    return "(%s, %s, weight %s)"
        .formatted(describeVertex(edge.lowerId()), describeVertex(edge.higherId()), edge.weight());
  }

  String describeVertex(long id) {
    if (names == null) {
      return Long.toString(id);
    }
    return id < 0 ? "a vertex that is not in the result" : names.getName((int) id);
  }

  /** Throws unless the rows ascend in the order of {@link #compareWithResult}. */
  void requireSortedRows() {
    OptionalInt index =
        IntStream.range(1, edges.size)
            .parallel()
            .filter(row -> compareWithResult(edges, row - 1, row) > 0)
            .findFirst();
    if (index.isPresent()) {
      throw new InvalidResultException(
          "The rows are not in (weight, lower id, higher id) order: %s precedes %s"
              .formatted(describeEdge(index.getAsInt() - 1), describeEdge(index.getAsInt())));
    }
  }

  /** Throws for the first edge whose flag in {@code evidence} is not set. */
  void requireEdgesFound(Evidence evidence) {
    int index = BitSet.valueOf(evidence.flags()).nextClearBit(0);
    if (index < edges.size) {
      throw new InvalidResultException(
          "Result edge " + describeEdge(index) + " is not in the input");
    }
  }
}
