package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.cli.node.Directories;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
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

  /** Limits the faults of jobs that need every worker, for its parts or its share of the cap. */
  private static final int MAX_REQUIRED_WORKER_OUTAGE_MILLIS = 12_000;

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

  @Option(
      names = "--phases",
      split = ",",
      description = "Start faults only in these of ${COMPLETION-CANDIDATES}.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  List<Fault.Phase> phases = new ArrayList<>();

  @Option(
      names = "--max-delay",
      converter = Units.DurationConverter.class,
      description = "Start each fault up to this long after its phase begins.")
  Duration maxFaultDelay = Duration.ZERO;

  @Option(names = "--batch", description = "Submit the jobs of a schedule as one batch.")
  boolean batch;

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
      names = "--sealed",
      description =
          "With --worker-parts: seal the inputs, and compare their copies instead of trusting"
              + " them.")
  boolean sealed;

  @Option(
      names = "--s3-output",
      description = "Export the schedules' results to a mock S3 server that fails requests.")
  boolean s3Output;

  @Option(names = "--coordinators", description = "3 or 5.")
  int coordinatorCount = 3;

  @Option(names = "--max-input-fraction", description = "The cluster's input fraction.")
  double maxInputFraction = 1;

  @Option(
      names = "--smallest-fraction",
      description = "Give the schedules' jobs the input fraction that a refusal names.")
  boolean smallestFraction;

  @Option(names = "--tls", description = "Encrypt all traffic.")
  boolean tls;

  @Option(
      names = "--zones",
      description = "Assign the racks to 2 or 3 zones. Every even seed fails a zone.")
  int zoneCount;

  @Option(
      names = "--input-replicas",
      description = "Of the schedules' jobs. With 3, two workers fail at once unless a zone does.")
  int inputReplicas = JobSpec.DEFAULT_INPUT_REPLICAS;

  @Option(names = "--workers-per-machine", description = "The workers that share a machine id.")
  int workersPerMachine = 1;

  @Option(
      names = "--distinct-parts",
      description =
          "Give each worker its own worker:// part of each input, on the disk that it can lose.")
  boolean distinctParts;

  @Option(
      names = "--upgrade-from",
      paramLabel = "DIRECTORY",
      description =
          "Start each schedule with an upgrade from this copy of release 3.0.0, while its jobs"
              + " run.")
  @Nullable Path earlierRelease;

  private final Map<String, Integer> faultCounts = new TreeMap<>();

  @Override
  public Integer call() throws Exception {
    if (distinctParts && (workerParts || workersPerMachine > 1 || !NodeNetwork.isAvailable())) {
      throw new UsageException(
          "--distinct-parts requires user namespaces, and excludes --worker-parts and"
              + " --workers-per-machine");
    }
    if (sealed && !(workerParts && NodeNetwork.isAvailable())) {
      throw new UsageException("--sealed requires user namespaces and --worker-parts");
    }
    Path directory = options.createOutputDirectory();
    List<JobSpec> jobs =
        workload.writeJobs(inputSeed, scale, namePattern, directory.resolve("inputs"));
    Set<Fault.Kind> kinds = selectSupportedKinds();
    ExpectedResults expected = new ExpectedResults(directory.resolve("fault-free"));
    try (FaultCluster cluster =
            new FaultCluster(
                directory.resolve("cluster"),
                createSettings(),
                kinds,
                workersPerMachine,
                distinctParts);
        ExportTarget exports = s3Output ? new ExportTarget(cluster, firstSeed) : null) {
      cluster.startNodes();
      ScheduleRun.Report report =
          new ScheduleRun(cluster, expected, expected.directory(), options.timeout)
              .runNight(jobs, List.of(), 0);
      if (!printReport("fault-free", report)
          || !FaultsMain.printViolations(expected.verifyResults(jobs))) {
        return 1;
      }
      List<JobSpec> cappedJobs =
          smallestFraction ? SmallestFractions.applyRemedies(cluster, jobs) : jobs;
      List<JobSpec> scheduledJobs =
          sealed
              ? Workload.convertToSealedParts(cappedJobs, directory.resolve("sealed"))
              : workerParts ? Workload.convertToWorkerParts(cappedJobs) : cappedJobs;
      for (long seed = firstSeed; seed < firstSeed + scheduleCount; seed++) {
        List<JobSpec> drawnJobs = drawJobs(scheduledJobs, seed);
        Path runDirectory = directory.resolve("seed-" + seed);
        cluster.getLog().appendNote("starting the schedule with seed " + seed);
        List<ReleaseUpgrade.InheritedJob> inheritedJobs =
            earlierRelease == null
                ? List.of()
                : new ReleaseUpgrade(cluster, earlierRelease, runDirectory).runUpgrade(drawnJobs);
        report =
            new ScheduleRun(cluster, expected, runDirectory, options.timeout)
                .runNight(
                    new ScheduleRun.Schedule(
                        distributeInputs(cluster, drawnJobs, seed),
                        inheritedJobs,
                        drawFaults(kinds, seed),
                        maxFaultDelay,
                        batch,
                        seed));
        if (exports != null) {
          Set<String> refusedNames = report.refusedNames();
          List<JobSpec> acceptedJobs =
              drawnJobs.stream().filter(job -> !refusedNames.contains(job.name())).toList();
          report
              .violations()
              .addAll(exports.checkObjects(expected.computeDigests(acceptedJobs), seed));
        }
        if (!printReport("seed " + seed, report)) {
          System.out.println("The history, the log and the disks are in " + directory);
          return 1;
        }
        Directories.deleteTree(runDirectory);
        if (distinctParts) {
          cluster.getAccess().createClient(Polling.TIMEOUT).confirmWorkers();
        }
      }
      printCallCounts(cluster, kinds, exports);
    }
    System.out.println(scheduleCount + " schedules without a violation; injected: " + faultCounts);
    return 0;
  }

  private List<Fault> drawFaults(Set<Fault.Kind> kinds, long seed) {
    List<Fault> faults = FaultSchedule.drawFaults(seed, kinds, maxFaultCount);
    if (!phases.isEmpty()) {
      SplittableRandom random = new SplittableRandom(seed);
      faults =
          faults.stream()
              .map(fault -> fault.withPhase(FaultSchedule.drawElement(random, phases)))
              .toList();
    }
    if (zoneCount > 1 && seed % 2 == 0) {
      faults = FaultSchedule.startWithGroup(faults, kinds, Fault.Target.ZONE);
    } else if (inputReplicas > JobSpec.DEFAULT_INPUT_REPLICAS) {
      faults = FaultSchedule.startWithGroup(faults, kinds, Fault.Target.PAIR);
    }
    if (distinctParts || smallestFraction) {
      faults =
          faults.stream()
              .map(fault -> fault.limitDuration(MAX_REQUIRED_WORKER_OUTAGE_MILLIS))
              .toList();
    }
    return s3Output ? FaultSchedule.startInExport(faults) : faults;
  }

  private static List<JobSpec> distributeInputs(FaultCluster cluster, List<JobSpec> jobs, long seed)
      throws IOException {
    DistinctParts parts = cluster.findDistinctParts().orElse(null);
    Random random = new Random(seed);
    List<JobSpec> distributedJobs = new ArrayList<>();
    for (JobSpec job : jobs) {
      distributedJobs.add(parts == null ? job : parts.writeParts(job, random));
    }
    return distributedJobs;
  }

  private List<JobSpec> drawJobs(List<JobSpec> jobs, long seed) {
    List<JobSpec> shuffledJobs = new ArrayList<>(jobs);
    Collections.shuffle(shuffledJobs, new SplittableRandom(seed));
    return shuffledJobs.stream()
        .limit(jobCount)
        .map(
            job ->
                inputReplicas > JobSpec.DEFAULT_INPUT_REPLICAS
                    ? job.toBuilder().inputReplicas(inputReplicas).build()
                    : job)
        .map(job -> s3Output ? ExportTarget.addOutput(job, seed) : job)
        .toList();
  }

  private static void printCallCounts(
      FaultCluster cluster, Set<Fault.Kind> kinds, @Nullable ExportTarget exports)
      throws IOException {
    if (kinds.stream().anyMatch(Fault.Kind::usesDiskLibrary)) {
      List<DiskFaultLibrary.CallCounts> counts = new ArrayList<>();
      for (NodeProcess worker : cluster.getWorkers()) {
        counts.add(worker.countDiskCalls());
      }
      System.out.printf(
          "Failed calls on block files: %d; direct reads: %d; direct writes: %d%n",
          counts.stream().mapToLong(DiskFaultLibrary.CallCounts::failedBlockCount).sum(),
          counts.stream().mapToLong(DiskFaultLibrary.CallCounts::directReadCount).sum(),
          counts.stream().mapToLong(DiskFaultLibrary.CallCounts::directWriteCount).sum());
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
            : List.of("worker-timeout=" + FaultSchedule.WORKER_TIMEOUT_SECONDS + "s"),
        zoneCount);
  }

  /** Returns whether the run had no violation. */
  private boolean printReport(String label, ScheduleRun.Report report) {
    for (Fault fault : report.injectedFaults()) {
      Stream.of(fault.kind().name(), "of " + fault.target(), "in " + fault.phase())
          .forEach(key -> faultCounts.merge(key, 1, Integer::sum));
    }
    System.out.printf(
        Locale.ROOT,
        "%s: %d jobs in %s, %d refused, %d operations, %d reruns, %d adopted, VmHWM %s,"
            + " disks at %.2f of the cap, faults %s%n",
        label,
        report.jobs().size(),
        Units.formatSeconds(report.makespanSeconds()),
        report.refusedNames().size(),
        report.operationCount(),
        report.jobs().stream().mapToLong(JobStatus::rerunTaskCount).sum(),
        report.jobs().stream().mapToLong(JobStatus::adoptedTaskCount).sum(),
        Units.formatSize(report.peakResidentBytes()),
        report.peakCapUsage(),
        report.injectedFaults());
    return FaultsMain.printViolations(report.violations());
  }
}
