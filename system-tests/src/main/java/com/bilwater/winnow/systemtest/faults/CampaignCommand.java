package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.node.Directories;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a verified fault-free night, then seeded fault schedules, on one local cluster. */
@Command(
    name = "run",
    description = "Run seeded fault schedules on a local cluster, and check every promise.",
    showDefaultValues = true)
final class CampaignCommand implements Callable<Integer> {
  private static final int RACK_COUNT = 3;

  @Mixin FaultsMain.CommonOptions options = new FaultsMain.CommonOptions();

  @Option(names = "--seed", description = "The seed of the first schedule.")
  long firstSeed = 1;

  @Option(names = "--schedules", description = "The number of schedules, with consecutive seeds.")
  int scheduleCount = 10;

  @Option(
      names = "--faults",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  Set<Fault.Kind> faultKinds = EnumSet.allOf(Fault.Kind.class);

  @Option(
      names = "--max-faults",
      description = "Per schedule. A single fault lasts until the night ends.")
  int maxFaultCount = 4;

  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}.")
  Workload workload = Workload.NIGHT;

  @Option(names = "--select", description = "A regular expression that selects jobs by name.")
  Pattern namePattern = Pattern.compile(".*");

  @Option(names = "--scale", description = "The factor on every input's size.")
  double scale = 0.004;

  @Option(names = "--input-seed", description = "The seed of the inputs.")
  long inputSeed = 1;

  @Option(names = "--jobs", description = "The number of jobs that a schedule draws.")
  int jobCount = 12;

  @Option(names = "--workers", description = "The number of workers, in 3 racks.")
  int workerCount = 6;

  @Option(names = "--cores", description = "The cores of each worker.")
  int coreCount = 1;

  @Option(
      names = "--memory",
      converter = Units.SizeConverter.class,
      description = "The memory budget of each node.")
  long memoryBytes = 256L << 20;

  @Option(
      names = "--worker-parts",
      description = "Submit the schedules' inputs as worker:// parts with exact record counts.")
  boolean workerParts;

  @Option(
      names = "--s3-output",
      description = "Export the schedules' results to a mock S3 server that fails requests.")
  boolean s3Output;

  @Option(names = "--coordinators", description = "3 or 5.")
  int coordinatorCount = 3;

  @Option(names = "--max-input-fraction", description = "The cluster's input fraction.")
  double maxInputFraction = 1;

  @Option(names = "--tls", description = "Encrypt all traffic.")
  boolean tls;

  private final Map<String, Integer> faultCounts = new TreeMap<>();

  @Override
  public Integer call() throws Exception {
    Path directory = options.createOutputDirectory();
    List<JobSpec> jobs =
        Workload.writeInputs(
            workload.createJobs(inputSeed, scale).stream()
                .filter(job -> namePattern.matcher(job.name()).find())
                .toList(),
            directory.resolve("inputs"));
    Set<Fault.Kind> kinds = selectSupportedKinds();
    ExpectedResults expected = new ExpectedResults(directory.resolve("fault-free"));
    try (FaultCluster cluster =
            new FaultCluster(directory.resolve("cluster"), createSettings(), kinds);
        ExportTarget exports = s3Output ? new ExportTarget(cluster, firstSeed) : null) {
      cluster.startNodes();
      ScheduleRun.Report report =
          new ScheduleRun(cluster, expected, expected.directory(), options.timeout)
              .runNight(jobs, List.of(), 0);
      if (!printReport("fault-free", report)
          || !FaultsMain.printViolations(expected.verifyResults(jobs))) {
        return 1;
      }
      List<JobSpec> scheduledJobs = workerParts ? Workload.convertToWorkerParts(jobs) : jobs;
      for (long seed = firstSeed; seed < firstSeed + scheduleCount; seed++) {
        List<JobSpec> drawnJobs = drawJobs(scheduledJobs, seed);
        List<Fault> faults = FaultSchedule.drawFaults(seed, kinds, maxFaultCount);
        Path runDirectory = directory.resolve("seed-" + seed);
        cluster.getLog().appendNote("starting the schedule with seed " + seed);
        report =
            new ScheduleRun(cluster, expected, runDirectory, options.timeout)
                .runNight(drawnJobs, s3Output ? FaultSchedule.startInExport(faults) : faults, seed);
        if (exports != null) {
          report
              .violations()
              .addAll(exports.checkObjects(expected.computeDigests(drawnJobs), seed));
        }
        if (!printReport("seed " + seed, report)) {
          System.out.println("The history, the log and the disks are in " + directory);
          return 1;
        }
        Directories.deleteTree(runDirectory);
      }
      printFailureCounts(cluster, kinds, exports);
    }
    System.out.println(scheduleCount + " schedules without a violation; injected: " + faultCounts);
    return 0;
  }

  private List<JobSpec> drawJobs(List<JobSpec> jobs, long seed) {
    List<JobSpec> shuffledJobs = new ArrayList<>(jobs);
    Collections.shuffle(shuffledJobs, new SplittableRandom(seed));
    return shuffledJobs.stream()
        .limit(jobCount)
        .map(job -> s3Output ? ExportTarget.addOutput(job, seed) : job)
        .toList();
  }

  private static void printFailureCounts(
      FaultCluster cluster, Set<Fault.Kind> kinds, @Nullable ExportTarget exports)
      throws IOException {
    if (kinds.stream().anyMatch(Fault.Kind::usesDiskLibrary)) {
      long callCount = 0;
      for (NodeProcess worker : cluster.getWorkers()) {
        callCount += worker.countFailedDiskCalls().blockCount();
      }
      System.out.println("Failed calls on block files: " + callCount);
    }
    if (exports != null) {
      System.out.println("Failed S3 requests: " + exports.getFailedRequestCount());
    }
  }

  private Set<Fault.Kind> selectSupportedKinds() {
    Set<Fault.Kind> kinds = EnumSet.noneOf(Fault.Kind.class);
    for (Fault.Kind kind : scheduleCount == 0 ? Set.<Fault.Kind>of() : faultKinds) {
      String requirement = kind.findMissingRequirement();
      if (requirement == null) {
        kinds.add(kind);
      } else {
        System.out.printf("Skipping %s, which requires %s%n", kind, requirement);
      }
    }
    return kinds;
  }

  private ClusterSettings createSettings() {
    return new ClusterSettings(
        workerCount,
        coordinatorCount,
        memoryBytes,
        coreCount,
        maxInputFraction,
        RACK_COUNT,
        tls,
        s3Output ? List.of("output-roots=" + ExportTarget.ROOT) : List.of(),
        scheduleCount == 0
            ? List.of()
            : List.of("worker-timeout=" + FaultSchedule.WORKER_TIMEOUT_SECONDS + "s"));
  }

  /** Returns whether the run had no violation. */
  private boolean printReport(String label, ScheduleRun.Report report) {
    for (Fault fault : report.injectedFaults()) {
      Stream.of(fault.kind().name(), "of " + fault.target(), "in " + fault.phase())
          .forEach(key -> faultCounts.merge(key, 1, Integer::sum));
    }
    System.out.printf(
        Locale.ROOT,
        "%s: %d jobs in %s, %d operations, %d reruns, VmHWM %s, disks at %.2f of the cap, faults"
            + " %s%n",
        label,
        report.jobs().size(),
        Units.formatSeconds(report.makespanSeconds()),
        report.operationCount(),
        report.jobs().stream().mapToLong(JobStatus::rerunTaskCount).sum(),
        Units.formatSize(report.peakResidentBytes()),
        report.peakCapUsage(),
        report.injectedFaults());
    return FaultsMain.printViolations(report.violations());
  }
}
