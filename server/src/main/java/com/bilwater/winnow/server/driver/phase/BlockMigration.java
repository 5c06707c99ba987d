package com.bilwater.winnow.server.driver.phase;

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

  private final List<Search> searches = new ArrayList<>();
  private final Map<Long, Integer> checksumsByBlockId = new HashMap<>();
  private int runningCount;

  BlockMigration(JobServices job, List<? extends MigrationMessage.DigestedBlocks> groups) {
    this.job = job;

    groups.stream().filter(blocks -> !hasChecksums(blocks)).map(Search::new).forEach(searches::add);
    searches.forEach(this::registerBlocks);
  }

  /** Starts the searches that are due. One that fails is repeated at growing intervals. */
  void startSearches() {
    if (!searches.isEmpty() && job.storage.inventory.isComplete()) {
      for (Search search : searches) {
        if (!search.running
            && runningCount < MAX_CONCURRENT_SEARCHES
            && job.context.getTimeMillis() >= search.nextAttemptMillis) {
          startSearch(search);
        }
      }
    }
  }

  /** Returns whether every block has its checksum in the job's block table. */
  boolean isFinished() {
    return searches.isEmpty();
  }

  /** Returns whether every search has ended at least once, whatever it has found. */
  boolean hasTriedAll() {
    return searches.stream().allMatch(search -> search.failureCount > 0);
  }

  private void registerBlocks(Search search) {
    search
        .blocks
        .streamBlocks()
        .map(
            block ->
                block.withChecksum(
                    checksumsByBlockId.getOrDefault(block.blockId(), block.checksum())))
        .forEach(job.storage.blocks::registerMigratedBlock);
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
            .map(job.storage.blocks::registerBlock)
            .flatMap(block -> block.listWorkers().stream().filter(block::isHeldBy))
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
    registerBlocks(search);
    searches.remove(search);
    job.context.recordProgress();
    job.context.requestAdvance();
  }

  private void recordFailure(Search search) {
    search.failureCount++;
    job.context.requestAdvance();
    search.nextAttemptMillis =
        job.context.getTimeMillis()
            + Math.min(MAX_RETRY_DELAY_MILLIS, MIN_RETRY_DELAY_MILLIS * search.failureCount);
  }
}
