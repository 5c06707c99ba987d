package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.algorithms.graph.WeightRange;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * Writes one slice of the table of components: each vertex, in ascending order, with the lowest id
 * of its component. It joins all of its input edges in any order. A {@link ConcurrentLinker} links
 * the higher slot under the lower, so each root is the lowest vertex of its set. Sparse ids take a
 * pass before that, which numbers them in ascending order.
 *
 * @param weightedInput whether the task's input has a weight column
 * @param excludedKey see {@link MsfTask#excludedKey}
 * @param slice the part of the vertex indexes that this task writes, below {@code sliceCount}
 */
record ComponentTask(
    VertexDomain domain,
    long hashKey,
    InputScanner scanner,
    TaskSplits splits,
    boolean weightedInput,
    WeightRange weightRange,
    long excludedKey,
    int slice,
    int sliceCount)
    implements ForestJobTask {
  static final List<Column> COLUMNS =
      List.of(new Column("vertex", ColumnType.INT64), new Column("component", ColumnType.INT64));

  /** Returns the memory of a task besides its readers. */
  static long getStateBytes(VertexDomain domain) {
    return domain.isDense()
        ? VertexTable.getRequiredBytes(domain)
        : SortedIds.getRequiredBytes(domain);
  }

  /** Returns an empty summary. */
  byte[] listComponents(TaskContext context) {
    SortedIds sparseIds = domain.isDense() ? null : collectIds(context);
    VertexDomain numbers = sparseIds == null ? domain : sparseIds.getIndexDomain();
    UnionFind sets =
        new UnionFind(
            new VertexTable(
                sparseIds == null ? context.getMemory() : sparseIds.getFreeMemory(), numbers));
    scanSplits(
        context,
        () -> {
          SpanningForestFilter filter =
              new SpanningForestFilter(numbers, excludedKey, sets.createView());
          Consumer<EdgeBatch> numberIds =
              sparseIds == null ? _ -> {} : sparseIds.createIdReplacer();
          return edges -> {
            markExcludedEdges(edges);
            numberIds.accept(edges);
            filter.joinEdges(edges);
          };
        });
    writeSlice(
        context,
        new PageLister(sets, sparseIds == null ? slot -> domain.minId() + slot : sparseIds::getId),
        numbers.getIdCount());
    return new byte[0];
  }

  private SortedIds collectIds(TaskContext context) {
    SortedIds ids = new SortedIds(context.getMemory(), domain, hashKey);
    scanSplits(
        context,
        () -> {
          long[] scratch = new long[scanner.batchRows()];
          return edges -> {
            ids.addIds(edges.getLowerIds(), edges.getSize(), scratch);
            ids.addIds(edges.getHigherIds(), edges.getSize(), scratch);
          };
        });
    ids.sortIds(context);
    return ids;
  }

  private void scanSplits(TaskContext context, Supplier<Consumer<EdgeBatch>> consumerFactory) {
    long allocatedBytes = context.getMemory().getAllocatedBytes();
    splits.forEachSplit(
        context,
        scanner.readerBytes(),
        (split, _) -> scanner.readInputs(split, weightedInput, consumerFactory.get()));
    context.getMemory().releaseTo(allocatedBytes);
  }

  /** Only rows of the job's input lack the key. */
  private void markExcludedEdges(EdgeBatch edges) {
    for (int row = 0; row < edges.getSize(); row++) {
      if (!weightRange.includesEdge(edges, row)) {
        edges.getKeys()[row] = excludedKey;
      }
    }
  }

  private void writeSlice(TaskContext context, PageLister lister, long slotCount) {
    RecordWriter run = context.startRun(OutputKind.ROUND_STATE, 0);
    long end = slotCount * (slice + 1) / sliceCount;
    for (long start = slotCount * slice / sliceCount;
        start < end;
        start += EdgeBatch.MAX_CAPACITY) {
      context.checkCancellation();
      run.writeBatch(
          lister.listRows((int) start, (int) Math.min(end, start + EdgeBatch.MAX_CAPACITY)));
    }
  }

  /** Converts ranges of slots to rows of the table. */
  private static final class PageLister {
    private final UnionFind sets;
    private final IntToLongFunction idLookup;
    private final RecordBatch page =
        new RecordBatch(Column.getTypes(COLUMNS), EdgeBatch.MAX_CAPACITY);
    private final int[] slots = new int[EdgeBatch.MAX_CAPACITY];
    private final int[] values = new int[EdgeBatch.MAX_CAPACITY];

    PageLister(UnionFind sets, IntToLongFunction idLookup) {
      this.sets = sets;
      this.idLookup = idLookup;
    }

    RecordBatch listRows(int startSlot, int endSlot) {
      int rowCount = 0;
      for (int slot = startSlot; slot < endSlot; slot++) {
        slots[rowCount] = slot;
        values[rowCount] = sets.getVertices().getValue(slot);
        rowCount += 1 - UnionFind.countUnseen(values[rowCount]);
      }
      copyIds(rowCount, page.getLongs(0));
      sets.findRoots(slots, values, rowCount);
      copyIds(rowCount, page.getLongs(1));
      page.setRowCount(rowCount);
      return page;
    }

    private void copyIds(int count, long[] ids) {
      for (int row = 0; row < count; row++) {
        ids[row] = idLookup.applyAsLong(slots[row]);
      }
    }
  }
}
