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
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.round.TaskSplits;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one slice of the table of components: each vertex, in ascending order, with the lowest id
 * of its component. It joins all of its input edges, in any order; sparse ids take a pass before
 * that, to number them.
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
        ? TaskMemory.alignSize(domain.getIdCount() * Integer.BYTES)
        : SortedIds.getRequiredBytes(domain);
  }

  /** Returns an empty summary. */
  byte[] listComponents(TaskContext context) {
    SortedIds sparseIds = domain.isDense() ? null : collectIds(context);
    ComponentSets sets =
        new ComponentSets(
            sparseIds == null
                ? context.getMemory().allocateBytes("components", getStateBytes(domain))
                : sparseIds.getFreeMemory());
    scanSplits(context, () -> new EdgeJoiner(this, sets, sparseIds));
    if (sparseIds == null) {
      writeSlice(context, sets, domain.getIdCount(), index -> domain.minId() + index);
    } else {
      writeSlice(context, sets, sparseIds.getIdCount(), sparseIds::getId);
    }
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

  private void writeSlice(
      TaskContext context, ComponentSets sets, long indexCount, IntToLongFunction idLookup) {
    RecordWriter run = context.startRun(OutputKind.ROUND_STATE, 0);
    RecordBatch page = new RecordBatch(Column.getTypes(COLUMNS));
    int[] ancestors = new int[page.getCapacity()];
    long end = indexCount * (slice + 1) / sliceCount;
    for (long next = indexCount * slice / sliceCount; next < end; ) {
      context.checkCancellation();
      int rowCount = 0;
      for (; next < end && rowCount < ancestors.length; next++) {
        ancestors[rowCount] = (int) next;
        page.getLongs(0)[rowCount] = idLookup.applyAsLong((int) next);
        rowCount += sets.hasVertex((int) next) ? 1 : 0;
      }
      sets.advanceIndexes(ancestors, rowCount);
      for (int row = 0; row < rowCount; row++) {
        page.getLongs(1)[row] = idLookup.applyAsLong(sets.findRoot(ancestors[row]));
      }
      page.setRowCount(rowCount);
      run.writeBatch(page);
    }
  }

  /** Joins the edges of one split. An excluded edge only adds its vertices. */
  private static final class EdgeJoiner implements Consumer<EdgeBatch> {
    private final ComponentTask task;
    private final ComponentSets sets;
    private final @Nullable SortedIds sparseIds;
    private final int[] lowerIndexes = new int[EdgeBatch.MAX_CAPACITY];
    private final int[] higherIndexes = new int[EdgeBatch.MAX_CAPACITY];
    private final int[] scratch = new int[EdgeBatch.MAX_CAPACITY];

    EdgeJoiner(ComponentTask task, ComponentSets sets, @Nullable SortedIds sparseIds) {
      this.task = task;
      this.sets = sets;
      this.sparseIds = sparseIds;
    }

    @Override
    public void accept(EdgeBatch edges) {
      findAncestors(edges.getLowerIds(), edges.getSize(), lowerIndexes);
      findAncestors(edges.getHigherIds(), edges.getSize(), higherIndexes);
      // Most edges are within one set, and these have the same ancestor.
      int rowCount = 0;
      for (int row = 0; row < edges.getSize(); row++) {
        scratch[rowCount] = row;
        rowCount +=
            -(lowerIndexes[row] ^ higherIndexes[row]) >>> 31
                | (edges.getLowerIds()[row] == edges.getHigherIds()[row] ? 1 : 0);
      }
      for (int index = 0; index < rowCount; index++) {
        int row = scratch[index];
        if (edges.getKeys()[row] != task.excludedKey && task.weightRange.includesEdge(edges, row)) {
          sets.joinSets(lowerIndexes[row], higherIndexes[row]);
        } else {
          sets.addVertex(lowerIndexes[row]);
          sets.addVertex(higherIndexes[row]);
        }
      }
    }

    private void findAncestors(long[] ids, int count, int[] indexes) {
      if (sparseIds == null) {
        VertexTable.subtractMinId(task.domain.minId(), ids, count, indexes);
      } else {
        sparseIds.findIndexes(ids, count, indexes, scratch);
      }
      sets.advanceIndexes(indexes, count);
    }
  }
}
