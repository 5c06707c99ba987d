package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Checks held records, replication and garbage collection from the workers' block files. */
final class DiskAuditor implements AutoCloseable {
  private static final int RESULT_REPLICA_COUNT = 3;
  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  private final List<NodeProcess> workers;
  private final Map<String, Long> peakRecordsByJobId = new ConcurrentHashMap<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> sampler;

  DiskAuditor(List<NodeProcess> workers) {
    this.workers = workers;
    sampler =
        executor.scheduleWithFixedDelay(
            () -> workers.forEach(this::sampleHeldRecords),
            0,
            SAMPLE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private void sampleHeldRecords(NodeProcess worker) {
    try {
      List<BlockDirectory.BlockFile> blocks = worker.getDisk().listBlocks();
      // A listing is not atomic, but the files in two consecutive listings existed together.
      Set<Path> remainingPaths = Set.copyOf(worker.getDisk().listBlockPaths());
      Map<String, Long> recordsByJobId = new HashMap<>();
      for (BlockDirectory.BlockFile block : blocks) {
        if (block.info().capped() && remainingPaths.contains(block.path())) {
          recordsByJobId.merge(Long.toString(block.jobId()), block.info().recordCount(), Long::sum);
        }
      }
      recordsByJobId.forEach((jobId, count) -> peakRecordsByJobId.merge(jobId, count, Math::max));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the most records of the job that were seen on one disk, as a fraction of its cap. */
  double getPeakCapUsage(JobStatus job) {
    if (sampler.state() == Future.State.FAILED) {
      throw new IllegalStateException("Sampling the disks failed", sampler.exceptionNow());
    }
    return (double) peakRecordsByJobId.getOrDefault(job.id(), 0L)
        / HistoryChecker.getRecordCap(job);
  }

  /** Returns the capped records of a job that are in complete block files on at least 2 disks. */
  long countReplicatedRecords(String jobId) throws IOException {
    return countReplicas().getOrDefault(jobId, Map.of()).entrySet().stream()
        .filter(replicas -> replicas.getKey().capped() && replicas.getValue() >= 2)
        .mapToLong(replicas -> replicas.getKey().recordCount())
        .sum();
  }

  /** Returns the number of files of each block, by job id. */
  private Map<String, Map<BlockInfo, Integer>> countReplicas() throws IOException {
    Map<String, Map<BlockInfo, Integer>> replicaCountsByJobId = new TreeMap<>();
    for (NodeProcess worker : workers) {
      for (BlockDirectory.BlockFile block : worker.getDisk().listBlocks()) {
        replicaCountsByJobId
            .computeIfAbsent(Long.toString(block.jobId()), _ -> new HashMap<>())
            .merge(block.info(), 1, Integer::sum);
      }
    }
    return replicaCountsByJobId;
  }

  /** Requires the disks to hold the results of {@code jobs}, fully replicated, and nothing else. */
  List<String> checkRetainedBlocks(Collection<JobStatus> jobs, boolean blocksDamaged)
      throws IOException {
    Map<String, Map<BlockInfo, Integer>> replicaCountsByJobId = countReplicas();
    // Damage is only detected when a block is read.
    int minReplicaCount = blocksDamaged ? 1 : Math.min(RESULT_REPLICA_COUNT, workers.size());
    List<String> violations = new ArrayList<>();
    for (JobStatus job : jobs) {
      Map<BlockInfo, Integer> replicaCounts =
          Objects.requireNonNullElse(replicaCountsByJobId.remove(job.id()), Map.of());
      long storedCount = replicaCounts.keySet().stream().mapToLong(BlockInfo::recordCount).sum();
      long resultCount =
          job.result() == null
              ? 0
              : job.result().tables().stream().mapToLong(JobStatus.Table::recordCount).sum();
      if (storedCount != resultCount) {
        violations.add(
            "%s: job %s has %d distinct records on disk and %d in its result"
                .formatted(
                    storedCount < resultCount ? "P5" : "garbage",
                    job.id(),
                    storedCount,
                    resultCount));
      }
      if (replicaCounts.values().stream().anyMatch(count -> count < minReplicaCount)) {
        violations.add("replication: job " + job.id() + " has replica counts " + replicaCounts);
      }
    }
    replicaCountsByJobId
        .keySet()
        .forEach(jobId -> violations.add("garbage: deleted job " + jobId + " has blocks"));
    return violations;
  }

  /** Requires that no block file remains, not even an incomplete one. */
  List<String> checkEmptyDisks() throws IOException {
    List<String> violations = new ArrayList<>();
    for (NodeProcess worker : workers) {
      worker.getDisk().listBlockPaths().forEach(path -> violations.add("garbage: " + path));
    }
    return violations;
  }

  @Override
  public void close() {
    executor.close();
  }
}
