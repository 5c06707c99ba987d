package baseline;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Maintains the minimum spanning forest of an edge stream in O(vertex count) memory. Each batch is
 * radix-sorted, then Kruskal's algorithm runs over the merge of the batch and the current forest.
 */
final class ForestAccumulator {
  private static final int MINIMUM_BATCH_SIZE = 1 << 20;
  private static final int RADIX_BITS = 11;
  private static final int RADIX_MASK = (1 << RADIX_BITS) - 1;

  /** Edges as an encoded weight and a pair of dense vertex indexes packed into one long. */
  private static final class PackedEdges {
    long[] keys = new long[0];
    long[] endpoints = new long[0];
    int size;

    void ensureCapacity(int capacity) {
      if (capacity > keys.length) {
        keys = Arrays.copyOf(keys, capacity + capacity / 8);
        endpoints = Arrays.copyOf(endpoints, keys.length);
      }
    }

    void addEdge(long key, long endpointPair) {
      keys[size] = key;
      endpoints[size++] = endpointPair;
    }
  }

  private final VertexIndex vertices = new VertexIndex();
  private PackedEdges forest = new PackedEdges();
  private PackedEdges batch = new PackedEdges();
  private PackedEdges scratch = new PackedEdges();

  void addEdges(EdgeBlock block) {
    batch.ensureCapacity(batch.size + block.size);
    for (int index = 0; index < block.size; index++) {
      long source = vertices.addVertex(block.sources[index]);
      long target = vertices.addVertex(block.targets[index]);
      batch.addEdge(encodeWeight(block.weights[index]), source << 32 | target);
    }
    if (batch.size >= Math.max(MINIMUM_BATCH_SIZE, vertices.size())) {
      mergeBatch();
    }
  }

  /** Returns the forest edges in ascending weight order. */
  List<EdgeBlock> buildForest() {
    mergeBatch();
    batch = new PackedEdges();
    scratch = new PackedEdges();
    List<EdgeBlock> blocks = new ArrayList<>();
    for (int start = 0; start < forest.size; start += EdgeBlock.DEFAULT_CAPACITY) {
      int end = Math.min(forest.size, start + EdgeBlock.DEFAULT_CAPACITY);
      EdgeBlock block = new EdgeBlock(end - start, true);
      for (int index = start; index < end; index++) {
        long pair = forest.endpoints[index];
        block.addEdge(
            vertices.getId((int) (pair >>> 32)),
            vertices.getId((int) pair),
            decodeWeight(forest.keys[index]));
      }
      blocks.add(block);
    }
    return blocks;
  }

  private void mergeBatch() {
    if (batch.size == 0) {
      return;
    }
    sortBatch();
    // A negative entry marks a root and holds the negated component size.
    int[] parents = new int[vertices.size()];
    Arrays.fill(parents, -1);
    PackedEdges merged = scratch;
    merged.ensureCapacity(vertices.size());
    merged.size = 0;
    int forestIndex = 0;
    int batchIndex = 0;
    while (forestIndex < forest.size || batchIndex < batch.size) {
      boolean fromForest =
          batchIndex == batch.size
              || forestIndex < forest.size
                  && Long.compareUnsigned(forest.keys[forestIndex], batch.keys[batchIndex]) <= 0;
      PackedEdges edges = fromForest ? forest : batch;
      int index = fromForest ? forestIndex++ : batchIndex++;
      long pair = edges.endpoints[index];
      if (unionComponents(parents, (int) (pair >>> 32), (int) pair)) {
        merged.addEdge(edges.keys[index], pair);
      }
    }
    scratch = forest;
    forest = merged;
    batch.size = 0;
  }

  /** Least-significant-digit radix sort that skips digits that are equal in all keys. */
  private void sortBatch() {
    int size = batch.size;
    scratch.ensureCapacity(size);
    scratch.size = size;
    for (int shift = 0; shift < Long.SIZE; shift += RADIX_BITS) {
      PackedEdges input = batch;
      PackedEdges output = scratch;
      int[] offsets = new int[RADIX_MASK + 2];
      for (int index = 0; index < size; index++) {
        offsets[getDigit(input.keys[index], shift) + 1]++;
      }
      if (offsets[getDigit(input.keys[0], shift) + 1] == size) {
        continue;
      }
      for (int digit = 0; digit <= RADIX_MASK; digit++) {
        offsets[digit + 1] += offsets[digit];
      }
      for (int index = 0; index < size; index++) {
        int destination = offsets[getDigit(input.keys[index], shift)]++;
        output.keys[destination] = input.keys[index];
        output.endpoints[destination] = input.endpoints[index];
      }
      batch = output;
      scratch = input;
    }
  }

  private static int getDigit(long key, int shift) {
    return (int) (key >>> shift) & RADIX_MASK;
  }

  private static boolean unionComponents(int[] parents, int source, int target) {
    int sourceRoot = findRoot(parents, source);
    int targetRoot = findRoot(parents, target);
    if (sourceRoot == targetRoot) {
      return false;
    }
    int largerRoot = parents[sourceRoot] <= parents[targetRoot] ? sourceRoot : targetRoot;
    int smallerRoot = largerRoot == sourceRoot ? targetRoot : sourceRoot;
    parents[largerRoot] += parents[smallerRoot];
    parents[smallerRoot] = largerRoot;
    return true;
  }

  private static int findRoot(int[] parents, int vertex) {
    while (parents[vertex] >= 0) {
      int parent = parents[vertex];
      if (parents[parent] < 0) {
        return parent;
      }
      parents[vertex] = parents[parent];
      vertex = parents[parent];
    }
    return vertex;
  }

  /** Returns a key whose unsigned order equals the numeric order of {@code weight}. */
  private static long encodeWeight(double weight) {
    long bits = Double.doubleToLongBits(weight);
    return bits < 0 ? ~bits : bits ^ Long.MIN_VALUE;
  }

  private static double decodeWeight(long key) {
    return Double.longBitsToDouble(key < 0 ? key ^ Long.MIN_VALUE : ~key);
  }
}
