package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.SortedEdgeSink;
import com.bilwater.winnow.algorithms.graph.VertexDomain;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a sorted stream of edges to its minimum spanning forest with Kruskal's algorithm.
 *
 * <p>A discarded edge is the maximum of a cycle, so the global forest does not need it. An excluded
 * edge (see {@link MsfTask#excludedKey}) joins nothing, and is kept only if it is the first to
 * mention a vertex, so that the last task can count vertices. The output on n vertices thus has at
 * most n records.
 */
final class SpanningForestFilter implements SortedEdgeSink {
  private static final int MAX_BALANCE = 32 * 1024;

  private final VertexGroups groups;
  private final int partition;
  private final long excludedKey;
  private final @Nullable LabelTable labels;
  private final VertexTable vertices;
  private final UnionFind components;
  private final GiantComponent giantComponent;
  private final ConcurrentLinker linker;
  private final Consumer<EdgeBatch> output;
  private final long[] localIds = new long[EdgeBatch.MAX_CAPACITY];

  // The edges of a batch that are not yet rejected, with a vertex of each endpoint's component.
  private final int[] candidates = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] lowerSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherSlots = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] lowerValues = new int[EdgeBatch.MAX_CAPACITY];
  private final int[] higherValues = new int[EdgeBatch.MAX_CAPACITY];

  /**
   * Recent rejected edges minus recent kept ones. Pruning looks up its survivors a second time, so
   * it pays only while this is positive.
   */
  private long rejectionBalance;

  /**
   * Creates a filter for edges on the slots of {@code components}, which are labels if any are
   * given.
   */
  SpanningForestFilter(
      MsfTask task, UnionFind components, @Nullable LabelTable labels, Consumer<EdgeBatch> output) {
    this(task.groups(), task.partition(), task.excludedKey(), components, labels, output);
  }

  /** Creates a filter for {@link #joinEdges} alone, on the dense ids of {@code domain}. */
  SpanningForestFilter(VertexDomain domain, long excludedKey, UnionFind components) {
    this(new VertexGroups(domain, 0, 1), 0, excludedKey, components, null, _ -> {});
  }

  private SpanningForestFilter(
      VertexGroups groups,
      int partition,
      long excludedKey,
      UnionFind components,
      @Nullable LabelTable labels,
      Consumer<EdgeBatch> output) {
    this.groups = groups;
    this.partition = partition;
    this.excludedKey = excludedKey;
    this.labels = labels;
    this.components = components;
    vertices = components.getVertices();
    giantComponent = components.getGiantComponent();
    linker = new ConcurrentLinker(components);
    this.output = output;
  }

  ConcurrentLinker getLinker() {
    return linker;
  }

  UnionFind getComponents() {
    return components;
  }

  /** Forgets all accepted edges. */
  void resetForest() {
    components.clear();

    rejectionBalance = 0;
  }

  @Override
  public void pruneEdges(EdgeBatch edges) {

    if (rejectionBalance > 0) {
      int candidateCount = findCandidates(edges);
      recordRejections(edges.getSize() - candidateCount, 0);
      edges.keepEdges(candidates, candidateCount);
    }
  }

  @Override
  public void acceptEdges(EdgeBatch edges) {
    int candidateCount = findCandidates(edges);
    recordRejections(edges.getSize() - candidateCount, candidateCount);
    edges.keepEdges(candidates, joinCandidates(edges.getKeys(), candidateCount));
    output.accept(edges);
  }

  /**
   * Joins the endpoints of edges that precede all accepted ones, in no order. Threads may call this
   * at once, each for its own view of the components.
   */
  void joinEdges(EdgeBatch edges) {
    int candidateCount = findCandidates(edges);
    recordRejections(edges.getSize() - candidateCount, candidateCount);
    linker.joinRoots(lowerSlots, higherSlots, selectLinks(edges.getKeys(), candidateCount));
  }

  /** Marks the endpoints of excluded edges, and selects the other edges between two roots. */
  private int selectLinks(long[] keys, int candidateCount) {
    int selectedCount = 0;
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int lowerRoot = lowerSlots[candidate];
      int higherRoot = higherSlots[candidate];
      if (keys[candidates[candidate]] == excludedKey) {
        linker.markVertex(lowerRoot);
        linker.markVertex(higherRoot);
      } else {
        lowerSlots[selectedCount] = lowerRoot;
        higherSlots[selectedCount] = higherRoot;
        selectedCount += UnionFind.countDifferent(lowerRoot, higherRoot);
      }
    }
    return selectedCount;
  }

  /** Removes the edges that change nothing by themselves, and stores the roots of the others. */
  void keepCandidates(EdgeBatch edges, int[] lowerRoots, int[] higherRoots) {
    int candidateCount = findCandidates(edges);
    recordRejections(edges.getSize() - candidateCount, candidateCount);
    edges.keepEdges(candidates, candidateCount);
    System.arraycopy(lowerSlots, 0, lowerRoots, 0, candidateCount);
    System.arraycopy(higherSlots, 0, higherRoots, 0, candidateCount);
  }

  private void recordRejections(int rejectedCount, int keptCount) {
    rejectionBalance =
        Math.clamp(rejectionBalance + rejectedCount - keptCount, -MAX_BALANCE, MAX_BALANCE);
  }

  /** Selects the edges between different components, and self-loops on unseen vertices. */
  private int findCandidates(EdgeBatch edges) {
    findSlots(edges.getLowerIds(), edges.getSize(), lowerSlots);
    findSlots(edges.getHigherIds(), edges.getSize(), higherSlots);
    int lookupCount =
        giantComponent.isEmpty() ? selectAll(edges.getSize()) : selectOutsideGiant(edges.getSize());
    vertices.getValues(lowerSlots, lookupCount, lowerValues);
    vertices.getValues(higherSlots, lookupCount, higherValues);
    int candidateCount = selectDifferentParents(lookupCount);
    components.findRoots(lowerSlots, lowerValues, candidateCount);
    components.findRoots(higherSlots, higherValues, candidateCount);
    candidateCount = selectDifferentRoots(candidateCount);
    giantComponent.recordMissedEdges(lookupCount - candidateCount, components);
    return candidateCount;
  }

  private void findSlots(long[] ids, int count, int[] slots) {
    if (labels != null) {
      labels.findLabels(ids, count, slots);
    } else {
      vertices.findSlots(groups.getLocalIds(partition, ids, count, localIds), count, slots);
    }
  }

  private int selectAll(int count) {
    for (int index = 0; index < count; index++) {
      candidates[index] = index;
    }
    return count;
  }

  /** Replaces the members of the giant component by its root, whose value is cached. */
  private int selectOutsideGiant(int count) {
    int root = components.findRoot(giantComponent.getMemberSlot());
    giantComponent.markOtherSlots(lowerSlots, count, lowerValues, candidates);
    giantComponent.markOtherSlots(higherSlots, count, higherValues, candidates);
    replaceMembers(lowerSlots, lowerValues, count, root);
    replaceMembers(higherSlots, higherValues, count, root);
    return selectOtherEdges(count, root);
  }

  private static void replaceMembers(int[] slots, int[] otherBits, int count, int root) {
    for (int index = 0; index < count; index++) {
      int slot = slots[index];
      slots[index] = slot ^ ((slot ^ root) & (otherBits[index] - 1));
    }
  }

  private int selectOtherEdges(int count, int root) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int lowerSlot = lowerSlots[index];
      int higherSlot = higherSlots[index];
      candidates[selectedCount] = index;
      lowerSlots[selectedCount] = lowerSlot;
      higherSlots[selectedCount] = higherSlot;
      selectedCount += -((lowerSlot ^ root) | (higherSlot ^ root)) >>> 31;
    }
    return selectedCount;
  }

  private int selectDifferentParents(int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int lowerSlot = lowerSlots[index];
      int higherSlot = higherSlots[index];
      int lowerValue = lowerValues[index];
      int higherValue = higherValues[index];
      candidates[selectedCount] = candidates[index];
      lowerSlots[selectedCount] = lowerSlot;
      higherSlots[selectedCount] = higherSlot;
      lowerValues[selectedCount] = lowerValue;
      higherValues[selectedCount] = higherValue;
      selectedCount +=
          countCandidate(
              UnionFind.getParent(lowerSlot, lowerValue),
              UnionFind.getParent(higherSlot, higherValue),
              lowerValue);
    }
    return selectedCount;
  }

  private int selectDifferentRoots(int candidateCount) {
    int selectedCount = 0;
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int lowerRoot = lowerSlots[candidate];
      int higherRoot = higherSlots[candidate];
      candidates[selectedCount] = candidates[candidate];
      lowerSlots[selectedCount] = lowerRoot;
      higherSlots[selectedCount] = higherRoot;
      selectedCount += countCandidate(lowerRoot, higherRoot, lowerValues[candidate]);
    }
    return selectedCount;
  }

  /** Returns 0 if an edge's endpoints are seen and have the same ancestor, and otherwise 1. */
  private static int countCandidate(int lowerAncestor, int higherAncestor, int lowerValue) {
    return UnionFind.countDifferent(lowerAncestor, higherAncestor)
        | UnionFind.countUnseen(lowerValue);
  }

  private int joinCandidates(long[] keys, int candidateCount) {
    int selectedCount = 0;
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int index = candidates[candidate];
      if (joinEdge(keys[index], lowerSlots[candidate], higherSlots[candidate])) {
        candidates[selectedCount++] = index;
      }
    }
    return selectedCount;
  }

  /** Joins the components of two slots, and returns whether the edge is to be kept. */
  boolean joinEdge(long key, int lowerSlot, int higherSlot) {
    return key == excludedKey
        ? components.markVertices(lowerSlot, higherSlot)
        : components.joinSets(lowerSlot, higherSlot);
  }
}
