package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** One night on a {@link FaultCluster} under one fault schedule, with all checks. */
final class ScheduleRun {
  /** A job that takes longer is reported as hung. */
  private final Duration jobTimeout;

  private final FaultCluster cluster;
  private final ExpectedResults expectedResults;
  private final Path directory;
  private final Queue<JobStatus> finishedJobs = new ConcurrentLinkedQueue<>();
  private final Map<RecordedJob, JobStatus> retainedJobs = new ConcurrentHashMap<>();
  private final List<String> violations = new ArrayList<>();

  /**
   * What a run did and found.
   *
   * @param peakCapUsage the most records of one job on one disk, as a fraction of the job's cap
   */
  record Report(
      List<Fault> injectedFaults,
      List<JobStatus> jobs,
      double makespanSeconds,
      int operationCount,
      long peakResidentBytes,
      double peakCapUsage,
      List<String> violations) {}

  /** How the client of one job behaves. */
  private record ClientPlan(int delayMillis, boolean upload, boolean dies, boolean deletesEarly) {
    static final ClientPlan PLAIN = new ClientPlan(0, false, false, false);

    static ClientPlan drawPlan(Random random) {
      boolean upload = random.nextInt(4) == 0;
      return new ClientPlan(
          random.nextInt(1500), upload, upload && random.nextBoolean(), random.nextBoolean());
    }
  }

  /**
   * Prepares a run that writes its history and its results, {@code NAME.csv}, to {@code directory}.
   */
  ScheduleRun(
      FaultCluster cluster, ExpectedResults expectedResults, Path directory, Duration jobTimeout)
      throws IOException {
    this.cluster = cluster;
    this.expectedResults = expectedResults;
    this.directory = Files.createDirectories(directory);
    this.jobTimeout = jobTimeout;
  }

  /** Runs {@code jobs}. Unless there is a violation, the cluster is left healthy and empty. */
  Report runNight(List<JobSpec> jobs, List<Fault> faults, long seed) throws Exception {
    try (DiskAuditor auditor = new DiskAuditor(cluster.getWorkers())) {
      RecordedNight night = new RecordedNight(cluster.getAccess());
      List<Fault> injectedFaults;
      double makespanSeconds;
      try (night) {
        Random random = new Random(seed);
        List<Callable<JobStatus>> clients = new ArrayList<>();
        for (JobSpec job : jobs) {
          ClientPlan plan = faults.isEmpty() ? ClientPlan.PLAIN : ClientPlan.drawPlan(random);
          clients.add(
              () ->
                  runClient(
                      night,
                      Workload.linkInput(job, directory),
                      plan,
                      faults.isEmpty() ? auditor : null));
        }
        FaultInjector injector = new FaultInjector(cluster, faults);
        violations.addAll(night.runClients(clients, jobTimeout));
        makespanSeconds = night.getHistory().getTimeMicros() / 1e6;
        injectedFaults = injector.finishFaults();
        try {
          checkRecovery(auditor, faults.stream().anyMatch(fault -> fault.kind().damagesFiles()));
        } catch (IOException | WinnowException e) {
          violations.add("liveness: " + e.getMessage());
        }
      }
      night.getHistory().writeOperations(directory.resolve("history.jsonl"));
      List<Operation> history = night.getHistory().getOperations();
      violations.addAll(
          HistoryChecker.checkHistory(history, jobs, expectedResults.computeDigests(jobs)));
      violations.addAll(DriverLogChecker.checkLines(cluster.getLog().drainLines()));
      return new Report(
          injectedFaults,
          List.copyOf(finishedJobs),
          makespanSeconds,
          history.size(),
          checkMemory(),
          checkHeldRecords(auditor),
          violations);
    }
  }

  /** Runs one job. {@code auditor} checks its acceptance, unless faults may remove replicas. */
  private JobStatus runClient(
      RecordedNight night, JobSpec spec, ClientPlan plan, @Nullable DiskAuditor auditor)
      throws IOException, InterruptedException {
    RecordedJob job = night.addJob(spec);
    Thread.sleep(plan.delayMillis());
    boolean upload = plan.upload() && !Workload.hasWorkerParts(spec);
    if (upload && plan.dies()) {
      job.abandonUpload();
    }
    JobStatus accepted = job.submitJob(upload);
    if (auditor != null) {
      checkInputReplicas(auditor, accepted);
    }
    Files.delete(Workload.getInputFile(spec));
    JobStatus status = job.waitForJob(jobTimeout);
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException(
          "Job %s is %s: %s".formatted(status.id(), status.state(), status.reason()));
    }
    finishedJobs.add(status);
    cluster.getLog().appendNote("downloading job " + status.id());
    job.downloadResult(status, getResultFile(status));
    if (plan.deletesEarly()) {
      cluster.getLog().appendNote("deleting job " + status.id());
      job.deleteJob();
    } else {
      retainedJobs.put(job, status);
    }
    return status;
  }

  private void checkInputReplicas(DiskAuditor auditor, JobStatus accepted)
      throws IOException, InterruptedException {
    long replicatedCount = auditor.countReplicatedRecords(accepted.id());
    // The input of a job that has finished meanwhile may already be deleted.
    if (accepted.input() != null
        && replicatedCount < accepted.input().recordCount()
        && !cluster
            .getAccess()
            .createClient(Polling.TIMEOUT)
            .getJob(accepted.id())
            .state()
            .isTerminal()) {
      throw new IOException(
          "P1: job %s was accepted with %d of %d records on 2 machines"
              .formatted(accepted.id(), replicatedCount, accepted.input().recordCount()));
    }
  }

  private Path getResultFile(JobStatus job) {
    return new ExpectedResults(directory).getFile(job.name());
  }

  /** Checks that the nodes return, results are repaired and readable, and garbage is collected. */
  private void checkRecovery(DiskAuditor auditor, boolean blocksDamaged) throws Exception {
    cluster.awaitReadiness();
    if (!violations.isEmpty()) {
      return;
    }
    violations.addAll(
        Polling.waitUntilEmpty(
            () -> auditor.checkRetainedBlocks(retainedJobs.values(), blocksDamaged)));
    for (Map.Entry<RecordedJob, JobStatus> job : retainedJobs.entrySet()) {
      job.getKey().downloadResult(job.getValue(), getResultFile(job.getValue()));
      job.getKey().deleteJob();
    }
    violations.addAll(Polling.waitUntilEmpty(auditor::checkEmptyDisks));
  }

  private long checkMemory() {
    long maxBytes = 0;
    for (NodeProcess node : cluster.getNodes()) {
      long peakBytes = node.samplePeakResidentBytes();
      if (peakBytes > cluster.getSettings().memoryBytes()) {
        violations.add("P4: " + node + " has VmHWM " + Units.formatSize(peakBytes));
      }
      maxBytes = Math.max(maxBytes, peakBytes);
    }
    return maxBytes;
  }

  private double checkHeldRecords(DiskAuditor auditor) {
    double maxUsage = 0;
    for (JobStatus job : finishedJobs) {
      double usage = auditor.getPeakCapUsage(job);
      if (usage > 1) {
        violations.add("P4: one disk held " + usage + " times the cap of job " + job.id());
      }
      maxUsage = Math.max(maxUsage, usage);
    }
    return maxUsage;
  }
}
