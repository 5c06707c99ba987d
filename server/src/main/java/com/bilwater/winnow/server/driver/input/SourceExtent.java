package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.hash.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The consecutive parts that a load task read, in a form that is small enough for the manifest.
 *
 * @param firstPartHash the hash of the first part's key
 * @param start the byte offset in the first part
 * @param end the byte offset in the last part
 */
record SourceExtent(long firstPartHash, int partCount, long start, long end) {
  static SourceExtent describeRanges(SourceSet sources, List<SourceSet.FileRange> ranges) {
    return new SourceExtent(
        hashPart(sources, ranges.getFirst().part()),
        (int) ranges.stream().map(SourceSet.FileRange::part).distinct().count(),
        ranges.getFirst().start(),
        ranges.getLast().end());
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
    if (firstIndex == null || firstIndex + partCount > sources.parts().size()) {
      return List.of();
    }
    List<SourceSet.FileRange> ranges = new ArrayList<>();
    for (int index = 0; index < partCount; index++) {
      SourcePart part = sources.parts().get(firstIndex + index);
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
