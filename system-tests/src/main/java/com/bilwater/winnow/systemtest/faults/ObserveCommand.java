package com.bilwater.winnow.systemtest.faults;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.cli.options.BatchManifest;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.security.ClientCredentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Records and checks nights on an existing cluster, whose faults are injected by other means. */
@Command(
    name = "observe",
    description = "Run a manifest on an existing cluster, and check the client history.",
    showDefaultValues = true)
final class ObserveCommand implements Callable<Integer> {
  @Mixin FaultsMain.CommonOptions options = new FaultsMain.CommonOptions();

  @Parameters(paramLabel = "MANIFEST", description = "The jobs, as for 'winnow batch'.")
  @Nullable Path manifest;

  @Option(
      names = "--expected",
      required = true,
      description = "The output directory of a verified, fault-free 'winnow batch'.")
  @Nullable Path expectedDirectory;

  @Option(names = "--cluster", required = true, split = ",", description = "Coordinator URLs.")
  List<URI> coordinatorUrls = new ArrayList<>();

  @Option(
      names = "--credentials",
      required = true,
      description = "The directory of client.token and ca.pem.")
  @Nullable Path credentialsDirectory;

  @Option(
      names = "--duration",
      converter = Units.DurationConverter.class,
      description = "Start further nights until this much time has passed.")
  Duration duration = Duration.ZERO;

  private final Set<String> memoryViolations = ConcurrentHashMap.newKeySet();

  @Override
  public Integer call() throws Exception {
    Path directory = options.createOutputDirectory();
    List<JobSpec> jobs = BatchManifest.readJobs(requireNonNull(manifest));
    Map<String, String> digests =
        new ExpectedResults(requireNonNull(expectedDirectory)).computeDigests(jobs);
    if (digests.size() < jobs.size()) {
      throw new UsageException(
          "--expected %s has the results of %d of the %d jobs"
              .formatted(expectedDirectory, digests.size(), jobs.size()));
    }
    ClusterAccess access =
        new ClusterAccess(
            coordinatorUrls, ClientCredentials.load(requireNonNull(credentialsDirectory)));
    WinnowClient client = access.createClient(options.timeout);
    Thread.ofVirtual().start(() -> monitorMemory(client));
    long startNanos = System.nanoTime();
    int nightCount = 0;
    boolean passed = true;
    do {
      passed &= observeNight(access, jobs, digests, directory.resolve("night-" + ++nightCount));
    } while (System.nanoTime() - startNanos < duration.toNanos());
    checkMemory(client);
    return FaultsMain.printViolations(List.copyOf(memoryViolations)) && passed ? 0 : 1;
  }

  private boolean observeNight(
      ClusterAccess access, List<JobSpec> jobs, Map<String, String> digests, Path directory)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    List<String> violations = new ArrayList<>();
    RecordedNight night = new RecordedNight(access);
    try (night) {
      List<Callable<JobStatus>> clients = new ArrayList<>();
      for (JobSpec spec : jobs) {
        clients.add(() -> runClient(night.addJob(spec), directory.resolve(spec.name() + ".csv")));
      }
      violations.addAll(night.runClients(clients, options.timeout));
    }
    History history = night.getHistory();
    history.writeOperations(directory.resolve("history.jsonl"));
    violations.addAll(HistoryChecker.checkHistory(history.getOperations(), jobs, digests));
    System.out.printf(
        "%s: %d jobs in %s, %d operations, %d violations%n",
        directory.getFileName(),
        jobs.size(),
        Units.formatSeconds(history.getTimeMicros() / 1e6),
        history.getOperations().size(),
        violations.size());
    return FaultsMain.printViolations(violations);
  }

  private JobStatus runClient(RecordedJob job, Path resultFile)
      throws IOException, InterruptedException {
    job.submitJob(false);
    JobStatus status = job.waitForJob(options.timeout);
    if (status.state() == JobState.SUCCEEDED) {
      job.downloadResult(status, resultFile);
      Files.delete(resultFile);
    }
    return status;
  }

  /** Samples throughout, because a node's reported peak is lost when it is killed. */
  private void monitorMemory(WinnowClient client) {
    try {
      while (true) {
        checkMemory(client);
        Thread.sleep(Duration.ofSeconds(1));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void checkMemory(WinnowClient client) throws InterruptedException {
    for (ClusterStatus.Node node : client.getClusterStatus().nodes()) {
      if (node.peakResidentBytes() > node.memoryBytes()) {
        memoryViolations.add(
            "P4: " + node.id() + " has VmHWM " + Units.formatSize(node.peakResidentBytes()));
      }
    }
  }
}
