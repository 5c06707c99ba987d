package com.bilwater.winnow.server.driver.input;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The parts that a load task read, in a form that is small enough for the manifest.
 *
 * @param firstPartHash the hash of the first part's key
 * @param start the byte offset in the first part
 * @param end the byte offset in the last part
 * @param partHashes the hash of each part's key; empty if the parts are consecutive. Indexes would
 *     depend on the parts between them, which a later listing lacks while their holders are down
 */
record SourceExtent(
    long firstPartHash, int partCount, long start, long end, List<Long> partHashes) {
  /**
   * Describes {@code ranges} of {@code sources}, whose {@link #indexParts} is {@code partIndexes}.
   */
  static SourceExtent describeRanges(
      SourceSet sources, Map<Long, Integer> partIndexes, List<SourceSet.FileRange> ranges) {
    List<Long> hashes =
        ranges.stream().map(range -> hashPart(sources, range.part())).distinct().toList();
    int firstIndex = requireNonNull(partIndexes.get(hashes.getFirst()));
    int lastIndex = requireNonNull(partIndexes.get(hashes.getLast()));
    return new SourceExtent(
        hashes.getFirst(),
        hashes.size(),
        ranges.getFirst().start(),
        ranges.getLast().end(),
        lastIndex - firstIndex == hashes.size() - 1 ? List.of() : hashes);
  }

  boolean isConsecutive() {
    return partHashes.isEmpty();
  }

  /** Returns the index of each part of {@code sources} by the hash of its key. */
  static Map<Long, Integer> indexParts(SourceSet sources) {
    Map<Long, Integer> indexes = new HashMap<>();
    for (int index = 0; index < sources.parts().size(); index++) {
      indexes.put(hashPart(sources, sources.parts().get(index)), index);
    }
    return indexes;
  }

  private static long hashPart(SourceSet sources, SourcePart part) {
    return sources.getPartKey(part).chars().asLongStream().reduce(0, Hashing::deriveKey);
  }

  /** Returns the same ranges in a later listing, or none if it cannot have them. */
  List<SourceSet.FileRange> findRanges(SourceSet sources, Map<Long, Integer> partIndexes) {
    Integer firstIndex = partIndexes.get(firstPartHash);
    if (firstIndex == null) {
      return List.of();
    }
    List<SourceSet.FileRange> ranges = new ArrayList<>();
    for (int index = 0; index < partCount; index++) {
      int partIndex =
          isConsecutive()
              ? firstIndex + index
              : partIndexes.getOrDefault(partHashes.get(index), Integer.MAX_VALUE);
      if (partIndex >= sources.parts().size()) {
        return List.of();
      }
      SourcePart part = sources.parts().get(partIndex);
      long rangeStart = index == 0 ? start : 0;
      long rangeEnd = index == partCount - 1 ? end : part.file().sizeBytes();
      if (rangeStart > rangeEnd || rangeEnd > part.file().sizeBytes()) {
        return List.of();
      }
      ranges.add(new SourceSet.FileRange(part, rangeStart, rangeEnd));
    }
    return ranges;
  }
}
