package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeReader;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Limits a pass over a contraction to the edges with keys up to {@code maxKey}. The pass reads only
 * the start of each sorted run of the input, and its forest extends that of the prefix.
 *
 * @param inputFraction the estimated share of the input's rows with such keys
 */
record PrefixExtension(long maxKey, double inputFraction) {
  /** The sampled fractions ascend by a factor of sqrt(2), from 1/256 to 0.35. */
  private static final int SAMPLED_FRACTION_COUNT = 14;

  private static final double MIN_SAMPLED_FRACTION = 1.0 / 256;

  private static final int MIN_RUN_COUNT = 8;
  private static final int SHORT_RUN_RECORDS = 16 * 1024;

  /** Returns the first position that the pass ignores. */
  Edge getEnd() {
    return new Edge(maxKey + 1, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  private static double getSampledFraction(int index) {
    return MIN_SAMPLED_FRACTION * StrictMath.pow(2, index / 2.0);
  }

  /**
   * Returns the keys at the sampled fractions of a split's longest run. Returns none if the runs
   * are not sorted, or so few that the sample would cost a good part of a whole scan.
   */
  static List<Long> sampleKeys(InputScanner scanner, TaskContext split) {
    if (!InputScanner.hasSortedInputs(split)) {
      return List.of();
    }
    int index = InputScanner.findLongestInput(split);
    long runRecords = split.getInputs().get(index).recordCount();
    if (runRecords
        > Math.max(SHORT_RUN_RECORDS, Runs.countRecords(split.getInputs()) / MIN_RUN_COUNT)) {
      return List.of();
    }
    List<Long> keys = new ArrayList<>();
    long[] readCount = {0};
    scanner.readRunStart(
        split,
        index,
        getSampledFraction(SAMPLED_FRACTION_COUNT - 1),
        new EdgeReader(true, scanner.batchRows()),
        edges -> {
          addKeys(edges, readCount[0], runRecords, keys);
          readCount[0] += edges.getSize();
          return keys.size() < SAMPLED_FRACTION_COUNT;
        });
    return keys;
  }

  private static void addKeys(EdgeBatch edges, long firstRank, long runRecords, List<Long> keys) {
    while (keys.size() < SAMPLED_FRACTION_COUNT) {
      long index = (long) (getSampledFraction(keys.size()) * runRecords) - firstRank;
      if (index >= edges.getSize()) {
        return;
      }
      keys.add(edges.getKeys()[(int) index]);
    }
  }

  /**
   * Returns the extensions, in ascending order, that end at the medians of all tasks' {@link
   * #sampleKeys}. A key ends one only if the next median is higher, because many more rows could
   * share it.
   */
  static List<PrefixExtension> listExtensions(List<List<Long>> taskKeys) {
    List<List<Long>> samples = taskKeys.stream().filter(keys -> !keys.isEmpty()).toList();
    if (samples.isEmpty()) {
      return List.of();
    }
    long[] keys =
        IntStream.range(0, SAMPLED_FRACTION_COUNT)
            .mapToLong(index -> findMedianKey(samples, index))
            .toArray();
    return IntStream.range(0, SAMPLED_FRACTION_COUNT - 1)
        .filter(index -> keys[index] < keys[index + 1])
        .mapToObj(index -> new PrefixExtension(keys[index], getSampledFraction(index)))
        .toList();
  }

  /** Returns the extensions beyond {@code inputFraction} of distinct weights, with made-up keys. */
  static List<PrefixExtension> listExpectedExtensions(double inputFraction) {
    return IntStream.range(0, SAMPLED_FRACTION_COUNT - 1)
        .mapToObj(index -> new PrefixExtension(index, getSampledFraction(index)))
        .filter(extension -> extension.inputFraction() > inputFraction)
        .toList();
  }

  private static long findMedianKey(List<List<Long>> samples, int index) {
    return samples.stream().map(keys -> keys.get(index)).sorted().toList().get(samples.size() / 2);
  }
}
