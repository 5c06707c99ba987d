package com.bilwater.winnow.systemtest.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.result.DigestSink;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.mocks3.MockS3Server.Fault;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three jobs write one key at once, while requests are delayed, duplicated and denied, and drivers
 * are killed or paused. With an odd seed the server ignores conditions. The seed fixes the sequence
 * of faults, but not the order of the requests. The property {@code winnow.seedCount} runs more
 * seeds.
 */
@EnabledOnOs(OS.LINUX)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SharedKeyIT {
  /** The first two have equal forests, and the last two have equal components. */
  private static final List<String> INPUTS =
      List.of("1,2,1\n7,8,9\n", "1,2,1\n5,6,9\n", "1,2,2\n5,6,9\n");

  private static final int ROUND_COUNT = 2;
  private static final int DENIED_REQUEST_COUNT = 8;
  private static final List<Fault> FAULTS =
      List.of(
          Fault.DELAYED_REQUEST,
          Fault.DUPLICATED_REQUEST,
          Fault.DUPLICATED_REQUEST,
          Fault.LOST_RESPONSE);

  @TempDir private static Path directory;

  private MockS3Server server;
  private FaultCluster cluster;
  private WinnowClient client;

  /** What a reader finds who follows the metadata of the primary object. */
  private record Result(String exportId, List<String> digests) {}

  /** The faults and the observations of one seed. */
  private final class Schedule {
    final String prefix;
    final Random random;
    final List<Result> commits = new CopyOnWriteArrayList<>();
    final Set<String> violations = ConcurrentHashMap.newKeySet();

    /** How many more completions precede the next driver fault, and the next denials. */
    final AtomicInteger driverFaultCountdown = new AtomicInteger();

    final AtomicInteger denialCountdown = new AtomicInteger();
    final AtomicInteger remainingDenialCount = new AtomicInteger();
    final AtomicInteger driverFaultCount = new AtomicInteger();
    final AtomicReference<NodeProcess> pausedWorker = new AtomicReference<>();
    volatile boolean pausesDriver;
    private boolean copySeen;

    Schedule(long seed) {
      prefix = "seed-" + seed + "/";
      random = new Random(seed);
    }

    Fault selectFault(HttpExchange exchange) {
      while (random.nextInt(8) == 0 && server.applyDelayedRequest(random)) {
        // Some requests arrive at once, and others after their job has ended.
      }
      boolean ofUpload = !MockS3Server.getParameter(exchange, "uploadId").isEmpty();
      if (ofUpload && exchange.getRequestMethod().equals("POST")) {
        if (driverFaultCountdown.decrementAndGet() == 0) {
          stopDriver();
          return Fault.DELAYED_REQUEST;
        }
        if (driverFaultCountdown.get() < -3) {
          resumeDriver();
        }
        if (denialCountdown.decrementAndGet() == 0) {
          remainingDenialCount.set(DENIED_REQUEST_COUNT);
          return random.nextBoolean() ? Fault.DELAYED_REQUEST : Fault.LOST_RESPONSE;
        }
      }
      if (ofUpload && remainingDenialCount.getAndDecrement() > 0) {
        return Fault.ACCESS_DENIED;
      }
      return random.nextInt(3) == 0 ? FaultSchedule.drawElement(random, FAULTS) : Fault.NONE;
    }

    /** Kills or pauses the driver that has the export lease. */
    private void stopDriver() {
      try {
        for (JobStatus job : client.listJobs()) {
          JobStatus.Progress progress = job.progress();
          if (job.state() == JobState.EXPORTING
              && progress.driverWorkerId() != null
              && progress.taskCount() > 0) {
            NodeProcess host = cluster.findWorker(progress.driverWorkerId()).orElseThrow();
            if (pausesDriver) {
              host.setPaused(true);
              pausedWorker.set(host);
            } else {
              FaultCluster.killNodes(List.of(host));
            }
            driverFaultCount.incrementAndGet();
            return;
          }
        }
        // The leader has not received that driver's progress yet.
        driverFaultCountdown.set(1);
      } catch (InterruptedException | IOException e) {
        violations.add(e.toString());
      }
    }

    void resumeDriver() {
      NodeProcess worker = pausedWorker.getAndSet(null);
      try {
        if (worker != null) {
          worker.setPaused(false);
        }
      } catch (IOException e) {
        violations.add(e.toString());
      }
    }

    /** Runs after each request, while no other one takes effect. */
    void checkInvariant() {
      boolean copyPresent = server.findObject(prefix + "forest.components.csv").isPresent();
      if ((copySeen && !copyPresent)
          || (!commits.isEmpty() && findDigest("forest.csv").isEmpty())) {
        violations.add("a reusable key was deleted");
      }
      copySeen = copyPresent;
      if (findDigest("forest.csv").isEmpty()) {
        return;
      }
      Result result =
          new Result(
              getMetadata("winnow-export-id"),
              List.of(
                  findDigest("forest.csv").orElseThrow(),
                  findDigest(getNamedKey()).orElse("absent")));
      if (!String.join(",", result.digests()).equals(getMetadata("winnow-result-digests"))) {
        violations.add(result + " is incomplete or mixed");
      }
      if (commits.isEmpty() || !commits.getLast().equals(result)) {
        if (commits.contains(result)) {
          violations.add(result + " has returned after its replacement");
        }
        commits.add(result);
      }
    }

    private String getMetadata(String name) {
      return server.findMetadata(prefix + "forest.csv", name).orElse("");
    }

    private String getNamedKey() {
      return getMetadata("winnow-extra-tables").replace("components=", "");
    }

    private Optional<String> findDigest(String key) {
      return server
          .findObject(prefix + key)
          .map(
              content -> {
                DigestSink digest = new DigestSink();
                digest.write(content);
                return digest.finishDigest();
              });
    }

    /** Returns what the leader's cleanup has yet to do. */
    List<String> listRemainders() {
      List<String> remainders = new ArrayList<>(server.listKeys(prefix + "_winnow/"));
      remainders.remove(prefix + getNamedKey());
      if (server.countOpenParts() > 0) {
        remainders.add("the parts of an open upload");
      }
      if (!findDigest("forest.components.csv").equals(findDigest(getNamedKey()))) {
        remainders.add("the copy of another result");
      }
      return remainders;
    }
  }

  @BeforeAll
  void startCluster() throws Exception {
    for (int index = 0; index < INPUTS.size(); index++) {
      Files.writeString(
          directory.resolve("input" + index), "source,target,weight\n" + INPUTS.get(index), UTF_8);
    }
    server = new MockS3Server();
    ClusterSettings settings =
        new ClusterSettings(
            4,
            1,
            256L << 20,
            1,
            1,
            0,
            false,
            List.of("warm-up=false", "output-roots=s3://bucket"),
            List.of("worker-timeout=3s"));
    cluster = new FaultCluster(directory.resolve("cluster"), settings, Set.of());
    cluster.getWorkers().forEach(worker -> worker.setVariables(server.getEnvironment()));
    cluster.startNodes();
    client = cluster.getAccess().createClient(Polling.TIMEOUT);
  }

  @AfterAll
  void stopCluster() throws IOException {
    server.close();
    cluster.close();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("winnow.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void primaryObjectAlwaysNamesOneCompleteResult(long seed) throws Exception {
    Schedule schedule = new Schedule(seed);
    server.setConditionsIgnored(seed % 2 == 1);
    server.setRequestListener(schedule::checkInvariant);
    server.setFaultSelector(schedule::selectFault);
    List<JobStatus> jobs = new ArrayList<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      // Each job has three completions, unless it fails.
      schedule.driverFaultCountdown.set(1 + schedule.random.nextInt(6));
      schedule.denialCountdown.set(1 + schedule.random.nextInt(9));
      schedule.pausesDriver = round % 2 == 1;
      jobs.addAll(runJobs(schedule.prefix, round));
      schedule.denialCountdown.set(0);
      schedule.remainingDenialCount.set(0);
      schedule.resumeDriver();
      assertThat(schedule.violations).isEmpty();
      assertThat(Polling.waitUntilEmpty(schedule::listRemainders)).isEmpty();
      for (NodeProcess worker : cluster.getWorkers()) {
        if (!worker.isRunning()) {
          worker.startProcess();
        }
      }
      cluster.awaitReadiness();
    }
    while (server.applyDelayedRequest(schedule.random)) {
      assertThat(schedule.listRemainders()).isEmpty();
    }

    assertThat(schedule.violations).isEmpty();
    assertThat(schedule.driverFaultCount).hasPositiveValue();
    assertThat(schedule.commits)
        .isNotEmpty()
        .extracting(Result::digests)
        .isSubsetOf(
            jobs.stream()
                .filter(job -> job.result() != null)
                .map(SharedKeyIT::listDigests)
                .toList());
    for (JobStatus job : jobs) {
      if (job.state() == JobState.SUCCEEDED) {
        String location = job.result().tables().getLast().immutableLocation();
        assertThat(schedule.commits)
            .filteredOn(commit -> location.contains(commit.exportId()))
            .extracting(Result::digests)
            .containsExactly(listDigests(job));
      } else {
        assertThat(job.reason().code())
            .as("%s", job.reason())
            .isEqualTo(ErrorCode.OUTPUT_NOT_ALLOWED);
      }
    }
    System.out.printf(
        "seed %d: %d commits, %d driver faults, %s%n",
        seed,
        schedule.commits.size(),
        schedule.driverFaultCount.get(),
        jobs.stream().map(JobStatus::state).toList());
  }

  private static List<String> listDigests(JobStatus job) {
    return job.result().tables().stream().map(JobStatus.Table::digest).toList();
  }

  private List<JobStatus> runJobs(String prefix, int round) throws InterruptedException {
    List<String> jobIds = new ArrayList<>();
    for (int index = 0; index < INPUTS.size(); index++) {
      JobSpec spec =
          JobSpec.builder("msf", directory.resolve("input" + index).toString())
              .parameter("max_weight", 5)
              .parameter("list_components", true)
              .output("s3://bucket/" + prefix + "forest.csv")
              .build();
      jobIds.add(client.submitJob(prefix + round + "-" + index, spec, false, _ -> {}).id());
    }
    List<JobStatus> jobs = new ArrayList<>();
    for (String jobId : jobIds) {
      jobs.add(client.waitForJob(jobId, Polling.TIMEOUT, _ -> {}));
    }
    return jobs;
  }
}
