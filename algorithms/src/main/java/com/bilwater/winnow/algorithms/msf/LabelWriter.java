package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ThreadStates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the component labels of a prefix's vertices, for {@link LabelTable}. Components are
 * numbered in the order of their first vertices, so no label depends on which vertex is a root.
 *
 * <p>The run has one integer column. For each group of up to {@link #MAX_GROUP_SIZE} vertices it
 * holds their count; their ids, unless they are dense; a bitmap of those outside the largest
 * component, in 32-bit words; and the labels of those. A dense group with few of those instead has
 * {@link #MAX_GROUP_SIZE} + 1 plus their count, and for each its label times {@link
 * #MAX_GROUP_SIZE} plus its index. A dense id that the prefix lacks has label 0. The largest
 * component is the one that a sample of the vertices has most often.
 */
final class LabelWriter {
  static final int MAX_GROUP_SIZE = EdgeBatch.MAX_CAPACITY;

  /** All further components get this label too, so a contraction that reaches it is unusable. */
  static final int MAX_LABEL = UnionFind.MAX_ROOT_VALUE - UnionFind.MAX_SIZE;

  static final List<ColumnType> COLUMN_TYPES = List.of(ColumnType.INT64);

  private static final int GROUPS_PER_THREAD = 16;
  private static final int MAX_LISTED_LABELS = MAX_GROUP_SIZE / 8;
  private static final int SAMPLE_SIZE = 1024;

  private final VertexDomain domain;

  /** Present after a {@link PrefixExtension}, whose components are sets of these labels. */
  private final @Nullable LabelTable previousLabels;

  private final ThreadStates<UnionFind> threads;
  private final UnionFind components;
  private final RecordWriter run;
  private final RecordBatch page = new RecordBatch(COLUMN_TYPES, MAX_GROUP_SIZE);
  private final long[] values = new long[MAX_GROUP_SIZE];
  private final List<Group> groups = new ArrayList<>();
  private int pendingGroupCount;
  private int largestRoot;

  /** The value of most vertices of the largest component, which need no search for their root. */
  private int commonLink;

  /** If present, it has every dense slot outside the largest component. */
  private @Nullable VertexBitmap otherSlots;

  private long largestSize;
  private int maxLabel = Scope.Contraction.LARGEST_LABEL;

  /** Vertices whose roots one thread finds. */
  private static final class Group {
    /** The vertices' slots, and later their roots, of which those of {@link #bitmap} come first. */
    final int[] roots = new int[MAX_GROUP_SIZE];

    final int[] slotValues = new int[MAX_GROUP_SIZE];

    /** The index of each vertex, modulo the group size. */
    final int[] indexes = new int[MAX_GROUP_SIZE];

    final long[] bitmap = new long[MAX_GROUP_SIZE / Integer.SIZE];
    final long[] sparseIds;
    int firstDenseSlot;
    int vertexCount;
    int otherCount;

    Group(VertexDomain domain) {
      sparseIds = new long[domain.isDense() ? 0 : MAX_GROUP_SIZE];
    }
  }

  LabelWriter(
      VertexDomain domain, @Nullable LabelTable previousLabels, ThreadStates<UnionFind> threads) {
    this.domain = previousLabels == null ? domain : previousLabels.getContraction().domain();
    this.previousLabels = previousLabels;
    this.threads = threads;
    components = threads.states().getFirst();
    run = threads.context().startRun(OutputKind.ROUND_STATE, 0);
  }

  /** Returns an upper bound on the records of the run. */
  static long getMaxRecordCount(VertexDomain domain) {
    long valueCount = domain.isDense() ? domain.getIdCount() : 2 * domain.maxVertexCount();
    return valueCount + valueCount / 16 + 2;
  }

  /** Writes all labels. This overwrites the values of the roots, so no sets may be joined later. */
  Scope.Contraction writeLabels(long vertexCount) {
    if (domain.isDense()) {
      addDenseGroups();
    } else {
      int[] slots = new int[MAX_GROUP_SIZE];
      components.getVertices().listSparseSlots(slots, count -> addSparseGroup(slots, count));
    }
    writePendingGroups();
    flushPage();
    return new Scope.Contraction(domain, vertexCount, maxLabel, largestSize, false);
  }

  private void addDenseGroups() {
    if (previousLabels == null) {
      chooseLargestRoot(new SplittableRandom(0).ints(SAMPLE_SIZE, 0, (int) domain.getIdCount()));
    } else {
      keepPreviousComponents(previousLabels);
    }
    for (long start = 0; start < domain.getIdCount(); start += MAX_GROUP_SIZE) {
      addGroup((int) Math.min(MAX_GROUP_SIZE, domain.getIdCount() - start)).firstDenseSlot =
          (int) start;
    }
  }

  private void addSparseGroup(int[] slots, int count) {
    if (groups.isEmpty()) {
      chooseLargestRoot(Arrays.stream(slots, 0, Math.min(count, SAMPLE_SIZE)));
    }
    System.arraycopy(slots, 0, addGroup(count).roots, 0, count);
  }

  private void chooseLargestRoot(IntStream sampledSlots) {
    int[] slots = sampledSlots.toArray();
    int[] parents =
        Arrays.stream(slots)
            .map(slot -> UnionFind.getParent(slot, components.getVertices().getValue(slot)))
            .toArray();
    largestRoot =
        UnionFind.findMostFrequentRoot(components.findSeenRoots(Arrays.stream(slots))).getKey();
    int commonParent = UnionFind.findMostFrequentRoot(parents).getKey();
    commonLink =
        commonParent != UnionFind.NO_ROOT && components.findRoot(commonParent) == largestRoot
            ? ~commonParent
            : ~largestRoot;
    GiantComponent giant = components.getGiantComponent();
    if (!giant.isEmpty() && components.findRoot(giant.getMemberSlot()) == largestRoot) {
      otherSlots = giant.getOtherSlots();
    }
  }

  /** Marks the components that have no further edge. The largest one is still the largest. */
  private void keepPreviousComponents(LabelTable labels) {
    int componentCount = labels.getContraction().componentCount();
    for (int label = Scope.Contraction.LARGEST_LABEL; label <= componentCount; label++) {
      components.markVertex(label);
    }
    largestRoot = components.findRoot(Scope.Contraction.LARGEST_LABEL);
    commonLink = ~largestRoot;
    otherSlots = labels.getRankedTable().getOtherIds();
  }

  private Group addGroup(int vertexCount) {
    if (pendingGroupCount == GROUPS_PER_THREAD * threads.states().size()) {
      writePendingGroups();
    }
    if (pendingGroupCount == groups.size()) {
      groups.add(new Group(domain));
    }
    Group group = groups.get(pendingGroupCount++);
    group.vertexCount = vertexCount;
    return group;
  }

  private void writePendingGroups() {
    threads.forEachItem(
        pendingGroupCount, (sets, index) -> findOtherRoots(sets, groups.get(index)));
    groups.subList(0, pendingGroupCount).forEach(this::writeGroup);
    pendingGroupCount = 0;
  }

  private void findOtherRoots(UnionFind sets, Group group) {
    int count = group.vertexCount;
    if (otherSlots != null) {
      count = otherSlots.listSetBits(group.firstDenseSlot, count, group.indexes);
      if (previousLabels != null) {
        previousLabels.getRankedTable().getOtherLabels(group.firstDenseSlot, count, group.roots);
      } else {
        System.arraycopy(group.indexes, 0, group.roots, 0, count);
      }
    } else {
      listSlots(0, group.indexes);
      if (domain.isDense()) {
        listSlots(group.firstDenseSlot, group.roots);
      } else {
        sets.getVertices().getSparseIds(group.roots, count, group.sparseIds);
      }
    }
    sets.getVertices().getValues(group.roots, count, group.slotValues);
    if (largestRoot != UnionFind.NO_ROOT) {
      count = removeCommonLinks(group.roots, group.slotValues, group.indexes, count);
    }
    sets.findRoots(group.roots, group.slotValues, count);
    Arrays.fill(group.bitmap, 0);
    group.otherCount = selectOtherRoots(group.roots, group.indexes, count, group.bitmap);
  }

  /** Removes the vertices whose value is {@link #commonLink}, and returns the remaining count. */
  private int removeCommonLinks(int[] slots, int[] slotValues, int[] indexes, int count) {
    int link = commonLink;
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int value = slotValues[index];
      slots[keptCount] = slots[index];
      slotValues[keptCount] = value;
      indexes[keptCount] = indexes[index];
      keptCount += UnionFind.countDifferent(value, link);
    }
    return keptCount;
  }

  private static void listSlots(int firstSlot, int[] slots) {
    for (int index = 0; index < slots.length; index++) {
      slots[index] = firstSlot + index;
    }
  }

  /**
   * Keeps the roots that differ from {@link #largestRoot}, and sets the bits of their vertices,
   * whose {@code indexes} count modulo the group size.
   */
  private int selectOtherRoots(int[] roots, int[] indexes, int count, long[] bitmap) {
    int otherCount = 0;
    for (int index = 0; index < count; index++) {
      int difference = roots[index] ^ largestRoot;
      int bit = (difference | -difference) >>> 31;
      bitmap[(indexes[index] & (MAX_GROUP_SIZE - 1)) >>> 5] |= (long) bit << (indexes[index] & 31);
      roots[otherCount] = roots[index];
      otherCount += bit;
    }
    return otherCount;
  }

  /** A page has one bit width, so each part of a group with a bitmap gets its own. */
  private void writeGroup(Group group) {
    boolean listed =
        domain.isDense()
            && group.vertexCount == MAX_GROUP_SIZE
            && group.otherCount <= MAX_LISTED_LABELS;
    values[0] = group.vertexCount + (listed ? 1L + group.otherCount : 0);
    appendValues(values, 1, listed);
    if (!listed) {
      appendValues(group.sparseIds, domain.isDense() ? 0 : group.vertexCount, false);
      appendValues(group.bitmap, Math.ceilDiv(group.vertexCount, Integer.SIZE), false);
    }
    assignLabels(group.roots, group.otherCount);
    if (listed) {
      appendIndexes(group.bitmap);
    }
    appendValues(values, group.otherCount, listed);
    largestSize += group.vertexCount - group.otherCount;
  }

  /** Combines each of {@link #values} with the index of the next set bit. */
  private void appendIndexes(long[] bitmap) {
    int next = 0;
    for (int word = 0; word < bitmap.length; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1, next++) {
        values[next] =
            values[next] * MAX_GROUP_SIZE
                + (long) word * Integer.SIZE
                + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  /** A root stores its label as an offset from the largest value that a root had before. */
  private void assignLabels(int[] roots, int rootCount) {
    VertexTable vertices = components.getVertices();
    int maxRootValue = components.getMaxRootValue();
    int labelOffset = maxRootValue - Scope.Contraction.LARGEST_LABEL;
    components.prefetchValues(roots, rootCount);
    for (int index = 0; index < rootCount; index++) {
      int value = vertices.getValue(roots[index]);
      if (value > 0 && value <= maxRootValue) {
        maxLabel = Math.min(maxLabel + 1, MAX_LABEL);
        value = labelOffset + maxLabel;
        vertices.setValue(roots[index], value);
      }
      values[index] = Math.max(0, value - labelOffset);
    }
  }

  private void appendValues(long[] source, int count, boolean sharesPage) {
    if (page.getRowCount() + count > page.getCapacity()) {
      flushPage();
    }
    System.arraycopy(source, 0, page.getLongs(0), page.getRowCount(), count);
    page.setRowCount(page.getRowCount() + count);
    if (!sharesPage) {
      flushPage();
    }
  }

  private void flushPage() {
    run.writeBatch(page);
    page.setRowCount(0);
  }
}
