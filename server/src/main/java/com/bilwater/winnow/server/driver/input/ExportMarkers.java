package com.bilwater.winnow.server.driver.input;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.message.MarkerSet;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.stores.listing.SuccessMarker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The markers that the listings of one input have found, and the checks that need all of them. */
final class ExportMarkers {
  private static final int MAX_NAMED_SHARDS = 8;

  private final BiConsumer<MarkerSet, Runnable> logger;
  private final JobSpec spec;
  private final Map<String, MarkerIdentity> markersByHolder = new TreeMap<>();
  private final boolean distinct;
  private final Set<Integer> shardIndexes = new HashSet<>();
  private int maxShardCount;
  private boolean consumed;
  private boolean consumptionPending;

  /**
   * Creates an empty set. {@code logger} commits a consumption, and then runs its second argument.
   */
  ExportMarkers(JobSpec spec, BiConsumer<MarkerSet, Runnable> logger) {
    this.spec = spec;
    this.logger = logger;
    distinct = WorkerPartMode.parseMode(spec.inputOptions()) == WorkerPartMode.DISTINCT;
  }

  /** Records the marker of shared storage, if it has one. */
  void addSharedMarker(@Nullable MarkerIdentity marker) {
    addMarker("", marker);
  }

  /**
   * Records the marker of the files that a client offers. The client has compared them with its
   * seal.
   */
  void addClientMarker(@Nullable MarkerIdentity marker) {
    SealHeader seal = marker == null ? null : marker.seal();
    if (spec.inputVersion() != null
        && (seal == null || !seal.inputVersion().equals(spec.inputVersion()))) {
      throw new WinnowException(
          ErrorCode.INPUT_INCOMPLETE,
          "The job has --input-version '%s', but its client has offered the files of %s without that seal in upload.marker; use a client of this release"
              .formatted(spec.inputVersion(), spec.input()));
    }
    if (marker != null) {
      markersByHolder.put("", marker);
    }
  }

  /** The workers of one machine see one directory, which has distinct parts only once. */
  void addWorkerMarker(WorkerInfo worker, @Nullable MarkerIdentity marker) {
    addMarker(distinct ? worker.machineId() : worker.id(), marker);
  }

  private void addMarker(String holder, @Nullable MarkerIdentity marker) {
    if (marker == null) {
      return;
    }
    markersByHolder.put(holder, marker);

    SealHeader seal = marker.seal();
    if (seal != null) {

      shardIndexes.add(seal.shardIndex());
      maxShardCount = Math.max(maxShardCount, seal.shardCount());
    }
  }

  /**
   * Logs once that the job consumes the markers, and returns whether it may go on. A job that waits
   * for its input must not until then, because the leader may return it to its wait instead.
   */
  boolean ensureConsumed() {
    if (!consumed && !markersByHolder.isEmpty()) {
      consumed = true;
      consumptionPending = true;
      logger.accept(
          MarkerSet.create(spec, new LinkedHashSet<>(markersByHolder.values())),
          () -> consumptionPending = false);
    }
    return !consumptionPending || spec.waitForInputSeconds() == null;
  }

  boolean isConsumptionPending() {
    return consumptionPending;
  }

  /**
   * Drops the markers that belong to the directory above a {@code worker://} input, and throws
   * unless the others show a complete export.
   *
   * @param singleFile whether the input is a file on the workers that have it
   * @param proven whether an earlier listing of the same parts has passed these checks
   */
  void requireCompleteExport(boolean singleFile, boolean proven) {
    for (String holder : List.copyOf(markersByHolder.keySet())) {
      if (!singleFile && Objects.requireNonNull(markersByHolder.get(holder)).inputAbsent()) {
        if (!proven && spec.waitForInputSeconds() != null && spec.inputVersion() == null) {
          throw SuccessMarker.createNotReady(
              "the %s of %s on %s, which lacks that path"
                  .formatted(SuccessMarker.NAME, spec.input(), holder));
        }
        markersByHolder.remove(holder);
      }
    }
    if (!proven && spec.inputVersion() != null) {
      requireAllShards();
    }
  }

  private void requireAllShards() {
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
    return maxShardCount > 0 && shardIndexes.size() == maxShardCount;
  }

  /** Returns the fingerprints of the markers' files. */
  Set<Long> listFingerprints() {
    return markersByHolder.values().stream()
        .map(MarkerIdentity::computeFileFingerprint)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
