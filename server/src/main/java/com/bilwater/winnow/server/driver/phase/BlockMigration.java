package com.bilwater.winnow.server.driver.phase;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.MigrationMessage;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.migration.ChecksumClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the checksums of an unfinished job's blocks of an earlier release, before any task reads
 * them. Workers search for the files that reproduce the logged digests.
 */
final class BlockMigration {
  private static final int MAX_CONCURRENT_SEARCHES = 64;
  private static final long MIN_RETRY_DELAY_MILLIS = 500;
  private static final long MAX_RETRY_DELAY_MILLIS = 30_000;

  private static final class Search {
    final MigrationMessage.DigestedBlocks blocks;
    boolean running;
    int failureCount;
    long nextAttemptMillis;

    Search(MigrationMessage.DigestedBlocks blocks) {
      this.blocks = blocks;
    }
  }

  private final JobServices job;
  private final ErrorCode lossCode;
  private final List<Search> searches = new ArrayList<>();
  private final Map<Long, Integer> checksumsByBlockId = new HashMap<>();
  private int runningCount;

  /** The job ends with {@code lossCode} if no files reproduce a digest within the wait timeout. */
  BlockMigration(
      JobServices job, List<? extends MigrationMessage.DigestedBlocks> groups, ErrorCode lossCode) {
    this.job = job;
    this.lossCode = lossCode;
    groups.stream().filter(blocks -> !hasChecksums(blocks)).map(Search::new).forEach(searches::add);
  }

  /** Returns whether every block has its checksum in the job's block table. */
  boolean advanceMigration() {
    if (!searches.isEmpty() && job.storage.inventory.isComplete()) {
      for (Search search : searches) {
        if (!search.running
            && runningCount < MAX_CONCURRENT_SEARCHES
            && job.context.getTimeMillis() >= search.nextAttemptMillis) {
          startSearch(search);
        }
      }
    }
    if (searches.stream().anyMatch(search -> search.failureCount > 0)) {
      job.context.reportWait(
          lossCode,
          "files that reproduce the digest that an earlier release has logged; check the workers'"
              + " mounts");
    }
    return searches.isEmpty();
  }

  Map<Long, Integer> getChecksums() {
    return checksumsByBlockId;
  }

  private boolean hasChecksums(MigrationMessage.DigestedBlocks blocks) {
    return blocks
        .streamBlocks()
        .allMatch(block -> block.hasChecksum() || checksumsByBlockId.containsKey(block.blockId()));
  }

  private void startSearch(Search search) {
    List<WorkerState> holders =
        search
            .blocks
            .streamBlocks()
            .flatMap(block -> job.storage.blocks.registerBlock(block).getHolders().stream())
            .filter(WorkerState::isResponsive)
            .distinct()
            .toList();
    if (holders.isEmpty()) {
      recordFailure(search);
      return;
    }
    WorkerState searcher = holders.get(search.failureCount % holders.size());
    search.running = true;
    runningCount++;
    ChecksumClient.findChecksums(
        new MigrationMessage.FindChecksums(
            job.context.lease,
            job.context.createId(),
            holders.stream().map(holder -> holder.getInfo().address()).toList(),
            search.blocks),
        (request, timeoutMillis, onReply) ->
            job.context.callWorker(searcher, request, timeoutMillis, onReply),
        checksums -> finishSearch(search, checksums));
  }

  private void finishSearch(Search search, Map<Long, Integer> checksums) {
    search.running = false;
    runningCount--;
    checksumsByBlockId.putAll(checksums);
    if (!hasChecksums(search.blocks)) {
      recordFailure(search);
      return;
    }
    search
        .blocks
        .streamBlocks()
        .map(
            block ->
                block.withChecksum(
                    checksumsByBlockId.getOrDefault(block.blockId(), block.checksum())))
        .forEach(job.storage.blocks::registerBlock);
    searches.remove(search);
    job.context.recordProgress();
    job.context.requestAdvance();
  }

  private void recordFailure(Search search) {
    search.failureCount++;
    search.nextAttemptMillis =
        job.context.getTimeMillis()
            + Math.min(MAX_RETRY_DELAY_MILLIS, MIN_RETRY_DELAY_MILLIS * search.failureCount);
  }
}
