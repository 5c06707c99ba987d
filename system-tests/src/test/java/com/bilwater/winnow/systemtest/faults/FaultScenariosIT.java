package com.bilwater.winnow.systemtest.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.GraphDataset;
import com.bilwater.winnow.generator.GraphSpec;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.PointDataset;
import com.bilwater.winnow.generator.PointSpec;
import com.bilwater.winnow.generator.PointSpec.Distribution;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.RoundReport;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.reference.ResultVerifier;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directed faults on one long-lived cluster of real processes. */
@EnabledOnOs(OS.LINUX)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FaultScenariosIT {
  private Path directory;
  private FaultCluster cluster;
  private JobSpec spec;
  private ExpectedResults expectedResults;
  private JobStatus faultFreeStatus;
  private RecordedNight night;
  private RecordedJob job;

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory)
      throws Exception {
    directory = temporaryDirectory;
    Dataset points =
        new PointDataset(new PointSpec(1, 400_000, 16, false, Distribution.UNIFORM, 1, 0, 1));
    spec =
        Workload.writeInputs(List.of(new NightJob("points", "kmeans", 1, 300, points)), directory)
            .getFirst();
    ClusterSettings settings =
        new ClusterSettings(
            5,
            3,
            256L << 20,
            1,
            1,
            0,
            false,
            List.of("wait-timeout=20s"),
            List.of("worker-timeout=3s"));
    cluster = new FaultCluster(directory.resolve("cluster"), settings, Set.of());
    cluster.startNodes();
    expectedResults = new ExpectedResults(directory.resolve("fault-free"));
    faultFreeStatus = runSchedule(expectedResults.directory(), List.of());
    assertThat(faultFreeStatus.committedRounds()).isEqualTo(6);
    assertThat(expectedResults.verifyResults(List.of(spec))).isEmpty();
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void startNight() throws Exception {
    night = new RecordedNight(cluster.getAccess());
    job = night.addJob(Workload.linkInput(spec, createDirectory()));
  }

  @AfterEach
  void restoreCluster() throws Exception {
    night.close();
    for (NodeProcess node : cluster.getNodes()) {
      node.setPaused(false);
      if (!node.isRunning()) {
        node.startProcess();
      }
    }
    cluster.awaitReadiness();
    WinnowClient client = cluster.getAccess().createClient(Polling.TIMEOUT);
    for (JobStatus status : client.listJobs()) {
      client.cancelJob(status.id());
      client.deleteJob(status.id());
    }
    assertThat(DriverLogChecker.checkLines(cluster.getLog().drainLines())).isEmpty();
    try (DiskAuditor auditor = new DiskAuditor(cluster.getWorkers())) {
      assertThat(Polling.waitUntilEmpty(auditor::checkEmptyDisks)).isEmpty();
    }
  }

  @Test
  void newWorkerOnFullDiskJoinsOnceItCanWrite() throws Exception {
    NodeProcess worker = cluster.getWorkers().getFirst();
    destroyMachines(List.of(worker));
    CompletableFuture<ClusterLog.Line> retry = expectLine("Cannot initialize .*attempt 2 ");
    worker.startProcess();
    worker.setDiskFull(true);
    try {
      assertThat(retry).succeedsWithin(Polling.TIMEOUT);
    } finally {
      worker.setDiskFull(false);
    }

    cluster.awaitReadiness();
    // A worker that has just registered may be replacing catalog-id, but a leaked file stays.
    assertThat(listTemporaryFiles(worker)).allMatch(name -> name.endsWith("/catalog-id.tmp"));
    assertThat(Polling.waitUntilEmpty(() -> listTemporaryFiles(worker))).isEmpty();
  }

  private static List<String> listTemporaryFiles(NodeProcess worker) throws IOException {
    try (Stream<Path> files = Files.list(worker.getDisk().directory())) {
      return files.map(Path::toString).filter(name -> name.endsWith(".tmp")).toList();
    }
  }

  @Test
  void driverKilledInRoundFourRepeatsNoCommittedRound() throws Exception {
    CompletableFuture<ClusterLog.Line> recovery = expectLine("resumes after round [3-6]");
    submitUntil(Fault.Phase.ROUND_4).killProcess();

    JobStatus status = assertExpectedResult();
    assertThat(recovery).succeedsWithin(Polling.TIMEOUT);
    // The first driver may have run ahead as far as the task that computes the digest.
    assertThat(status.taskCount())
        .isLessThanOrEqualTo(faultFreeStatus.taskCount() + countTasksAfterRoundThree(status) + 1);
    assertNoEarlyRoundRerun();
  }

  @Test
  void workerKilledInRoundFourRerunsOnlyLostWork() throws Exception {
    getOtherWorker(submitUntil(Fault.Phase.ROUND_4)).killProcess();

    assertExpectedResult();
    assertNoEarlyRoundRerun();
  }

  @ParameterizedTest
  @ValueSource(strings = {"msf", "matching", "kmeans"})
  void optionalTablesAreIdenticalAfterTheDriverIsKilledInTheLastRound(String type)
      throws Exception {
    JobSpec tableSpec = createJobWithOptionalTable(type);
    RecordedJob faultFreeJob = night.addJob(tableSpec);
    faultFreeJob.submitJob(false);
    JobStatus expected = faultFreeJob.waitForJob(Polling.TIMEOUT);
    int roundCount = expected.committedRounds();
    CompletableFuture<ClusterLog.Line> lastRound =
        expectLine(
            roundCount == 1 ? " accepted with " : " committed round " + (roundCount - 1) + "$");
    job = night.addJob(tableSpec);

    job.submitJob(false);
    awaitSource(lastRound).killProcess();

    JobStatus status = job.waitForJob(Polling.TIMEOUT);
    assertThat(status.result()).as("%s", status).isEqualTo(expected.result());
    assertThat(status.result().tables()).hasSize(2);
    WinnowClient client = cluster.getAccess().createClient(Polling.TIMEOUT);
    Path resultFile = createDirectory().resolve("result.csv");
    Path tableFile = resultFile.resolveSibling("table.csv");
    String tableName = status.result().tables().getLast().name();
    client.downloadResult(status, resultFile);
    client.downloadTable(status, tableName, tableFile);
    InputStore store = InputStores.createUnrestricted(Map.of());
    ResultVerifier.verifyResult(store, tableSpec, resultFile.toString());
    ResultVerifier.verifyTable(store, tableSpec, resultFile.toString(), tableName, tableFile);
  }

  private JobSpec createJobWithOptionalTable(String type) throws IOException {
    if (type.equals("kmeans")) {
      // The first coordinate serves as a string id.
      return spec.toBuilder()
          .inputOptions(InputOptions.builder().idColumn("1").build())
          .maxRounds(3)
          .parameters(Map.of("k", "20", "list_assignments", "true"))
          .build();
    }
    Dataset graph =
        new GraphDataset(
            new GraphSpec(
                1,
                400_000,
                200_000,
                GraphSpec.Topology.CITIES,
                GraphSpec.Weights.INTEGER,
                GraphSpec.Ids.IPV4,
                0,
                new GraphSpec.ProbeLog(1, false, 0.1)));
    return Workload.writeInputs(
            List.of(new NightJob("graph", type, 1, 0, graph)), createDirectory())
        .getFirst()
        .toBuilder()
        .inputOptions(InputOptions.builder().maxInvalidFraction(0.2).build())
        .parameters(
            type.equals("msf")
                ? Map.of("list_components", "true")
                : Map.of("list_unmatched", "true", "maximize_pairs", "true"))
        .build();
  }

  @Test
  void resumedStaleDriverChangesNothing() throws Exception {
    CompletableFuture<ClusterLog.Line> recovery = expectLine("resumes after round");
    NodeProcess staleDriver = submitUntil(Fault.Phase.ROUND_1);
    staleDriver.setPaused(true);
    // With its successor paused too, nothing but its epoch keeps the stale driver from committing.
    NodeProcess successor = awaitSource(recovery);
    successor.setPaused(true);
    staleDriver.setPaused(false);
    JobStatus status = job.waitForJob(Polling.TIMEOUT);
    successor.setPaused(false);
    cluster.awaitReadiness();

    assertOnlyResultIsStored(status);
    assertExpectedResult();
  }

  @Test
  void acceptedJobSurvivesTwoDestroyedMachinesWithRepairBetween() throws Exception {
    NodeProcess driver = submitUntil(Fault.Phase.ROUND_1);
    // Without coordinators the job cannot finish, but its driver still repairs.
    setCoordinatorsPaused(true);
    Files.delete(Path.of(job.getSpec().input()));
    assertThat(checkInputReplicas()).isEmpty();

    destroyMachines(List.of(getOtherWorker(driver)));
    assertThat(Polling.waitUntilEmpty(this::checkInputReplicas)).isEmpty();
    destroyMachines(List.of(driver));
    setCoordinatorsPaused(false);

    assertExpectedResult();
  }

  @Test
  void jobWithoutAnyReplicaFailsWithReason() throws Exception {
    submitUntil(Fault.Phase.ROUND_1);
    Files.delete(Path.of(job.getSpec().input()));
    replaceAllWorkerDisks();

    assertFailure(JobState.FAILED, ErrorCode.INPUT_LOST);
  }

  @Test
  void successorReloadsEveryLostBlockFromTheSource() throws Exception {
    submitUntil(Fault.Phase.ROUND_1);
    replaceAllWorkerDisks();

    assertExpectedResult();
  }

  private void replaceAllWorkerDisks() throws Exception {
    destroyMachines(cluster.getWorkers());
    for (NodeProcess worker : cluster.getWorkers()) {
      worker.startProcess();
    }
  }

  @Test
  void abandonedUploadIsRefusedAndCollected() throws Exception {
    job.abandonUpload();

    assertFailure(JobState.REFUSED, ErrorCode.UPLOAD_TIMEOUT);
  }

  @Test
  void uploadAvoidsWorkerWithFullDisk() throws Exception {
    NodeProcess worker = cluster.getWorkers().getFirst();
    worker.setDiskFull(true);
    try {
      job.submitJob(true);
      assertExpectedResult();
    } finally {
      worker.setDiskFull(false);
    }
  }

  @Test
  void clusterRestartsAfterAcceptanceAndAfterPublication() throws Exception {
    runSchedule(
        createDirectory(),
        Stream.of(Fault.Phase.ROUND_1, Fault.Phase.DOWNLOAD)
            .map(phase -> new Fault(Fault.Kind.KILL, Fault.Target.CLUSTER, phase, 1, 0, 0))
            .toList());
  }

  /** Stock Ratis elects the two members that lack the 100 jobs, and loses them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorWithLostDiskCatchesUpBeforeItVotes(boolean emptyDisk) throws Exception {
    NodeProcess leader = cluster.findLeader().orElseThrow();
    List<NodeProcess> followers = new ArrayList<>(cluster.getCoordinators());
    followers.remove(leader);
    NodeProcess restored = followers.getFirst();
    restored.saveDiskSnapshot();
    FaultCluster.killNodes(List.of(followers.getLast()));
    JobSpec refusedSpec =
        JobSpec.createWithDefaults(
            "absent", "msf", directory.resolve("absent").toString(), 0, Map.of());
    for (int index = 0; index < 100; index++) {
      night.addJob(refusedSpec).submitJob(false);
    }

    FaultCluster.killNodes(List.of(leader, restored));
    restored.getDisk().restoreSnapshot();
    if (emptyDisk) {
      restored.getDisk().eraseData();
    }
    for (NodeProcess follower : followers) {
      follower.startProcess();
    }
    WinnowClient client = cluster.getAccess().createClient(Duration.ofSeconds(15));
    assertThatThrownBy(client::listJobs).isInstanceOf(WinnowException.class);
    leader.startProcess();
    if (emptyDisk) {
      Polling.waitUntil(
          "the coordinators wait for a resume", () -> cluster.isWaitingForResumeWithout(restored));
      assertThat(client.resumeCluster(List.of(restored.getIndex())).resumed()).isTrue();
    }
    cluster.awaitReadiness();

    assertThat(client.listJobs()).hasSize(100);
    assertThat(checkHistory(refusedSpec, Map.of())).isEmpty();
  }

  private JobStatus runSchedule(Path runDirectory, List<Fault> faults) throws Exception {
    ScheduleRun.Report report =
        new ScheduleRun(cluster, expectedResults, runDirectory, Duration.ofMinutes(10))
            .runNight(List.of(spec), faults, 0);
    assertThat(report.violations()).isEmpty();
    assertThat(report.injectedFaults()).isEqualTo(faults);
    return report.jobs().getFirst();
  }

  /** Submits the job, and returns the worker that drives it when {@code phase} starts. */
  private NodeProcess submitUntil(Fault.Phase phase) throws Exception {
    CompletableFuture<ClusterLog.Line> line = expectLine(phase.triggerRegex);
    job.submitJob(false);
    return awaitSource(line);
  }

  private CompletableFuture<ClusterLog.Line> expectLine(String regex) {
    return cluster.getLog().expectLine(regex, 1);
  }

  private NodeProcess awaitSource(Future<ClusterLog.Line> line) throws Exception {
    return cluster
        .findWorker(line.get(Polling.TIMEOUT.toSeconds(), TimeUnit.SECONDS).source())
        .orElseThrow();
  }

  /** Returns a worker other than {@code driver} that holds input. */
  private NodeProcess getOtherWorker(NodeProcess driver) throws IOException {
    for (NodeProcess worker : cluster.getWorkers()) {
      if (!worker.equals(driver)
          && worker.getDisk().listBlocks().stream().anyMatch(block -> block.info().capped())) {
        return worker;
      }
    }
    throw new AssertionError("Only " + driver + " holds input");
  }

  private void setCoordinatorsPaused(boolean paused) throws IOException {
    for (NodeProcess coordinator : cluster.getCoordinators()) {
      coordinator.setPaused(paused);
    }
  }

  private static void destroyMachines(List<NodeProcess> workers) throws Exception {
    FaultCluster.killNodes(workers);
    for (NodeProcess worker : workers) {
      worker.getDisk().eraseData();
    }
  }

  /** The input is the only data of k-means that counts against the cap. */
  private List<BlockInfo> listInputReplicas() throws IOException {
    List<BlockInfo> replicas = new ArrayList<>();
    for (NodeProcess worker : cluster.getWorkers()) {
      worker.getDisk().listBlocks().forEach(block -> replicas.add(block.info()));
    }
    return replicas.stream().filter(BlockInfo::capped).toList();
  }

  private List<String> checkInputReplicas() throws IOException {
    List<BlockInfo> replicas = listInputReplicas();
    long recordCount =
        replicas.stream()
            .distinct()
            .filter(block -> Collections.frequency(replicas, block) >= 2)
            .mapToLong(BlockInfo::recordCount)
            .sum();
    return recordCount >= faultFreeStatus.input().recordCount()
        ? List.of()
        : List.of("Only " + recordCount + " input records are on 2 machines");
  }

  private static int countTasksAfterRoundThree(JobStatus status) {
    return status.rounds().stream().skip(3).mapToInt(RoundReport::taskCount).sum();
  }

  private void assertNoEarlyRoundRerun() {
    List<ClusterLog.Line> lines = cluster.getLog().drainLines();
    assertThat(DriverLogChecker.checkLines(lines)).isEmpty();
    assertThat(
            lines.stream()
                .map(ClusterLog.Line::text)
                .dropWhile(text -> !text.endsWith("committed round 3")))
        .isNotEmpty()
        .noneMatch(text -> text.matches(".*(loading|round [1-3]:).* is rerun.*"));
  }

  private JobStatus assertExpectedResult() throws Exception {
    JobStatus status = job.waitForJob(Polling.TIMEOUT);
    assertThat(status.state()).as("%s", status).isEqualTo(JobState.SUCCEEDED);
    job.downloadResult(status, createDirectory().resolve("result.csv"));
    assertThat(checkHistory(spec, expectedResults.computeDigests(List.of(spec)))).isEmpty();
    return status;
  }

  private void assertFailure(JobState expectedState, ErrorCode expectedCode) throws Exception {
    JobStatus status = job.waitForJob(Polling.TIMEOUT);
    assertThat(status.state()).isEqualTo(expectedState);
    assertThat(status.reason().code()).isEqualTo(expectedCode);
    assertThat(checkHistory(spec, Map.of())).isEmpty();
    assertOnlyResultIsStored(status);
  }

  private void assertOnlyResultIsStored(JobStatus status) throws Exception {
    try (DiskAuditor auditor = new DiskAuditor(cluster.getWorkers())) {
      assertThat(Polling.waitUntilEmpty(() -> auditor.checkRetainedBlocks(List.of(status), false)))
          .isEmpty();
    }
  }

  private List<String> checkHistory(JobSpec jobSpec, Map<String, String> expectedDigests) {
    return HistoryChecker.checkHistory(
        night.getHistory().getOperations(), List.of(jobSpec), expectedDigests);
  }

  private Path createDirectory() throws IOException {
    return Files.createTempDirectory(directory, "run");
  }
}
