package com.bilwater.winnow.server.driver.commit;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.driver.cluster.WorkerTable;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.BlockTable;
import com.bilwater.winnow.server.driver.output.Placement;
import com.bilwater.winnow.server.driver.output.Replicator;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits the acceptance and the rounds in order. Each commit waits for its blocks to be replicated
 * and stores its manifest; one log entry then carries all commits that are prepared. Computation
 * may run ahead of this queue, because tasks are deterministic; deletion and publication never do.
 */
public final class CommitQueue {
  /** The acceptance or one round. */
  public interface Commit {
    /** Returns the manifest once the blocks that it references are replicated. */
    @Nullable Manifest prepareManifest();

    /**
     * Returns whether the irreplaceable blocks are replicated, and recovers those that are lost.
     */
    default boolean ensureDurable() {
      return true;
    }

    /** Returns whether a rerun has replaced an irreplaceable block of the prepared manifest. */
    default boolean isManifestOutdated() {
      return false;
    }

    /** Returns the request, after which the manifest is final. */
    CatalogMessage.DriverRequest createRequest(ManifestPointer manifest);

    /** Returns the log message for the committed request. */
    String describeCommit();

    /** Retires what the committed entry makes unnecessary. */
    void finishCommit();
  }

  private record PreparedCommit(Commit commit, CatalogMessage.DriverRequest request) {}

  private static final int MAX_INLINE_BYTES = 32 * 1024;

  /** Limits the inline manifests of a log entry to a quarter of its maximum size. */
  private static final int MAX_PREPARED_COMMITS = 8;

  /** The limit of an entry with several commits, uncompressed: half of what the log accepts. */
  private static final int MAX_BATCH_BYTES = 500_000;

  /** A call and its receiver, which is usually this worker, hold seven copies of a part. */
  private static final int MAX_PART_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 256, 128 << 10, 1 << 20);

  private static final long PUT_TIMEOUT_MILLIS = 10_000;

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final Placement placement;
  private final Replicator replicator;
  private final Deque<Commit> unpreparedCommits = new ArrayDeque<>();
  private final Deque<PreparedCommit> preparedCommits = new ArrayDeque<>();
  private byte @Nullable [] manifestBytes;

  /** The blocks of a large manifest, by the offset of their first byte. */
  private final Map<Integer, Block> manifestParts = new TreeMap<>();

  /** The blocks of the committed and the prepared manifests. */
  private final List<Long> manifestBlockIds = new ArrayList<>();

  private boolean putPending;
  private boolean entryPending;

  public CommitQueue(
      DriverContext context,
      WorkerTable workers,
      BlockTable blocks,
      Placement placement,
      Replicator replicator) {
    this.context = context;
    this.workers = workers;
    this.blocks = blocks;
    this.placement = placement;
    this.replicator = replicator;
    context.assignment.manifests().forEach(this::addManifestBlocks);
  }

  /** Returns whether a successor driver could read every manifest now. */
  public boolean areManifestsAvailable() {
    return manifestBlockIds.stream()
        .map(blocks::findBlock)
        .allMatch(block -> block != null && block.isAvailable());
  }

  private void addManifestBlocks(ManifestPointer manifest) {
    if (manifest instanceof ManifestPointer.Stored stored) {
      manifestBlockIds.addAll(stored.blockIds());
    }
  }

  public void addCommit(Commit commit) {
    unpreparedCommits.add(commit);
    context.requestAdvance();
  }

  public boolean isEmpty() {
    return unpreparedCommits.isEmpty() && preparedCommits.isEmpty();
  }

  public void advanceCommits() {
    var _ = prepareCommits();
    if (!entryPending && !preparedCommits.isEmpty()) {
      entryPending = true;
      int commitCount =
          preparedCommits.size() > 1 && fitsBatch(List.of()) ? preparedCommits.size() : 1;
      context.commitEntry(
          createEntry(commitCount, List.of()),
          () -> context.runAction(() -> finishCommits(commitCount)));
    }
  }

  /** Returns whether every queued commit is prepared. */
  public boolean prepareCommits() {
    while (!unpreparedCommits.isEmpty() && preparedCommits.size() < MAX_PREPARED_COMMITS) {
      ManifestPointer manifest = putPending ? null : storeManifest(unpreparedCommits.getFirst());
      if (manifest == null) {
        return false;
      }
      manifestBytes = null;
      manifestParts.values().forEach(part -> part.setCommitPending(false));
      manifestParts.clear();
      addManifestBlocks(manifest);
      Commit commit = unpreparedCommits.remove();
      preparedCommits.add(new PreparedCommit(commit, commit.createRequest(manifest)));
    }
    return unpreparedCommits.isEmpty();
  }

  /** Returns whether the prepared commits and {@code finalRequests} may share an entry. */
  public boolean fitsBatch(List<CatalogMessage.DriverRequest> finalRequests) {
    return preparedCommits.isEmpty()
        || RecordCodec.encode(
                    CatalogMessage.CommitBatch.class,
                    createEntry(preparedCommits.size(), finalRequests))
                .length
            <= MAX_BATCH_BYTES;
  }

  /**
   * Ends the job with one entry for the prepared commits and {@code publication}. The entry repeats
   * the commits of one that is in flight, so the log may order the two either way.
   */
  public void commitPublication(List<CatalogMessage.DriverRequest> publication) {
    context.endJob(
        createEntry(preparedCommits.size(), publication),
        () ->
            preparedCommits.forEach(
                prepared -> context.logEvent(prepared.commit().describeCommit())));
  }

  private CatalogMessage.CommitBatch createEntry(
      int commitCount, List<CatalogMessage.DriverRequest> finalRequests) {
    return new CatalogMessage.CommitBatch(
        context.lease,
        Stream.concat(
                preparedCommits.stream().limit(commitCount).map(PreparedCommit::request),
                finalRequests.stream())
            .toList());
  }

  private void finishCommits(int commitCount) {
    entryPending = false;
    for (int index = 0; index < commitCount; index++) {
      Commit commit = preparedCommits.remove().commit();
      context.logEvent(commit.describeCommit());
      commit.finishCommit();
    }
    context.recordProgress();
    context.requestAdvance();
  }

  /** Returns the pointer once the manifest and the blocks that it references are replicated. */
  private @Nullable ManifestPointer storeManifest(Commit commit) {
    if (manifestBytes == null) {
      Manifest manifest = commit.prepareManifest();
      if (manifest == null) {
        return null;
      }
      manifestBytes = Manifest.encodeManifest(manifest);
    }
    if (manifestBytes.length <= MAX_INLINE_BYTES && context.areInlineManifestsAllowed()) {
      return new ManifestPointer.Inline(manifestBytes);
    }
    for (int offset = 0; offset < manifestBytes.length; offset += MAX_PART_BYTES) {
      Block part = manifestParts.get(offset);
      if (part == null || !part.isAvailable()) {
        storeManifestPart(
            offset,
            Arrays.copyOfRange(
                manifestBytes, offset, Math.min(manifestBytes.length, offset + MAX_PART_BYTES)));
        return null;
      }
    }
    // Holders may have failed while the manifest was stored.
    if (!manifestParts.values().stream().allMatch(replicator::isReplicated)
        || !commit.ensureDurable()) {
      return null;
    }
    if (commit.isManifestOutdated()) {
      manifestParts.values().forEach(blocks::retireBlock);
      manifestParts.clear();
      manifestBytes = null;
      context.requestAdvance();
      return null;
    }
    return createPointer(manifestBytes);
  }

  private ManifestPointer createPointer(byte[] bytes) {
    return new ManifestPointer.Stored(
        manifestParts.values().stream().map(Block::getId).toList(),
        manifestParts.keySet().stream()
            .map(
                offset ->
                    PageFormat.computeChecksum(
                        MemorySegment.ofArray(bytes)
                            .asSlice(offset, Math.min(MAX_PART_BYTES, bytes.length - offset))))
            .toList());
  }

  private void storeManifestPart(int offset, byte[] bytes) {
    Block lostPart = manifestParts.remove(offset);
    if (lostPart != null) {
      blocks.retireBlock(lostPart);
    }
    WorkerState host =
        Objects.requireNonNullElse(
            workers.findById(context.environment.getHost().id()), workers.getRing().getFirst());
    WorkerState worker = placement.chooseFirstWorker(host, 0);
    if (worker == null) {
      placement.reportShortage();
      return;
    }
    Block block = blocks.allocateRawBlock(worker, 0);
    blocks.requireReplicas(block, ReplicaCounts.FULL_REPLICAS, true);
    block.markReferenced(ReplicaCounts.MIN_DURABLE_REPLICAS);
    block.setCommitPending(true);
    manifestParts.put(offset, block);
    putPending = true;
    context.callWorker(
        worker,
        new BlockMessage.PutRawBlock(context.lease, block.getId(), bytes),
        PUT_TIMEOUT_MILLIS,
        reply -> {
          putPending = false;
          if (reply instanceof Message.Ack) {
            blocks.completeBlock(block, new BlockInfo(block.getId(), 0, bytes.length, false));
          } else {
            worker.disk.recordWriteFailure(context.getTimeMillis());
          }
        });
  }
}
