package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.core.error.ErrorCode;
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
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One night on a {@link FaultCluster} under one fault schedule, with all checks. */
final class ScheduleRun {
  private static final Set<ErrorCode> LOST_PART_CODES =
      Set.of(ErrorCode.INPUT_INCOMPLETE, ErrorCode.INPUT_CHANGED, ErrorCode.INPUT_NOT_FOUND);

  /** A job that takes longer is reported as hung. */
  private final Duration jobTimeout;

  private final FaultCluster cluster;
  private final ExpectedResults expectedResults;
  private final Path directory;
  private final Queue<JobStatus> finishedJobs = new ConcurrentLinkedQueue<>();
  private final Map<RecordedJob, JobStatus> retainedJobs = new ConcurrentHashMap<>();
  private final List<String> violations = new ArrayList<>();

  /** The expected digests that differ from the fault-free ones, by job name. */
  private final Map<String, String> inheritedDigests = new ConcurrentHashMap<>();

  private final Set<String> refusedNames = ConcurrentHashMap.newKeySet();

  /**
   * What a run did and found.
   *
   * @param jobs those that succeeded
   * @param refusedNames the jobs that were refused because a disk with their parts was replaced
   * @param peakCapUsage the most records of one job on one machine, as a fraction of the job's cap
   */
  record Report(
      List<Fault> injectedFaults,
      List<JobStatus> jobs,
      Set<String> refusedNames,
      double makespanSeconds,
      int operationCount,
      long peakResidentBytes,
      double peakCapUsage,
      List<String> violations) {}

  /**
   * What a run does.
   *
   * @param batch whether one client submits all {@code jobs} with one request
   */
  record Schedule(
      List<JobSpec> jobs,
      List<ReleaseUpgrade.InheritedJob> inheritedJobs,
      List<Fault> faults,
      Duration maxFaultDelay,
      boolean batch,
      long seed) {}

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

  Report runNight(List<JobSpec> jobs, List<Fault> faults, long seed) throws Exception {
    return runNight(new Schedule(jobs, List.of(), faults, Duration.ZERO, false, seed));
  }

  /** Unless there is a violation, the cluster is left healthy and empty. */
  Report runNight(Schedule schedule) throws Exception {
    List<JobSpec> jobs = schedule.jobs();
    List<Fault> faults = schedule.faults();
    List<JobSpec> recordedJobs = new ArrayList<>(jobs);
    try (DiskAuditor auditor = new DiskAuditor(cluster.getWorkers())) {
      RecordedNight night = new RecordedNight(cluster.getAccess());
      List<Fault> injectedFaults;
      double makespanSeconds;
      try (night) {
        FaultInjector injector = new FaultInjector(cluster, faults, schedule.maxFaultDelay());
        List<Callable<JobStatus>> clients =
            createClients(night, schedule, faults.isEmpty() ? auditor : null);
        for (ReleaseUpgrade.InheritedJob job : schedule.inheritedJobs()) {
          JobSpec spec = job.spec().toBuilder().name(job.spec().name() + "-" + job.jobId()).build();
          recordedJobs.add(spec);
          clients.add(() -> followInheritedJob(night.addJob(spec), job));
        }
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
      List<JobSpec> acceptedJobs =
          jobs.stream().filter(job -> !refusedNames.contains(job.name())).toList();
      Map<String, String> expectedDigests = expectedResults.computeDigests(acceptedJobs);
      new ExpectedResults(directory)
          .computeDigests(acceptedJobs)
          .forEach(
              (name, digest) -> {
                if (!digest.equals(expectedDigests.get(name))) {
                  violations.add("P2: the file of " + name + " differs from the fault-free one");
                }
              });
      expectedDigests.putAll(inheritedDigests);
      violations.addAll(HistoryChecker.checkHistory(history, recordedJobs, expectedDigests));
      violations.addAll(DriverLogChecker.checkLines(cluster.getLog().drainLines()));
      return new Report(
          injectedFaults,
          List.copyOf(finishedJobs),
          Set.copyOf(refusedNames),
          makespanSeconds,
          history.size(),
          checkMemory(),
          checkHeldRecords(auditor),
          violations);
    }
  }

  /** {@code auditor} checks each acceptance, unless faults may remove replicas. */
  private List<Callable<JobStatus>> createClients(
      RecordedNight night, Schedule schedule, @Nullable DiskAuditor auditor)
      throws IOException, InterruptedException {
    List<RecordedJob> jobs = new ArrayList<>();
    for (JobSpec job : schedule.jobs()) {
      jobs.add(night.addJob(Workload.linkInput(job, directory)));
    }
    List<Future<JobStatus>> batchOutcomes =
        schedule.batch()
            ? night.submitBatch(
                jobs, schedule.seed() % 4 == 3 && jobs.stream().allMatch(ScheduleRun::canUpload))
            : List.of();
    boolean disksReplaced =
        schedule.faults().stream().anyMatch(fault -> fault.kind().replacesDisks());
    Random random = new Random(schedule.seed());
    List<Callable<JobStatus>> clients = new ArrayList<>();
    for (RecordedJob job : jobs) {
      ClientPlan plan =
          schedule.faults().isEmpty() ? ClientPlan.PLAIN : ClientPlan.drawPlan(random);
      clients.add(
          () -> {
            JobStatus accepted =
                schedule.batch()
                    ? job.waitForBatchAcceptance(batchOutcomes.get(jobs.indexOf(job)))
                    : submitJob(job, plan);
            if (auditor != null) {
              checkInputReplicas(
                  auditor,
                  accepted,
                  JobSpec.DEFAULT_INPUT_REPLICAS + job.getSpec().countExtraInputReplicas());
            }
            return followJob(job, accepted, plan, disksReplaced);
          });
    }
    return clients;
  }

  private static boolean canUpload(RecordedJob job) {
    JobSpec spec = job.getSpec();
    // An upload needs a larger fraction, because its chunks count too.
    return spec.maxInputFraction() == null
        && !Workload.hasWorkerParts(spec)
        && !Files.isDirectory(Workload.getInputFile(spec));
  }

  private static JobStatus submitJob(RecordedJob job, ClientPlan plan) throws InterruptedException {
    Thread.sleep(plan.delayMillis());
    boolean upload = plan.upload() && canUpload(job);
    if (upload && plan.dies()) {
      job.abandonUpload();
    }
    return job.submitJob(upload);
  }

  private JobStatus followJob(
      RecordedJob job, JobStatus accepted, ClientPlan plan, boolean disksReplaced)
      throws IOException, InterruptedException {
    JobSpec spec = job.getSpec();
    Workload.deleteInput(spec);
    if (DistinctParts.hasParts(spec)) {
      cluster.findDistinctParts().orElseThrow().deleteParts(spec);
      if (disksReplaced
          && accepted.state() == JobState.REFUSED
          && LOST_PART_CODES.contains(requireNonNull(accepted.reason()).code())) {
        refusedNames.add(spec.name());
        job.deleteJob();
        return accepted;
      }
    }
    return collectResult(job, job.waitForJob(jobTimeout), plan.deletesEarly());
  }

  /** A job that the earlier release may have finished has the result of either release. */
  private JobStatus followInheritedJob(RecordedJob job, ReleaseUpgrade.InheritedJob inherited)
      throws IOException, InterruptedException {
    JobStatus status = job.attachJob(inherited.jobId(), jobTimeout);
    JobStatus.Result result = status.result();
    inheritedDigests.put(
        job.getSpec().name(),
        inherited.finished()
                || (result != null && result.digest().equals(inherited.earlierDigest()))
            ? inherited.earlierDigest()
            : ExpectedResults.computeDigest(expectedResults.getFile(inherited.spec().name())));
    return collectResult(job, status, false);
  }

  private JobStatus collectResult(RecordedJob job, JobStatus status, boolean deletesEarly)
      throws IOException, InterruptedException {
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException(
          "Job %s is %s: %s".formatted(status.id(), status.state(), status.reason()));
    }
    finishedJobs.add(status);
    cluster.getLog().appendNote("downloading job " + status.id());
    downloadTables(job, status);
    if (deletesEarly) {
      cluster.getLog().appendNote("deleting job " + status.id());
      job.deleteJob();
    } else {
      retainedJobs.put(job, status);
    }
    return status;
  }

  private void checkInputReplicas(DiskAuditor auditor, JobStatus accepted, int replicaCount)
      throws IOException, InterruptedException {
    long replicatedCount = auditor.countReplicatedRecords(accepted.id(), replicaCount);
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
          "P1: job %s was accepted with %d of %d records on %d machines"
              .formatted(
                  accepted.id(), replicatedCount, accepted.input().recordCount(), replicaCount));
    }
  }

  private void downloadTables(RecordedJob job, JobStatus status)
      throws IOException, InterruptedException {
    ExpectedResults results = new ExpectedResults(directory);
    job.downloadResult(status, results.getFile(job.getSpec().name()));
    job.downloadExtraTables(status, results);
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
      downloadTables(job.getKey(), job.getValue());
      job.getKey().deleteJob();
    }
    violations.addAll(Polling.waitUntilEmpty(auditor::checkEmptyDisks));
  }

  private long checkMemory() {
    long maxBytes = 0;
    for (NodeProcess node : cluster.getNodes()) {
      long peakBytes = node.samplePeakResidentBytes();
      if (peakBytes > cluster.getMemoryBudget(node)) {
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
        violations.add("P4: one machine held " + usage + " times the cap of job " + job.id());
      }
      maxUsage = Math.max(maxUsage, usage);
    }
    return maxUsage;
  }
}
