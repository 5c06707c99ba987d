package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.protocol.message.BlockIdSet;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.worker.driverhost.EpochFences;
import com.bilwater.winnow.server.worker.membership.HeldJobSelector;
import com.bilwater.winnow.server.worker.task.OutputRecordTable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Garbage collection: heartbeats ask the leader which of this worker's jobs a committed entry has
 * ended, and this class fences them and deletes their blocks. Nothing is deleted on a timer alone.
 */
final class JobCollector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JobCollector.class);

  private final EpochFences fences;
  private final StorageService storage;
  private final OutputRecordTable outputRecords;
  private final HeldJobSelector selector;
  private final Set<Long> queuedJobIds = ConcurrentHashMap.newKeySet();
  private final ThreadPoolExecutor executor;
  private long generationId;

  JobCollector(EpochFences fences, StorageService storage, OutputRecordTable outputRecords) {
    this.outputRecords = outputRecords;
    this.fences = fences;
    this.storage = storage;
    NodeRuntime runtime = NodeRuntime.getCurrent();
    executor =
        runtime.createFixedPool(
            runtime.createThreadFactory("job-collector"), 1, Duration.ofMinutes(1));
    executor.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    selector =
        new HeldJobSelector(fences::getActiveJobIds, storage::getJobIds, storage::countReplicas);
  }

  /** Returns the jobs that the next heartbeat asks about. */
  List<MembershipMessage.HeldJob> selectHeldJobs() {
    return selector.selectJobs().stream()
        .filter(job -> !queuedJobIds.contains(job.jobId()))
        .toList();
  }

  /**
   * Takes the catalog's generation from the heartbeat thread. A new one may have undone deletions.
   */
  void observeGeneration(long newGenerationId, long upgradeId) {
    if (newGenerationId != generationId) {
      generationId = newGenerationId;
      executor.execute(fences::forgetDeletedJobs);
      executor.execute(() -> storage.attachCatalog(upgradeId));
      executor.execute(selector::forgetCollections);
    }
  }

  /** Collects {@code job} in the background. After a failure, a later heartbeat asks again. */
  void scheduleCollection(MembershipMessage.RetiredJob job) {
    if (queuedJobIds.add(job.jobId())) {
      executor.execute(() -> collectJob(job));
    }
  }

  /** Ends every job and deletes its blocks, after the collections that are queued. */
  void discardJobs() throws IOException, InterruptedException {
    try {
      executor
          .submit(
              () -> {
                for (long jobId :
                    Stream.concat(fences.getActiveJobIds().stream(), storage.getJobIds().stream())
                        .toList()) {
                  collectJob(
                      new MembershipMessage.RetiredJob(jobId, Integer.MAX_VALUE, BlockIdSet.EMPTY));
                }
              })
          .get();
    } catch (ExecutionException e) {
      throw new IOException("Cannot discard the jobs of the previous catalog", e);
    }
    storage.deleteQuarantinedFiles();
    storage.requireNoBlockFiles();
    fences.clearFences();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void collectJob(MembershipMessage.RetiredJob job) {
    try {
      fences.retireJob(job.jobId(), job.lastEpoch());

      outputRecords.retireJob(job.jobId());
      storage.retireJob(job.jobId(), job.retainedBlockIds().decodeIds());
      selector.recordCollection(job);
    } catch (RuntimeException e) {
      LOG.warn(
          "job={} Garbage collection failed and will be retried: {}", job.jobId(), e.toString());
    } finally {
      queuedJobIds.remove(job.jobId());
    }
  }
}
