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
import java.util.HashSet;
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
import java.util.stream.Collectors;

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
    Collection<List<NodeProcess>> machines =
        workers.stream().collect(Collectors.groupingBy(NodeProcess::getLocation)).values();
    sampler =
        executor.scheduleWithFixedDelay(
            () -> machines.forEach(this::sampleHeldRecords),
            0,
            SAMPLE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private void sampleHeldRecords(List<NodeProcess> machine) {
    try {
      List<BlockDirectory.BlockFile> blocks = new ArrayList<>();
      for (NodeProcess worker : machine) {
        blocks.addAll(worker.getDisk().listBlocks());
      }
      // A listing is not atomic, but the files in two consecutive listings existed together.
      Set<Path> remainingPaths = new HashSet<>();
      for (NodeProcess worker : machine) {
        remainingPaths.addAll(worker.getDisk().listBlockPaths());
      }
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

  /**
   * Returns the most records of the job that were seen on one machine, as a fraction of its cap.
   */
  double getPeakCapUsage(JobStatus job) {
    if (sampler.state() == Future.State.FAILED) {
      throw new IllegalStateException("Sampling the disks failed", sampler.exceptionNow());
    }
    return (double) peakRecordsByJobId.getOrDefault(job.id(), 0L)
        / HistoryChecker.getRecordCap(job);
  }

  /** Returns the capped records of a job whose complete files are on enough machines and zones. */
  long countReplicatedRecords(String jobId, int replicaCount) throws IOException {
    return listHolders().getOrDefault(jobId, Map.of()).entrySet().stream()
        .filter(block -> block.getKey().capped() && isReplicated(block.getValue(), replicaCount))
        .mapToLong(block -> block.getKey().recordCount())
        .sum();
  }

  private boolean isReplicated(Set<NodeProcess.Location> holders, int replicaCount) {
    long zoneCount = workers.stream().map(worker -> worker.getLocation().zone()).distinct().count();
    return holders.size() >= replicaCount
        && holders.stream().map(NodeProcess.Location::zone).distinct().count()
            >= Math.min(zoneCount, Math.min(2, replicaCount));
  }

  /** Returns the machines that have a file of each block, by job id. */
  private Map<String, Map<BlockInfo, Set<NodeProcess.Location>>> listHolders() throws IOException {
    Map<String, Map<BlockInfo, Set<NodeProcess.Location>>> holdersByJobId = new TreeMap<>();
    for (NodeProcess worker : workers) {
      for (BlockDirectory.BlockFile block : worker.getDisk().listBlocks()) {
        holdersByJobId
            .computeIfAbsent(Long.toString(block.jobId()), _ -> new HashMap<>())
            .computeIfAbsent(block.info(), _ -> new HashSet<>())
            .add(worker.getLocation());
      }
    }
    return holdersByJobId;
  }

  /** Requires the disks to hold the results of {@code jobs}, fully replicated, and nothing else. */
  List<String> checkRetainedBlocks(Collection<JobStatus> jobs, boolean blocksDamaged)
      throws IOException {
    Map<String, Map<BlockInfo, Set<NodeProcess.Location>>> holdersByJobId = listHolders();
    // Damage is only detected when a block is read.
    int minReplicaCount = blocksDamaged ? 1 : Math.min(RESULT_REPLICA_COUNT, workers.size());
    List<String> violations = new ArrayList<>();
    for (JobStatus job : jobs) {
      Map<BlockInfo, Set<NodeProcess.Location>> holders =
          Objects.requireNonNullElse(holdersByJobId.remove(job.id()), Map.of());
      long storedCount = holders.keySet().stream().mapToLong(BlockInfo::recordCount).sum();
      long resultCount =
          job.result() == null
              ? 0
              : job.result().tables().stream().mapToLong(JobStatus.Table::recordCount).sum();
      // The table of changes shares its blocks with other vertex state.
      boolean sharesBlocks =
          job.result() != null
              && job.result().tables().stream().anyMatch(table -> table.name().equals("changes"));
      if (storedCount < resultCount || storedCount > (sharesBlocks ? 2 : 1) * resultCount) {
        violations.add(
            "%s: job %s has %d distinct records on disk and %d in its result"
                .formatted(
                    storedCount < resultCount ? "P5" : "garbage",
                    job.id(),
                    storedCount,
                    resultCount));
      }
      if (!holders.values().stream()
          .allMatch(machines -> isReplicated(machines, minReplicaCount))) {
        violations.add("replication: job " + job.id() + " has the holders " + holders);
      }
    }
    holdersByJobId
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
