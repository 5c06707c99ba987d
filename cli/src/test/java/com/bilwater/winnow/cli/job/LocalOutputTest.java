package com.bilwater.winnow.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.output.BatchDirectory;
import com.bilwater.winnow.cli.output.JobOutcome;
import com.bilwater.winnow.cli.output.OutputManifest;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code run} and {@code batch} do to the files that exist at their output. */
@Timeout(120)
class LocalOutputTest {
  private static final String FOREST = "'name': 'forest', 'type': 'msf', 'input': 'links.csv'";
  private static final String COMPONENTS = FOREST + ", 'list_components': true";
  private static final String CACHES = "'name': 'caches', 'type': 'kmeans', 'input': 'viewers'";
  private static final String WARM_START = CACHES + ", 'initial_centers': 'out/caches.csv'";
  private static final String RUN = "run msf --input DIR/links.csv --output DIR/out/forest.csv";

  @TempDir Path directory;
  private Path outputDirectory;
  private MockCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new MockCluster(directory);
    outputDirectory = Files.createDirectory(directory.resolve("out"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private int runBatch(String requestIdAndOptions, String... jobs) throws IOException {
    Files.writeString(
        directory.resolve("night.json"),
        ("{'jobs': [{" + String.join("}, {", jobs) + "}]}").replace('\'', '"'));
    return cluster.runCommand(
        "batch DIR/night.json --output DIR/out --request-id " + requestIdAndOptions);
  }

  private Path getFile(String name) {
    return outputDirectory.resolve(name);
  }

  private List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.walk(outputDirectory)) {
      return files.skip(1).map(file -> outputDirectory.relativize(file).toString()).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out",
        "out/forest.csv",
        "o*/*.csv",
        "**/{a,forest}.csv",
        "out/../out",
        "links/directory",
        "links/file.csv",
        "links",
        "out/_previous/forest.csv"
      })
  void refusesAnOutputThatAnInputWouldSelect(String input) throws IOException {
    Path links = Files.createDirectory(directory.resolve("links"));
    Files.createSymbolicLink(links.resolve("directory"), outputDirectory);
    Files.createSymbolicLink(links.resolve("file.csv"), getFile("forest.csv"));
    Files.writeString(links.resolve("README.md"), "not a part");

    assertThat(runBatch("1", FOREST, CACHES.replace("viewers", input))).isEqualTo(ExitStatus.USAGE);
    assertThat(cluster.jobsByRequestId).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"forest.parquet", "forest.components.csv"})
  void leavesAnInputThatNoTableReplaces(String name) throws IOException {
    Files.writeString(getFile(name), "input");

    assertThat(runBatch("1", FOREST.replace("links.csv", "out/" + name))).isZero();
    assertThat(cluster.runCommand(RUN.replace("links.csv", "out/" + name))).isZero();
    assertThat(getFile(name)).hasContent("input");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DIR", "s3://bucket"})
  void runRefusesAnExtraTableThatIsItsInput(String prefix) {
    String command = "run msf --list-components --input %s/a.components.csv --output %<s/a.csv";
    assertThat(cluster.runCommand(command.formatted(prefix))).isEqualTo(ExitStatus.USAGE);
  }

  @Test
  void refusesInitialCentersThatAnotherJobReplaces() throws IOException {
    String baseline = WARM_START.replace("'caches'", "'baseline'");
    assertThat(runBatch("1", baseline, CACHES)).isEqualTo(ExitStatus.USAGE);
  }

  @ParameterizedTest
  @CsvSource({"kmeans, candidates, k, 2", "matching, vertex-table, different, city"})
  void refusesAnOutputThatIsASideInputButNoEarlierResult(
      String type, String option, String parameter, String value) throws Exception {
    Path file = Files.writeString(getFile("sites.csv"), "sites");
    String job =
        "%s --input DIR/input --%s DIR/out/sites.csv --%s %s"
            .formatted(type, option, parameter, value);
    String entry =
        "'name': 'sites', 'type': '%s', 'input': 'input', '%s': 'out/sites.csv', '%s': '%s'"
            .formatted(type, option, parameter, value);

    assertThat(cluster.runCommand("submit " + job)).isZero();
    assertThat(cluster.runCommand("run " + job + " --output " + file)).isEqualTo(ExitStatus.USAGE);
    assertThat(cluster.runCommand("result 1 --output " + file)).isEqualTo(ExitStatus.USAGE);
    assertThat(runBatch("1", entry)).isEqualTo(ExitStatus.USAGE);
    WinnowClient client = cluster.createClient();
    assertThatThrownBy(() -> client.downloadResult(client.getJob("1"), file))
        .hasMessageContaining("is an input of job 1");
    assertThat(file).hasContent("sites");
    assertThat(runBatch("2", entry.replace("'name': 'sites'", "'name': 'other'"))).isZero();
  }

  @Test
  void replacesAPreviousResultOnlyWithThePrimaryTable() throws Exception {
    Path file = Files.writeString(getFile("forest.csv"), "earlier");
    assertThat(cluster.runCommand("submit msf --input DIR/input --previous " + file)).isZero();
    WinnowClient client = cluster.createClient();
    assertThatThrownBy(() -> client.downloadTable(client.getJob("1"), "changes", file))
        .hasMessageContaining("is an input of job 1");
  }

  @Test
  void replacesTheJobsOwnPreviousResult() throws IOException {
    Files.writeString(getFile("forest.csv"), "earlier");
    assertThat(runBatch("1", FOREST + ", 'previous': 'out/forest.csv'")).isZero();
    assertThat(getFile("forest.csv")).hasContent("result of 1/forest");
  }

  @Test
  void keepsTheLastResultUntilItsJobSucceedsAgain() throws IOException {
    assertThat(runBatch("1", COMPONENTS)).isZero();
    cluster.submissionState = JobState.REFUSED;
    for (String requestId : List.of("2", "3")) {
      assertThat(runBatch(requestId, COMPONENTS)).isEqualTo(ExitStatus.REFUSED);
      assertThat(getFile("forest.csv")).doesNotExist();
      assertThat(getFile("_previous/forest.csv")).hasContent("result of 1/forest");
      assertThat(getFile("_previous/forest.components.csv")).hasContent("components of 1/forest");
      assertThat(listFiles()).anyMatch(name -> name.endsWith("/_MANIFEST.json"));
    }
    cluster.submissionState = JobState.SUCCEEDED;

    assertThat(runBatch("4", FOREST)).isZero();
    assertThat(listFiles()).containsExactlyInAnyOrder("_MANIFEST.json", "forest.csv");
  }

  @Test
  void neverDeletesAFileThatTheUserWroteOrChanged() throws IOException {
    Files.writeString(getFile("forest.components.csv"), "own file");
    assertThat(runBatch("1", COMPONENTS)).isZero();
    Files.writeString(getFile("forest.csv"), "edited result");
    assertThat(runBatch("2", COMPONENTS)).isZero();

    assertThat(getFile("_previous/1/forest.components.csv")).hasContent("own file");
    assertThat(getFile("_previous/forest.csv")).hasContent("edited result");
  }

  @Test
  void keepsAFileThatAppearsDuringTheBatch() throws IOException {
    cluster.requestHook =
        request -> {
          if (request.startsWith("POST")) {
            Files.writeString(getFile("forest.csv"), "own file");
          }
        };
    assertThat(runBatch("1", FOREST)).isZero();
    assertThat(getFile("_previous/forest.csv")).hasContent("own file");
  }

  @Test
  void removesTheTablesThatTheJobOfTheSameNameHadBefore() throws IOException {
    assertThat(runBatch("1", COMPONENTS)).isZero();
    assertThat(runBatch("2", FOREST.replace("msf", "matching"))).isZero();
    assertThat(listFiles()).containsExactlyInAnyOrder("_MANIFEST.json", "forest.csv");

    cluster.submissionState = JobState.REFUSED;
    assertThat(runBatch("3 --output-format parquet", FOREST)).isEqualTo(ExitStatus.REFUSED);
    assertThat(listFiles()).contains("_previous/forest.csv").doesNotContain("forest.csv");
  }

  @Test
  void movesTheResultsInAManifestOfRelease2() throws IOException {
    Files.writeString(getFile("forest.parquet"), "old result");
    Files.writeString(getFile("forest.components.parquet"), "old components");
    Files.writeString(
        getFile("_MANIFEST.json"),
        """
        {"version": 1, "jobs": [{"name": "forest", "type": "msf", "file": "forest.parquet"}]}
        """);
    assertThat(runBatch("1", FOREST)).isZero();
    assertThat(listFiles())
        .contains("_previous/forest.parquet", "_previous/forest.components.parquet");
  }

  @Test
  void refusesASecondBatchInTheSameDirectory() throws IOException {
    AtomicInteger secondStatus = new AtomicInteger(-1);
    cluster.requestHook =
        request -> {
          if (request.startsWith("GET /v1/jobs/1/parts")) {
            secondStatus.set(runBatch("2", FOREST));
          }
        };
    assertThat(runBatch("1", FOREST)).isZero();
    assertThat(secondStatus).hasValue(ExitStatus.FAILURE);
    assertThat(cluster.jobsByRequestId).containsOnlyKeys("1/forest");
  }

  @Test
  void leavesInitialCentersAfterAClientError() throws IOException {
    Files.writeString(getFile("caches.csv"), "centers");
    cluster.lostTableName = "result";
    assertThat(runBatch("1", WARM_START)).isEqualTo(ExitStatus.FAILURE);
    assertThat(getFile("caches.csv")).hasContent("centers");
  }

  @Test
  void restoresInitialCentersAfterAFailedNight() throws IOException {
    Files.writeString(getFile("caches.csv"), "centers");
    Files.writeString(getFile("caches.csv.previous"), "older centers");
    cluster.submissionState = JobState.REFUSED;
    assertThat(runBatch("1", WARM_START)).isEqualTo(ExitStatus.REFUSED);
    assertThat(getFile("caches.csv")).doesNotExist();
    AtomicBoolean centersExisted = new AtomicBoolean();
    cluster.requestHook =
        request -> {
          if (request.startsWith("POST")) {
            centersExisted.set(Files.exists(getFile("caches.csv")));
          }
        };
    cluster.submissionState = JobState.SUCCEEDED;

    assertThat(runBatch("2", WARM_START)).isZero();
    assertThat(centersExisted).isTrue();
    assertThat(getFile("_previous/caches.csv")).hasContent("centers");
    assertThat(getFile("_previous/caches.csv.previous")).hasContent("older centers");
  }

  @Test
  void keepsAResultThatTheUserHasRenamedForItsJob() throws IOException {
    assertThat(runBatch("1", CACHES)).isZero();
    Files.move(getFile("caches.csv"), getFile("caches.csv.previous"));
    String job = CACHES + ", 'initial_centers': '" + getFile("caches.csv.previous") + "'";
    cluster.submissionState = JobState.REFUSED;
    assertThat(runBatch("2", job)).isEqualTo(ExitStatus.REFUSED);
    cluster.submissionState = JobState.SUCCEEDED;

    assertThat(runBatch("3", job)).isZero();
    assertThat(getFile("caches.csv.previous")).hasContent("result of 1/caches");
  }

  @Test
  void refusesAnInputThatAFailedNightWouldReplace() throws IOException {
    Files.writeString(getFile("caches.csv.previous"), "own file");

    assertThat(runBatch("1", WARM_START + ", 'candidates': 'out/caches.csv.previous'"))
        .isEqualTo(ExitStatus.USAGE);
    assertThat(getFile("caches.csv.previous")).hasContent("own file");
  }

  @Test
  void restoresARenamedResultThatItsJobsGlobSelectsToo() throws IOException {
    Files.writeString(getFile("caches.csv"), "centers");
    String job = CACHES + ", 'initial_centers': 'out/caches.csv*'";
    cluster.submissionState = JobState.REFUSED;
    assertThat(runBatch("1", job)).isEqualTo(ExitStatus.REFUSED);
    cluster.submissionState = JobState.SUCCEEDED;

    assertThat(runBatch("2", job)).isZero();
    assertThat(getFile("caches.csv.previous")).doesNotExist();
  }

  @Test
  void runReplacesNoTableUnlessItHasDownloadedAll() throws IOException {
    assertThat(cluster.runCommand(RUN + " --list-components --request-id 1")).isZero();
    cluster.lostTableName = "result";

    assertThat(cluster.runCommand(RUN + " --list-components")).isEqualTo(ExitStatus.FAILURE);
    assertThat(getFile("forest.components.csv")).hasContent("components of 1");
    assertThat(listFiles()).containsExactlyInAnyOrder("forest.csv", "forest.components.csv");
  }

  @Test
  void runMovesAnExtraTableThatItsResultLacks() {
    assertThat(cluster.runCommand(RUN + " --list-components --request-id 1")).isZero();
    assertThat(cluster.runCommand(RUN)).isZero();

    assertThat(getFile("forest.components.csv")).doesNotExist();
    assertThat(getFile("_previous/forest.components.csv")).hasContent("components of 1");
  }

  @ParameterizedTest
  @CsvSource({"matching, out/forest.csv", "msf, link.csv"})
  void runLeavesNoFileThatDescribesTheReplacedResult(String type, String output)
      throws IOException {
    assertThat(runBatch("1", COMPONENTS)).isZero();
    Files.createSymbolicLink(directory.resolve("link.csv"), getFile("forest.csv"));

    assertThat(
            cluster.runCommand(
                "run %s --input DIR/links.csv --request-id 2 --output DIR/%s"
                    .formatted(type, output)))
        .isZero();

    assertThat(getFile("forest.csv")).hasContent("result of 2");
    assertThat(listFiles())
        .contains("_previous/forest.components.csv", "_previous/_MANIFEST.json")
        .doesNotContain("forest.components.csv", "_MANIFEST.json");
  }

  @Test
  void batchMovesTheExtraTableThatRunWroteForAnotherType() throws IOException {
    assertThat(cluster.runCommand(RUN + " --list-components --request-id 1")).isZero();
    assertThat(runBatch("2", FOREST.replace("msf", "matching"))).isZero();

    assertThat(getFile("forest.components.csv")).doesNotExist();
    assertThat(getFile("_previous/forest.components.csv")).hasContent("components of 1");
  }

  @ParameterizedTest
  @CsvSource({"result of another job, 1", "result of 1/forest, 0"})
  void reportsAResultThatIsReplacedBeforeTheBatchEnds(String text, int expectedStatus)
      throws IOException {
    cluster.requestHook =
        request -> {
          if (request.startsWith("GET /v1/jobs/" + findJobId("1/caches") + "/parts")) {
            awaitFile(getFile("forest.csv"));
            Files.setLastModifiedTime(
                Files.writeString(getFile("forest.csv"), text), FileTime.fromMillis(0));
          }
        };

    assertThat(runBatch("1", FOREST, CACHES)).isEqualTo(expectedStatus);
    assertThat(Files.getLastModifiedTime(getFile("forest.csv")).toMillis()).isZero();
    assertThat(Files.readString(getFile("_MANIFEST.json")).contains("OUTPUT_CHANGED"))
        .isEqualTo(expectedStatus != 0);
  }

  @Test
  void checksAnUnresponsiveInputOnlyBeforeItsOwnJob() throws Exception {
    Path link =
        Files.createSymbolicLink(
            directory.resolve("link"), Files.createFile(getFile("forest.csv")));
    JobSpec forest = JobSpec.builder("msf", directory + "/links.csv").name("forest").build();
    JobSpec reader = JobSpec.builder("msf", link.toString()).name("reader").build();

    try (BatchDirectory output = createUnresolvedOutput(forest, reader)) {
      output.startBatch(_ -> {});
      output.checkInputs(forest);
      assertThatThrownBy(() -> output.checkInputs(reader))
          .hasMessageContaining("is an input of job 'reader'");
    }
  }

  private BatchDirectory createUnresolvedOutput(JobSpec... jobs) {
    return new BatchDirectory(
        outputDirectory, ResultFormat.CSV, List.of(jobs), InputMatcher::createUnresolved);
  }

  @Test
  void movesTheEarlierResultOfAJobWithOtherUnresponsiveCenters() throws Exception {
    Files.createFile(getFile("caches.csv"));
    JobSpec job =
        JobSpec.builder("kmeans", "/mount/viewers")
            .name("caches")
            .sideInput("/mount/centers.csv")
            .build();

    try (BatchDirectory output = createUnresolvedOutput(job)) {
      output.startBatch(_ -> {});
    }

    assertThat(getFile("caches.csv")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {CACHES, WARM_START})
  void renamesTheEarlierResultOfARefusedJobWithUnreadableCenters(String nextJob)
      throws IOException {
    assertThat(runBatch("1", CACHES + ", 'list_assignments': true")).isZero();
    Files.createSymbolicLink(directory.resolve("mount"), Path.of("mount"));
    cluster.submissionState = JobState.REFUSED;

    assertThat(runBatch("2", CACHES + ", 'initial_centers': 'mount/centers.csv'"))
        .isEqualTo(ExitStatus.REFUSED);

    assertThat(listFiles()).doesNotContain("caches.csv", "caches.assignments.csv");
    assertThat(getFile("caches.csv.previous")).hasContent("result of 1/caches");

    cluster.submissionState = JobState.SUCCEEDED;
    List<Boolean> centersPresent = new CopyOnWriteArrayList<>();
    cluster.requestHook =
        request -> {
          if (request.equals("POST /v1/batches/submit")) {
            centersPresent.add(Files.exists(getFile("caches.csv")));
          }
        };
    assertThat(runBatch("3", nextJob)).isZero();

    assertThat(centersPresent).containsExactly(nextJob.equals(WARM_START));
    assertThat(listFiles()).containsExactlyInAnyOrder("caches.csv", "_MANIFEST.json");
  }

  @Test
  void keepsEveryFileThatAnUnreadableInputMayLinkTo() throws Exception {
    assertThat(runBatch("1", FOREST, CACHES)).isZero();
    Files.createSymbolicLink(directory.resolve("mount"), Path.of("mount"));
    JobSpec job =
        JobSpec.builder("kmeans", directory + "/viewers")
            .name("caches")
            .sideInput(directory + "/mount/centers.csv")
            .build();

    try (var output =
        new BatchDirectory(outputDirectory, ResultFormat.CSV, List.of(job), InputMatcher::new)) {
      output.startBatch(_ -> {});
      output.checkInputs(job);
    }
    assertThat(getFile("caches.csv")).hasContent("result of 1/caches");

    assertThat(runBatch("2", FOREST, CACHES.replace("viewers", "mount/viewers"))).isZero();
    assertThat(getFile("_previous/forest.csv")).hasContent("result of 1/forest");
  }

  @Test
  void keepsInitialCentersBehindAnUnresponsiveLink() throws Exception {
    Path link =
        Files.createSymbolicLink(
            directory.resolve("link"), Files.writeString(getFile("caches.csv"), "centers"));
    Files.createFile(getFile("caches.assignments.csv"));
    JobSpec job =
        JobSpec.builder("kmeans", directory + "/viewers")
            .name("caches")
            .sideInput(link.toString())
            .build();

    try (BatchDirectory output = createUnresolvedOutput(job)) {
      output.startBatch(_ -> {});
      output.checkInputs(job);
    }

    assertThat(link).hasContent("centers");
    assertThat(getFile("caches.assignments.csv")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheEarlierResultToWhichAnUnresponsiveInputLinks(boolean sideInput) throws Exception {
    assertThat(runBatch("1", FOREST)).isZero();
    Path link = Files.createSymbolicLink(directory.resolve("link"), getFile("forest.csv"));
    JobSpec forest = JobSpec.builder("msf", directory + "/links.csv").name("forest").build();
    JobSpec reader =
        (sideInput
                ? JobSpec.builder("kmeans", directory + "/viewers").sideInput(link.toString())
                : JobSpec.builder("msf", link.toString()))
            .name("reader")
            .build();
    JobStatus status = cluster.createClient().getJob("1");

    try (BatchDirectory output = createUnresolvedOutput(forest, reader)) {
      output.startBatch(_ -> {});
      output.downloadResult(cluster.createClient(), forest, status);
      assertThatThrownBy(() -> output.checkInputs(reader))
          .hasMessageContaining("choose another --output");
      output.finishBatch("1", List.of(new JobOutcome(forest, status, null)));
    }

    assertThat(getFile("_previous/forest.csv")).exists();
  }

  @Test
  void hungInputDoesNotHideTheCentersOfAnyJob() throws Exception {
    Path link =
        Files.createSymbolicLink(
            directory.resolve("link"), Files.createFile(getFile("caches.assignments.csv")));
    Files.createFile(getFile("caches.csv"));
    List<JobSpec> jobs =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    JobSpec.builder("kmeans", "/mount/" + index)
                        .name(index == 0 ? "caches" : "job" + index)
                        .sideInput(index == 19 ? link.toString() : directory + "/centers.csv")
                        .build())
            .toList();

    try (var output =
        new BatchDirectory(
            outputDirectory,
            ResultFormat.CSV,
            jobs,
            input ->
                input.startsWith("/mount/")
                    ? InputMatcher.createUnresolved(input)
                    : new InputMatcher(input))) {
      output.startBatch(_ -> {});
    }

    assertThat(listFiles())
        .containsExactlyInAnyOrder("caches.assignments.csv", "_previous", "_previous/caches.csv");
  }

  @Test
  void reportsAnExtraTableThatRunMovesBeforeTheBatchEnds() throws IOException {
    Path savedFile = getFile("_previous/forest.components.csv");
    cluster.requestHook =
        request -> {
          if (request.startsWith("GET /v1/jobs/" + findJobId("1/caches") + "/parts")) {
            awaitFile(getFile("forest.csv"));
            Files.createDirectory(savedFile.getParent());
            Files.move(getFile("forest.components.csv"), savedFile);
          }
        };

    assertThat(runBatch("1", COMPONENTS, CACHES)).isEqualTo(ExitStatus.FAILURE);
    assertThat(savedFile).hasContent("components of 1/forest");
  }

  private static void awaitFile(Path file) {
    while (Files.notExists(file)) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private String findJobId(String requestId) {
    return cluster.jobsByRequestId.containsKey(requestId)
        ? cluster.jobsByRequestId.get(requestId).get("id").getAsString()
        : "";
  }

  @Test
  void leavesCentersThatReplacedThoseOfARefusedJob() throws IOException {
    Files.writeString(getFile("caches.csv"), "centers");
    cluster.submissionState = JobState.REFUSED;
    cluster.requestHook =
        request -> {
          if (request.equals("POST /v1/batches/submit")) {
            Files.writeString(getFile("caches.csv"), "new centers");
          }
        };

    assertThat(runBatch("1", WARM_START)).isEqualTo(ExitStatus.REFUSED);
    assertThat(getFile("caches.csv")).hasContent("new centers");
  }

  @Test
  void downloadOfTheSameResultKeepsTheManifest() throws IOException {
    assertThat(runBatch("1", FOREST)).isZero();
    assertThat(cluster.runCommand("result 1 --output DIR/out/forest.csv")).isZero();
    assertThat(cluster.runCommand(RUN.replace("forest.csv", "other.csv"))).isZero();
    assertThat(getFile("_MANIFEST.json")).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"forest.csv", "forest.components.csv"})
  void resultRefusesToReplaceTheInputOfItsJob(String name) throws IOException {
    Files.writeString(getFile(name), "input");
    assertThat(cluster.runCommand("submit msf --list-components --input DIR/out/" + name)).isZero();

    assertThat(cluster.runCommand("result 1 --output DIR/out/forest.csv"))
        .isEqualTo(ExitStatus.USAGE);
    assertThat(getFile(name)).hasContent("input");
  }

  @Test
  void invalidGlobOfOneJobDoesNotAbortTheBatch() throws IOException {
    runBatch("1", FOREST, CACHES.replace("viewers", "{0001..2000}/part.csv"));
    assertThat(getFile("forest.csv")).hasContent("result of 1/forest");
  }

  @ParameterizedTest
  @CsvSource({"'', _previous/caches.csv", "--initial-centers DIR/out/caches.csv, caches.csv"})
  void runKeepsTheEarlierResultIfItsRenamesFail(String option, String expectedFile)
      throws IOException {
    Files.writeString(getFile("caches.csv"), "earlier");
    cluster.requestHook = this::deleteStagedAssignments;

    assertThat(
            cluster.runCommand(
                "run kmeans --input DIR/viewers --list-assignments --output DIR/out/caches.csv"
                    + (option.isEmpty() ? "" : " " + option)))
        .isEqualTo(ExitStatus.FAILURE);
    assertThat(getFile(expectedFile)).hasContent("earlier");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void manifestStaysOnlyIfItsExtraTableIsEqualToo(boolean digestEqual, boolean componentsListed)
      throws IOException {
    assertThat(runBatch("1", COMPONENTS)).isZero();
    Path manifest = getFile("_MANIFEST.json");
    if (!digestEqual) {
      String digest =
          OutputManifest.readManifest(manifest).jobs().getFirst().listTables().getLast().digest();
      Files.writeString(manifest, Files.readString(manifest).replace(digest, "other"));
    }
    // The same request id gives an equal primary table.
    cluster.jobsByRequestId.clear();
    String options = " --request-id 1/forest" + (componentsListed ? " --list-components" : "");

    assertThat(cluster.runCommand(RUN + options)).isZero();
    assertThat(Files.exists(manifest)).isEqualTo(digestEqual && componentsListed);
  }

  @Test
  void runMovesAManifestWhoseExtraTableIsItsOutput() throws IOException {
    assertThat(runBatch("1", COMPONENTS)).isZero();
    assertThat(cluster.runCommand(RUN.replace("forest", "forest.components"))).isZero();
    assertThat(getFile("_MANIFEST.json")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/forest.csv"})
  void libraryRefusesAnOutputThatTheInputSelects(String input) throws Exception {
    assertThat(cluster.runCommand("submit msf --input DIR/" + input)).isZero();
    WinnowClient client = cluster.createClient();
    JobStatus job = client.getJob("1");

    assertThatThrownBy(() -> client.downloadResult(job, getFile("forest.csv")))
        .hasMessageContaining("is an input of job 1");
    assertThat(listFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void initialCentersStayIfTheRenamesFail(boolean byBatch) throws IOException {
    Files.writeString(getFile("caches.csv"), "earlier");
    cluster.requestHook = this::deleteStagedAssignments;
    String submit =
        "submit kmeans --input DIR/viewers --list-assignments --initial-centers DIR/out/caches.csv";
    assertThat(cluster.runCommand(submit)).isZero();

    assertThat(
            byBatch
                ? runBatch("1", WARM_START + ", 'list_assignments': true")
                : cluster.runCommand("result 1 --output DIR/out/caches.csv"))
        .isEqualTo(ExitStatus.FAILURE);
    assertThat(getFile("caches.csv")).hasContent("earlier");
  }

  private void deleteStagedAssignments(String request) throws IOException {
    if (request.contains("/parts?table=result")) {
      for (String name : listFiles()) {
        // The staged extra table is the first to be renamed.
        if (name.endsWith(".tmp") && Files.readString(getFile(name)).startsWith("assignments")) {
          Files.delete(getFile(name));
        }
      }
    }
  }
}
