package com.bilwater.winnow.server.driver;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import com.bilwater.winnow.protocol.message.Message;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Commits the acceptance and the rounds in order. Each entry waits for its blocks to be replicated,
 * stores its manifest, and is appended to the log. Computation may run ahead of this queue, because
 * tasks are deterministic; deletion and publication never do.
 */
final class CommitQueue {
  /** One log entry. */
  interface Commit {
    /** Returns the manifest once the blocks that it references are replicated. */
    @Nullable Manifest prepareManifest();

    CatalogMessage createEntry(ManifestPointer manifest);

    /** Retires what the committed entry makes unnecessary. */
    void finishCommit();
  }

  private static final int MAX_INLINE_BYTES = 32 * 1024;
  private static final int MAX_PART_BYTES = 1 << 20;
  private static final long PUT_TIMEOUT_MILLIS = 10_000;

  private final DriverContext context;
  private final WorkerTable workers;
  private final BlockTable blocks;
  private final Placement placement;
  private final Replicator replicator;
  private final Deque<Commit> commits = new ArrayDeque<>();
  private byte @Nullable [] manifestBytes;

  /** The blocks of a large manifest, by the offset of their first byte. */
  private final Map<Integer, Block> manifestParts = new TreeMap<>();

  private boolean requestPending;

  CommitQueue(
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
  }

  void addCommit(Commit commit) {
    commits.add(commit);
    context.requestAdvance();
  }

  boolean isEmpty() {
    return commits.isEmpty();
  }

  void advanceCommits() {
    Commit commit = commits.peek();
    if (commit == null || requestPending) {
      return;
    }
    if (manifestBytes == null) {
      Manifest manifest = commit.prepareManifest();
      if (manifest == null) {
        return;
      }
      manifestBytes = Manifest.encodeManifest(manifest);
    }
    if (manifestBytes.length <= MAX_INLINE_BYTES) {
      sendEntry(commit, new ManifestPointer.Inline(manifestBytes));
      return;
    }
    for (int offset = 0; offset < manifestBytes.length; offset += MAX_PART_BYTES) {
      Block part = manifestParts.get(offset);
      if (part == null || !part.isAvailable()) {
        storeManifestPart(
            offset,
            Arrays.copyOfRange(
                manifestBytes, offset, Math.min(manifestBytes.length, offset + MAX_PART_BYTES)));
        return;
      }
    }
    if (manifestParts.values().stream().allMatch(replicator::isReplicated)) {
      sendEntry(
          commit,
          new ManifestPointer.Stored(manifestParts.values().stream().map(Block::getId).toList()));
    }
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
    Block block = blocks.allocateBlock(worker, 0);
    blocks.requireReplicas(block, Replicator.FULL_REPLICAS, true);
    manifestParts.put(offset, block);
    requestPending = true;
    context.callWorker(
        worker,
        new BlockMessage.PutRawBlock(context.lease, block.getId(), bytes),
        PUT_TIMEOUT_MILLIS,
        reply -> {
          requestPending = false;
          if (reply instanceof Message.Ack) {
            blocks.completeBlock(block, new BlockInfo(block.getId(), 0, bytes.length, false));
          } else {
            worker.recordWriteFailure(context.getTimeMillis());
          }
        });
  }

  private void sendEntry(Commit commit, ManifestPointer manifest) {
    requestPending = true;
    manifestBytes = null;
    manifestParts.clear();
    context.commitEntry(
        commit.createEntry(manifest),
        () ->
            context.runAction(
                () -> {
                  requestPending = false;
                  commits.remove().finishCommit();
                  context.recordProgress();
                  context.requestAdvance();
                }));
  }
}
