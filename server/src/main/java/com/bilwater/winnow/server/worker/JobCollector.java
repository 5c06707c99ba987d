package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.server.storage.StorageService;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Garbage collection: asks the leader which of this worker's jobs a committed entry has ended, and
 * then fences them and deletes their blocks. Nothing is deleted on a timer alone.
 *
 * <p>Active jobs are resolved as soon as any job ends. Jobs of which only a result remains can be
 * thousands, so they are resolved less often.
 */
final class JobCollector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JobCollector.class);
  private static final int MAX_JOBS_PER_REQUEST = 512;
  private static final long MIN_FULL_SCAN_INTERVAL_NANOS = 1_000_000_000L;
  private static final long FULL_SCAN_INTERVAL_NANOS_PER_JOB = 20_000_000L;
  private static final long MAX_FULL_SCAN_INTERVAL_NANOS = 60_000_000_000L;

  private final CoordinatorClient coordinators;
  private final EpochFences fences;
  private final StorageService storage;
  private final Thread thread;
  private volatile long retirementVersion = -1;

  JobCollector(CoordinatorClient coordinators, EpochFences fences, StorageService storage) {
    this.coordinators = coordinators;
    this.fences = fences;
    this.storage = storage;
    thread = Thread.ofPlatform().daemon().name("job-collector").start(this::runCollectionLoop);
  }

  void observeRetirementVersion(long version) {
    if (version != retirementVersion) {
      retirementVersion = version;
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runCollectionLoop() {
    long activeScanVersion = -1;
    long fullScanVersion = -1;
    long fullScanNanos = System.nanoTime();
    long minIntervalNanos = 0;
    while (!Thread.currentThread().isInterrupted()) {
      long version = retirementVersion;
      long elapsedNanos = System.nanoTime() - fullScanNanos;
      boolean fullScan =
          elapsedNanos > MAX_FULL_SCAN_INTERVAL_NANOS
              || (version != fullScanVersion && elapsedNanos > minIntervalNanos);
      try {
        if (fullScan) {
          Set<Long> jobIds = new TreeSet<>(storage.getJobIds());
          jobIds.addAll(fences.getActiveJobIds());
          collectJobs(List.copyOf(jobIds));
          fullScanVersion = version;
          fullScanNanos = System.nanoTime();
          minIntervalNanos =
              MIN_FULL_SCAN_INTERVAL_NANOS + jobIds.size() * FULL_SCAN_INTERVAL_NANOS_PER_JOB;
        } else if (version != activeScanVersion) {
          collectJobs(fences.getActiveJobIds());
        }
        activeScanVersion = version;
      } catch (RuntimeException e) {
        if (!Thread.currentThread().isInterrupted()) {
          LOG.warn("Garbage collection failed and will be retried: {}", e.toString());
        }
      }
      if (version == retirementVersion) {
        LockSupport.parkNanos(MIN_FULL_SCAN_INTERVAL_NANOS);
      }
    }
  }

  private void collectJobs(List<Long> jobIds) {
    for (int start = 0; start < jobIds.size(); start += MAX_JOBS_PER_REQUEST) {
      int end = Math.min(jobIds.size(), start + MAX_JOBS_PER_REQUEST);
      Message reply =
          coordinators.callLeader(new MembershipMessage.ResolveJobs(jobIds.subList(start, end)));
      for (MembershipMessage.RetiredJob job :
          CoordinatorClient.requireReply(reply, MembershipMessage.RetiredJobs.class).jobs()) {
        fences.retireJob(job.jobId(), job.lastEpoch());
        storage.retireJob(job.jobId(), job.retainedBlockIds());
      }
    }
  }
}
