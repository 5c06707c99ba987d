package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.MarkerIdentity;
import com.bilwater.winnow.core.job.SealHeader;
import com.bilwater.winnow.core.job.SuccessMarker;
import com.bilwater.winnow.protocol.message.InputPolicy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The markers that the listings of one input have found, and the checks that need all of them. */
final class ExportMarkers {
  private static final int MAX_NAMED_SHARDS = 8;

  private final JobSpec spec;
  private final InputPolicy policy;
  private final Map<String, MarkerIdentity> markersByHolder = new TreeMap<>();

  ExportMarkers(JobSpec spec, InputPolicy policy) {
    this.spec = spec;
    this.policy = policy;
  }

  /** Records the marker, if any, of a machine, of shared storage or of the client. */
  void addMarker(String holder, @Nullable MarkerIdentity marker) {
    if (marker != null) {
      markersByHolder.put(holder, marker);
    }
  }

  /** Throws {@code INPUT_NOT_READY} if another batch has consumed one of the markers. */
  void requireUnconsumed() {
    for (MarkerIdentity marker : markersByHolder.values()) {
      String subject = policy.describeConsumption(spec.input(), marker);
      if (subject != null) {
        throw SuccessMarker.createNotReady(subject);
      }
    }
  }

  /**
   * Throws unless the markers of a {@code worker://} input show a complete export.
   *
   * @param singleFile whether the input is a file on the workers that have it
   * @param distinct whether each machine's files are parts of their own
   */
  void requireCompleteExport(boolean singleFile, boolean distinct) {
    for (String holder : List.copyOf(markersByHolder.keySet())) {
      if (!singleFile && Objects.requireNonNull(markersByHolder.get(holder)).inputAbsent()) {
        if (spec.waitForInputSeconds() != null && spec.inputVersion() == null) {
          throw SuccessMarker.createNotReady(
              "the %s of %s on %s, which lacks that path"
                  .formatted(SuccessMarker.NAME, spec.input(), holder));
        }
        markersByHolder.remove(holder);
      }
    }
    if (spec.inputVersion() != null) {
      requireAllShards(distinct);
    }
  }

  private void requireAllShards(boolean distinct) {
    Map<Integer, String> holdersByShardIndex = new HashMap<>();
    String firstHolder =
        markersByHolder.keySet().stream()
            .findFirst()
            .orElseThrow(
                () ->
                    SuccessMarker.createNotReady(
                        "the seal of %s on any worker".formatted(spec.input())));
    int shardCount = getSeal(firstHolder).shardCount();
    for (String holder : markersByHolder.keySet()) {
      SealHeader seal = getSeal(holder);
      if (seal.shardCount() == 0) {
        throw new WinnowException(
            ErrorCode.INPUT_INCOMPLETE,
            "The seal of %s on %s does not say how many machines have parts, so a missing one would go unnoticed; seal each machine's directory with --shard INDEX/COUNT"
                .formatted(spec.input(), holder));
      }
      String otherHolder = holdersByShardIndex.putIfAbsent(seal.shardIndex(), holder);
      if (seal.shardCount() != shardCount) {
        throw createConflict(firstHolder, holder);
      }
      if (otherHolder != null && (distinct || !seal.equals(getSeal(otherHolder)))) {
        throw createConflict(otherHolder, holder);
      }
    }
    if (holdersByShardIndex.size() < shardCount) {
      throw SuccessMarker.createNotReady(
          "%d of the %d sealed shards of %s, such as %s"
              .formatted(
                  shardCount - holdersByShardIndex.size(),
                  shardCount,
                  spec.input(),
                  IntStream.range(0, shardCount)
                      .filter(index -> !holdersByShardIndex.containsKey(index))
                      .limit(MAX_NAMED_SHARDS)
                      .boxed()
                      .toList()));
    }
  }

  private SealHeader getSeal(String holder) {
    return Objects.requireNonNull(Objects.requireNonNull(markersByHolder.get(holder)).seal());
  }

  private WinnowException createConflict(String holder, String otherHolder) {
    SealHeader seal = getSeal(holder);
    SealHeader otherSeal = getSeal(otherHolder);
    return new WinnowException(
        ErrorCode.INPUT_AMBIGUOUS,
        "%s is sealed as shard %d/%d on %s and as %d/%d on %s; give all shards one count, and each its own index unless it is a copy of another"
            .formatted(
                spec.input(),
                seal.shardIndex(),
                seal.shardCount(),
                holder,
                otherSeal.shardIndex(),
                otherSeal.shardCount(),
                otherHolder));
  }

  /** Returns whether the seals prove that no other worker has a part of the export. */
  boolean hasAllShards() {
    List<SealHeader> seals =
        markersByHolder.values().stream()
            .filter(marker -> !marker.inputAbsent())
            .flatMap(marker -> Stream.ofNullable(marker.seal()))
            .toList();
    return !seals.isEmpty()
        && seals.stream().map(SealHeader::shardIndex).distinct().count()
            == seals.getFirst().shardCount();
  }

  /** Returns what the job consumes if it is accepted. */
  List<Long> listFingerprints() {
    return markersByHolder.values().stream()
        .flatMap(marker -> Stream.of(marker.computeFingerprint(), marker.computeFileFingerprint()))
        .distinct()
        .toList();
  }
}
