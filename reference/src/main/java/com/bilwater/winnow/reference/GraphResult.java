package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The edges of a forest or matching in row order, and the conversion of input rows to edges with
 * the same ids. A string id becomes its number among the result's names, or else a negative hash.
 */
final class GraphResult {
  /** A canonical IPv4 address, which has no leading zeros. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          String.join("\\.", Collections.nCopies(4, "(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)")));

  private final @Nullable NameIndex names;
  private final EdgeList edges;
  private @Nullable PreviousEdges previous;
  private double trueWeight;

  /**
   * Reads {@code table}, whose ids have the type of the input's. A first pass counts the rows and
   * collects the names, which takes less time and memory than joining the splits' lists.
   */
  GraphResult(BatchInput table) {
    names = table.getSchema().getTypes().getFirst() == ColumnType.STRING ? new NameIndex() : null;
    IntStream splitIndexes = IntStream.range(0, table.getSplitCount());
    int[] offsets = new int[table.getSplitCount() + 1];
    (names == null ? splitIndexes.parallel() : splitIndexes)
        .forEach(
            splitIndex ->
                table.readSplit(
                    splitIndex,
                    batch -> {
                      offsets[splitIndex + 1] += batch.getRowCount();
                      addNames(batch);
                    }));
    Arrays.parallelPrefix(offsets, Math::addExact);
    edges = EdgeList.allocateEdges(offsets[table.getSplitCount()]);
    IntStream.range(0, table.getSplitCount())
        .parallel()
        .forEach(
            splitIndex ->
                table.readSplit(
                    splitIndex,
                    batch -> {
                      copyRows(batch, edges, offsets[splitIndex]);
                      offsets[splitIndex] += batch.getRowCount();
                    }));
  }

  EdgeList getEdges() {
    return edges;
  }

  double sumWeights() {
    return previous == null ? edges.sumWeights() : trueWeight;
  }

  boolean hasIntegerIds() {
    return names == null;
  }

  /**
   * Returns whether the ids alone decide between equal weights. The order of string ids depends on
   * the job's seed, and {@link EdgeList#tieWeights} precede the ids.
   */
  boolean hasOrderedIds() {
    return hasIntegerIds() && previous == null;
  }

  /** Gives the previous edges their reduced weights, here and in the input. */
  void applyPrevious(PreviousEdges previousEdges) {
    trueWeight = edges.sumWeights();
    previous = previousEdges;
    previousEdges.reduceWeights(edges, false);
  }

  /** Reduces the weights of the previous ones among the input's {@code inputEdges}. */
  void reduceWeights(EdgeList inputEdges) {
    if (previous != null) {
      previous.reduceWeights(inputEdges, true);
    }
  }

  /** Returns the edges of another table. Call it before reading the input. */
  EdgeList registerEdges(BatchInput table) {
    EdgeList tableEdges = new EdgeList();
    for (int splitIndex = 0; splitIndex < table.getSplitCount(); splitIndex++) {
      table.readSplit(
          splitIndex,
          batch -> {
            addNames(batch);
            appendRows(batch, tableEdges);
          });
    }
    return tableEdges;
  }

  private void addNames(RecordBatch batch) {
    for (int column = 0; names != null && column < 2; column++) {
      names.addNames(batch.getStrings(column), batch.getRowCount());
    }
  }

  /**
   * Returns the number that an id denotes if all ids are integers or IPv4 addresses, or else null.
   */
  @Nullable LongUnaryOperator findIdValues() {
    if (names == null) {
      return id -> id;
    }
    long[] addresses = new long[names.getNameCount()];
    for (int id = 0; id < addresses.length; id++) {
      Matcher matcher = ADDRESS.matcher(names.getName(id));
      if (!matcher.matches()) {
        return null;
      }
      for (int octet = 1; octet <= matcher.groupCount(); octet++) {
        addresses[id] = 256 * addresses[id] + Long.parseLong(matcher.group(octet));
      }
    }
    return id -> addresses[(int) id];
  }

  /** Compares an edge with a result edge in the order of {@link Edge}, as far as that is known. */
  int compareWithResult(EdgeList others, int otherIndex, int resultIndex) {
    if (previous != null
        && others.weights[otherIndex] == edges.weights[resultIndex]
        && others.tieWeights[otherIndex] != edges.tieWeights[resultIndex]) {
      return Double.compare(others.tieWeights[otherIndex], edges.tieWeights[resultIndex]);
    }
    return hasIntegerIds()
        ? others.compareEdges(otherIndex, edges, resultIndex)
        : Double.compare(others.weights[otherIndex], edges.weights[resultIndex]);
  }

  /** Appends the rows of {@code batch}; without a weight column each has weight 1. */
  void appendRows(RecordBatch batch, EdgeList target) {
    int rowCount = batch.getRowCount();
    if (target.size + rowCount > target.sources.length) {
      target.setCapacity(2 * target.size + rowCount);
    }
    copyRows(batch, target, target.size);
    target.size += rowCount;
  }

  private void copyRows(RecordBatch batch, EdgeList target, int offset) {
    int rowCount = batch.getRowCount();
    if (names == null) {
      System.arraycopy(batch.getLongs(0), 0, target.sources, offset, rowCount);
      System.arraycopy(batch.getLongs(1), 0, target.targets, offset, rowCount);
    } else {
      names.findNames(batch.getStrings(0), rowCount, target.sources, offset);
      names.findNames(batch.getStrings(1), rowCount, target.targets, offset);
      for (int row = 0; row < rowCount; row++) {
        if (target.targets[offset + row] == target.sources[offset + row]
            && !isSelfLoop(batch, row)) {
          target.targets[offset + row]--;
        }
      }
    }
    if (batch.getTypes().size() > 2) {
      System.arraycopy(batch.getDoubles(2), 0, target.weights, offset, rowCount);
    } else {
      Arrays.fill(target.weights, offset, offset + rowCount, 1);
    }
  }

  private static boolean isSelfLoop(RecordBatch batch, int row) {
    StringColumn sources = batch.getStrings(0);
    StringColumn targets = batch.getStrings(1);
    return Arrays.equals(
        sources.getBytes(),
        sources.getOffset(row),
        sources.getOffset(row + 1),
        targets.getBytes(),
        targets.getOffset(row),
        targets.getOffset(row + 1));
  }

  /** Returns the ids in a result table of one column. Call it before reading the input. */
  long[] registerVertices(BatchInput table) {
    LongStream.Builder vertices = LongStream.builder();
    for (int splitIndex = 0; splitIndex < table.getSplitCount(); splitIndex++) {
      table.readSplit(
          splitIndex,
          batch -> {
            int rowCount = batch.getRowCount();
            long[] ids = names == null ? batch.getLongs(0) : new long[rowCount];
            if (names != null) {
              names.addNames(batch.getStrings(0), rowCount);
              names.findNames(batch.getStrings(0), rowCount, ids, 0);
            }
            Arrays.stream(ids, 0, rowCount).forEach(vertices);
          });
    }
    return vertices.build().toArray();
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
    int index = ParallelScan.findFirstIndex(edges.size - 1, this::findDescent);
    if (index < edges.size - 1) {
      throw new InvalidResultException(
          "The rows are not in (weight, lower id, higher id) order: %s precedes %s"
              .formatted(describeEdge(index), describeEdge(index + 1)));
    }
  }

  private int findDescent(int start, int end) {
    int index = start;
    while (index < end && compareWithResult(edges, index, index + 1) <= 0) {
      index++;
    }
    return index;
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
