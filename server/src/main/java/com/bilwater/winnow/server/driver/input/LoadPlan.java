package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskWork;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Determines the load tasks of one input. It depends on the workers that answered, on the cluster's
 * load and on the driver's heap, so a successor takes it from its predecessor.
 *
 * @param layoutKey see {@link #computeLayoutKey}
 * @param compared whether the versions of {@code listing} have no change times, so that a {@link
 *     LoadComparison} must follow the load
 * @param machineCount the machines that the blocks are sized for
 * @param countedRecords a lower bound on the input's record count
 */
record LoadPlan(
    ListingFingerprint listing,
    TaskKey layoutKey,
    boolean compared,
    List<SourceExtent> extents,
    int nameCacheBytes,
    int maxSlotCount,
    int machineCount,
    long countedRecords,
    int sortedRunRows) {
  /**
   * Distinguishes the plans of the main input, whose {@code sideInput} is null, and of the side
   * inputs.
   */
  record Name(@Nullable String sideInput) {}

  @SuppressWarnings("ArrayRecordComponent")
  record Layout(InputSchema schema, byte[] layout) {}

  static TaskKey computeLayoutKey(TaskWork.Inspection inspection) {
    return TaskKey.ROOT.deriveKey(
        Layout.class, new Layout(inspection.schema(), inspection.layout()));
  }

  /** Returns whether a successor's {@code sources} and {@code inspection} show the same input. */
  boolean matchesInput(SourceSet sources, TaskWork.Inspection inspection) {
    return layoutKey.equals(computeLayoutKey(inspection))
        && listing.matchesListing(compared ? sources.removeChangeTimes() : sources);
  }

  /**
   * Returns the work key of each task's ranges. It is {@code planKey} unless a part has only copies
   * that this plan's listing lacks, which may differ from those that an earlier driver has read.
   */
  Function<List<SourceSet.FileRange>, @Nullable TaskKey> deriveWorkKeys(
      TaskKey planKey, SourceSet sources) {
    if (sources.parts().stream().allMatch(listing::hasCopy)) {
      return _ -> planKey;
    }
    TaskKey otherKey =
        planKey.deriveKey(ListingFingerprint.class, ListingFingerprint.create(sources));
    return ranges ->
        ranges.stream().map(SourceSet.FileRange::part).allMatch(listing::hasCopy)
            ? planKey
            : otherKey;
  }

  /** Returns the ranges of each task in {@code sources}, which must match the plan. */
  List<List<SourceSet.FileRange>> findGroups(SourceSet sources) {
    Map<Long, Integer> partIndexes = SourceExtent.indexParts(sources);
    return extents.stream().map(extent -> extent.findRanges(sources, partIndexes)).toList();
  }
}
