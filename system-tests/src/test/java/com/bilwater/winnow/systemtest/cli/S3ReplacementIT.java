package com.bilwater.winnow.systemtest.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.mocks3.MockS3Server.Fault;
import com.sun.net.httpserver.HttpExchange;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs and batches whose S3 output already has objects. */
class S3ReplacementIT {
  private static final String PRIMARY = "forest.csv";
  private static final String COMPONENTS = "forest.components.csv";
  private static final String MANIFEST = "_MANIFEST.json";
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  @TempDir static Path directory;
  private static CommandRunner runner;
  private static MockS3Server server;

  private final String prefix = "test" + TEST_COUNT.incrementAndGet();
  private final String prefixUrl = "s3://bucket/" + prefix + "/";

  @BeforeAll
  static void startCluster() throws Exception {
    runner = CommandRunner.create(directory);
    server = new MockS3Server();
    for (String night : List.of("first", "second")) {
      Files.writeString(directory.resolve(night), "source,target\n" + night + ",other\n");
    }
    runner
        .startProgram(
            CommandRunner.WINNOW,
            "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false",
            server.getEnvironment())
        .expectExit(0);
  }

  @BeforeEach
  void resetFaults() {
    server.setFaultSelector(_ -> Fault.NONE);
    server.setRequestListener(() -> {});
    server.setConditionsIgnored(false);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    runner.runWinnow(0, "cluster down cluster");
    server.close();
  }

  private static String runWinnow(
      int expectedStatus, String arguments, Map<String, String> variables) throws Exception {
    Map<String, String> environment = new HashMap<>(server.getEnvironment());
    environment.putAll(variables);
    return runner
        .startProgram(CommandRunner.WINNOW, arguments + " --cluster cluster --json", environment)
        .expectExit(expectedStatus)
        .readStdout();
  }

  private String runJob(int expectedStatus, String inputAndOptions) throws Exception {
    return runWinnow(
        expectedStatus,
        "run msf --output " + prefixUrl + PRIMARY + " --input " + inputAndOptions,
        Map.of());
  }

  private String runBatch(
      int expectedStatus, String night, String format, Map<String, String> variables)
      throws Exception {
    Files.writeString(
        directory.resolve("night.json"),
        "{\"jobs\": [{\"name\": \"forest\", \"type\": \"msf\", \"input\": \"" + night + "\"}]}");
    return runWinnow(
        expectedStatus,
        "batch night.json --output %s --output-format %s --request-id %s"
            .formatted(prefixUrl, format, prefix + night),
        variables);
  }

  /** Returns the empty string for an absent object. */
  private String readObject(String name) {
    return new String(server.findObject(prefix + "/" + name).orElse(new byte[0]), UTF_8);
  }

  /** Returns the key of the extra table that the primary object names, relative to the prefix. */
  private String getNamedKey() {
    return server
        .findMetadata(prefix + "/" + PRIMARY, "winnow-extra-tables")
        .orElseThrow()
        .replace("components=", "");
  }

  private List<String> listImmutableKeys() {
    return server.listKeys(prefix + "/_winnow/");
  }

  private void writeObject(String name, String text) {
    server.putObject(prefix + "/" + name, text.getBytes(UTF_8));
  }

  private static boolean isUploadRequest(HttpExchange exchange, String method, String name) {
    return exchange.getRequestMethod().equals(method)
        && exchange.getRequestURI().getPath().endsWith("/" + name)
        && !MockS3Server.getParameter(exchange, "uploadId").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.csv", COMPONENTS})
  void refusesATableThatItsInputSelects(String input) throws Exception {
    writeObject(COMPONENTS, "1,2\n");
    String command =
        "submit msf --list-components --input "
            + prefixUrl
            + input
            + " --output "
            + prefixUrl
            + PRIMARY;
    assertThat(runWinnow(ExitStatus.REFUSED, command, Map.of())).contains("outside the input");
  }

  @Test
  void refusesAnOutputThatIsItsVertexTable() throws Exception {
    writeObject("edges.csv", "source,target\n1,2\n");
    writeObject("sites.csv", "id,city\n1,Oslo\n2,Rome\n");
    String command =
        "submit matching --input %sedges.csv --different city --vertex-table %<ssites.csv --output %<ssites.csv"
            .formatted(prefixUrl);
    assertThat(runWinnow(ExitStatus.REFUSED, command, Map.of())).contains("outside the input");
  }

  @Test
  void refusesAnExtraTableThatIsItsPreviousResult() throws Exception {
    writeObject("edges.csv", "source,target\n1,2\n");
    writeObject(COMPONENTS, "source,target\n1,2\n");
    String command =
        "submit msf --list-components --input %sedges.csv --previous %s --output %s"
            .formatted(prefixUrl, prefixUrl + COMPONENTS, prefixUrl + PRIMARY);
    assertThat(runWinnow(ExitStatus.REFUSED, command, Map.of())).contains("outside the input");
  }

  @Test
  void replacesNoTableUnlessAllAreUploaded() throws Exception {
    runJob(0, "first --list-components");
    server.setFaultSelector(
        exchange -> isUploadRequest(exchange, "PUT", PRIMARY) ? Fault.ACCESS_DENIED : Fault.NONE);

    assertThat(runJob(1, "second --list-components")).contains("OUTPUT_NOT_ALLOWED");
    assertThat(readObject(PRIMARY)).contains("first");
    assertThat(readObject(COMPONENTS)).contains("first");
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neverHasANewExtraTableBesideAnOldPrimaryTable(boolean conditionsIgnored) throws Exception {
    runJob(0, "first --list-components");
    server.setConditionsIgnored(conditionsIgnored);
    Set<List<Boolean>> states = new CopyOnWriteArraySet<>();
    server.setRequestListener(
        () ->
            states.add(
                Stream.of(PRIMARY, getNamedKey(), COMPONENTS)
                    .map(name -> readObject(name).contains("second"))
                    .toList()));

    String status = runJob(0, "second --list-components");

    assertThat(states)
        .containsExactly(
            List.of(false, false, false), List.of(true, true, false), List.of(true, true, true));
    assertThat(getNamedKey()).matches("_winnow/forest/[-0-9a-f]{36}/components.csv");
    assertThat(status).contains(prefixUrl + getNamedKey(), prefixUrl + COMPONENTS);
    assertThat(listImmutableKeys()).containsExactly(prefix + "/" + getNamedKey());
  }

  @Test
  void failedCommitKeepsTheWholeEarlierResult() throws Exception {
    runJob(0, "first --list-components");
    server.setFaultSelector(
        exchange -> isUploadRequest(exchange, "POST", PRIMARY) ? Fault.ACCESS_DENIED : Fault.NONE);

    assertThat(runJob(1, "second --list-components")).contains("OUTPUT_NOT_ALLOWED");
    assertThat(List.of(PRIMARY, getNamedKey(), COMPONENTS))
        .allMatch(name -> readObject(name).contains("first"));
    assertThat(listImmutableKeys()).hasSize(1);
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  @Test
  void leaderCompletesTheCopyOfAJobThatFailedAfterItsCommit() throws Exception {
    runJob(0, "first --list-components");
    server.setFaultSelector(
        _ -> readObject(PRIMARY).contains("second") ? Fault.ACCESS_DENIED : Fault.NONE);
    assertThat(runJob(1, "second --list-components")).contains("OUTPUT_NOT_ALLOWED");
    assertThat(readObject(getNamedKey())).contains("second");
    assertThat(readObject(COMPONENTS)).contains("first");

    CompletableFuture<Boolean> replacedTableDeleted = new CompletableFuture<>();
    resetFaults();
    server.setRequestListener(
        () -> {
          if (listImmutableKeys().size() == 1) {
            replacedTableDeleted.complete(true);
          }
        });
    replacedTableDeleted.get(2, TimeUnit.MINUTES);

    assertThat(readObject(COMPONENTS)).contains("second");
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  @Test
  void leavesNoTableIfAnotherWriterStoresThePrimaryTable() throws Exception {
    server.setFaultSelector(
        exchange -> {
          if (isUploadRequest(exchange, "POST", "components.csv")) {
            writeObject(PRIMARY, "another writer");
          }
          return Fault.NONE;
        });

    assertThat(runJob(1, "first --list-components")).contains("OUTPUT_CHANGED");
    assertThat(readObject(PRIMARY)).isEqualTo("another writer");
    assertThat(server.listKeys(prefix + "/")).hasSize(1);
  }

  @Test
  void refusesToLeaveAnObsoleteCopy() throws Exception {
    runJob(0, "first --list-components");
    assertThat(runJob(ExitStatus.REFUSED, "second"))
        .contains("OUTPUT_NOT_ALLOWED", prefixUrl + COMPONENTS);
    assertThat(readObject(PRIMARY)).contains("first");

    writeObject(COMPONENTS, "own object");
    runJob(0, "second");
    assertThat(readObject(COMPONENTS)).isEqualTo("own object");
    assertThat(listImmutableKeys()).isEmpty();
  }

  /** Release 2.0.0 wrote no result digests, and a primary table comes first in those of 3.0.0. */
  @ParameterizedTest
  @CsvSource({"'', true", "'primary,table', true", "table, false"})
  void recognizesTheCopiesOfEarlierReleases(String resultDigests, boolean expectedRefused)
      throws Exception {
    server.putObject(
        prefix + "/" + COMPONENTS,
        new byte[1],
        Map.of("winnow-digest", "table", "winnow-result-digests", resultDigests));

    assertThat(runJob(expectedRefused ? ExitStatus.REFUSED : 0, "first").contains(COMPONENTS))
        .isEqualTo(expectedRefused);
  }

  @Test
  @ExpectedToFail(
      value = "Release 2.0.0 gave primary tables and copies the same metadata",
      withExceptions = AssertionError.class)
  void leavesAPrimaryTableOfRelease2AtTheKeyOfACopy() throws Exception {
    byte[] forest = "source,target\n1,2\n".getBytes(StandardCharsets.UTF_8);
    server.putObject(prefix + "/" + COMPONENTS, forest, Map.of("winnow-digest", "table"));

    runJob(0, "first");
  }

  @Test
  void rerunWithEqualTablesKeepsNoManifestOfDeletedKeys() throws Exception {
    Files.writeString(
        directory.resolve("night.json"),
        """
        {"jobs": [{"name": "forest", "type": "msf", "input": "first", "list_components": true}]}
        """);
    String command = "batch night.json --output " + prefixUrl + " --request-id " + prefix;
    runWinnow(0, command, Map.of());
    assertThat(readObject(MANIFEST)).contains('"' + getNamedKey() + '"');

    runJob(0, "first --list-components");
    assertThat(readObject(MANIFEST)).isEmpty();

    runWinnow(0, command, Map.of());
    assertThat(readObject(MANIFEST)).contains("SUCCEEDED", '"' + getNamedKey() + '"');
  }

  @Test
  void repeatedBatchReportsAReplacedObject() throws Exception {
    runBatch(0, "first", "csv", Map.of());
    writeObject(PRIMARY, "another writer");

    assertThat(runBatch(1, "first", "csv", Map.of())).contains("OUTPUT_CHANGED");
    assertThat(readObject(MANIFEST)).contains("ERROR").doesNotContain("SUCCEEDED");
  }

  @Test
  void repeatedRunReportsADeletedCopy() throws Exception {
    String options = "first --list-components --retry-failed --request-id " + prefix;
    runJob(0, options);
    server.deleteObject(prefix + "/" + COMPONENTS);

    assertThat(runJob(1, options)).contains("OUTPUT_CHANGED", COMPONENTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delayedDeletionSparesTheNewManifest(boolean repeated) throws Exception {
    if (repeated) {
      runBatch(0, "first", "csv", Map.of());
    }
    server.setFaultSelector(
        exchange ->
            exchange.getRequestMethod().equals("DELETE")
                    && exchange.getRequestURI().getPath().endsWith(MANIFEST)
                ? Fault.DUPLICATED_REQUEST
                : Fault.NONE);
    runBatch(0, "first", "csv", Map.of());

    assertThat(server.applyDelayedRequest(new Random(1))).isTrue();
    assertThat(readObject(MANIFEST)).contains("SUCCEEDED");
  }

  @Test
  void throttledBatchSubmitsNothing() throws Exception {
    server.setFaultSelector(
        exchange ->
            exchange.getRequestURI().getPath().endsWith(MANIFEST) ? Fault.SLOW_DOWN : Fault.NONE);

    assertThat(runBatch(1, "first", "csv", Map.of("AWS_MAX_ATTEMPTS", "1")))
        .contains("OUTPUT_UNWRITABLE");
    assertThat(readObject(PRIMARY)).isEmpty();
  }

  @Test
  void batchWithoutAccessLeavesNoManifestOfReplacedObjects() throws Exception {
    runBatch(0, "first", "csv", Map.of());
    server.setFaultSelector(
        exchange ->
            MockS3Server.getAccessKey(exchange).equals("denied")
                ? Fault.ACCESS_DENIED
                : Fault.NONE);

    runBatch(0, "second", "csv", Map.of("AWS_ACCESS_KEY_ID", "denied"));

    assertThat(readObject(PRIMARY)).contains("second");
    assertThat(readObject(MANIFEST)).isEmpty();
  }

  @Test
  void batchWarnsAboutAnEarlierResultInAnotherFormat() throws Exception {
    runBatch(0, "first", "csv", Map.of());

    String warnings =
        runner
            .startProgram(
                CommandRunner.WINNOW,
                "batch night.json --cluster cluster --output-format parquet --output " + prefixUrl,
                server.getEnvironment())
            .expectExit(0)
            .readStderr();

    assertThat(warnings).contains("warning: " + prefixUrl + PRIMARY + " is an earlier result");
    assertThat(readObject(PRIMARY)).contains("first");
  }

  @Test
  void repeatedBatchKeepsALaterResultInAnotherFormat() throws Exception {
    runBatch(0, "first", "csv", Map.of());
    runBatch(0, "second", "parquet", Map.of());
    assertThat(readObject(PRIMARY)).isNotEmpty();

    runBatch(0, "first", "csv", Map.of());
    assertThat(readObject("forest.parquet")).isNotEmpty();
  }

  @Test
  void rerunOfARefusedJobKeepsTheManifestOfItsBatch() throws Exception {
    runBatch(0, "first", "csv", Map.of());
    runBatch(3, "absent", "csv", Map.of());

    runJob(0, "second");
    assertThat(readObject(MANIFEST)).contains("REFUSED");
  }

  @Test
  void changeOfFormatKeepsTheExtraTableOfALaterResult() throws Exception {
    runJob(0, "first --list-components");
    // Release 2.0.0 lists no digest of an extra table.
    writeObject(
        MANIFEST,
        "{'jobs': [{'name': 'forest', 'type': 'msf', 'digest': 'old', 'file': 'forest.csv'}]}"
            .replace('\'', '"'));

    runBatch(0, "second", "parquet", Map.of());

    assertThat(readObject(PRIMARY)).contains("first");
    assertThat(readObject(COMPONENTS)).contains("first");
  }

  @Test
  void changeOfFormatDeletesOnlyTheManifest() throws Exception {
    runBatch(0, "first", "csv", Map.of());
    List<String> deletedPaths = new CopyOnWriteArrayList<>();
    server.setFaultSelector(
        exchange -> {
          if (!exchange.getRequestMethod().equals("DELETE")
              || !MockS3Server.getAccessKey(exchange).equals("client")) {
            return Fault.NONE;
          }
          String path = exchange.getRequestURI().getPath();
          deletedPaths.add(path);
          return path.endsWith(MANIFEST) ? Fault.NONE : Fault.ACCESS_DENIED;
        });

    runBatch(0, "second", "parquet", Map.of("AWS_ACCESS_KEY_ID", "client"));

    assertThat(deletedPaths).isNotEmpty().allMatch(path -> path.endsWith(MANIFEST));
    assertThat(readObject(MANIFEST)).contains("forest.parquet").doesNotContain(PRIMARY);
  }

  @Test
  void failedExportKeepsItsOwnInitialCenters() throws Exception {
    Files.writeString(directory.resolve("points.csv"), "x,y\n0,0\n1,1\n8,8\n9,9\n");
    String centers = "x,y\n0,0\n9,9\n";
    writeObject("caches.csv", centers);
    server.setFaultSelector(
        exchange ->
            isUploadRequest(exchange, "POST", "assignments.csv")
                ? Fault.ACCESS_DENIED
                : Fault.NONE);
    String command =
        "run kmeans --k 2 --input points.csv --list-assignments --initial-centers %s --output %1$s"
            .formatted(prefixUrl + "caches.csv");

    assertThat(runWinnow(1, command, Map.of())).contains("OUTPUT_NOT_ALLOWED");
    assertThat(readObject("caches.csv")).isEqualTo(centers);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delayedManifestDoesNotDescribeReplacedObjects(boolean replacedByBatch) throws Exception {
    CompletableFuture<Boolean> manifestDelayed = new CompletableFuture<>();
    server.setFaultSelector(
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")
              && MockS3Server.getAccessKey(exchange).equals("delayed")) {
            manifestDelayed.complete(true);
            return Fault.SLOW_DOWN;
          }
          return Fault.NONE;
        });
    Map<String, String> variables =
        Map.of("AWS_ACCESS_KEY_ID", "delayed", "AWS_MAX_ATTEMPTS", "100");
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<String> delayedBatch = executor.submit(() -> runBatch(1, "first", "csv", variables));
      manifestDelayed.get(2, TimeUnit.MINUTES);
      if (replacedByBatch) {
        runBatch(0, "second", "csv", Map.of());
      } else {
        runJob(0, "second");
      }
      resetFaults();
      assertThat(delayedBatch.get()).contains("OUTPUT_CHANGED");
    }

    assertThat(readObject(MANIFEST)).contains(replacedByBatch ? prefix + "second" : "ERROR");
  }

  @ParameterizedTest
  @ValueSource(strings = {"absent", "first"})
  void earlierBatchThatEndsLastKeepsTheLaterManifest(String input) throws Exception {
    CompletableFuture<Boolean> batchDelayed = new CompletableFuture<>();
    server.setFaultSelector(
        exchange -> {
          // A batch without a result is delayed before its manifest is stored, and the other after.
          if (MockS3Server.getAccessKey(exchange).equals("delayed")
              && (batchDelayed.isDone()
                  || !readObject(MANIFEST).isEmpty()
                  || (input.equals("absent") && exchange.getRequestMethod().equals("PUT")))) {
            batchDelayed.complete(true);
            return Fault.SLOW_DOWN;
          }
          return Fault.NONE;
        });
    Map<String, String> variables =
        Map.of("AWS_ACCESS_KEY_ID", "delayed", "AWS_MAX_ATTEMPTS", "100");
    int expectedStatus = input.equals("absent") ? ExitStatus.REFUSED : ExitStatus.FAILURE;
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<String> delayedBatch =
          executor.submit(() -> runBatch(expectedStatus, input, "csv", variables));
      batchDelayed.get(2, TimeUnit.MINUTES);
      runBatch(0, "second", "csv", Map.of());
      resetFaults();
      delayedBatch.get();
    }

    assertThat(readObject(MANIFEST)).contains(prefix + "second", "SUCCEEDED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "\"forest.csv\""})
  void batchReplacesAManifestThatLacksItsResult(String listedFile) throws Exception {
    String otherManifest =
        "{'jobs': [{'name': 'forest', 'type': 'msf', 'digest': 'old', 'file': %s}]}"
            .formatted(listedFile)
            .replace('\'', '"');
    AtomicInteger putCount = new AtomicInteger();
    server.setFaultSelector(
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")
              && exchange.getRequestURI().getPath().endsWith(MANIFEST)
              && putCount.incrementAndGet() == 1) {
            writeObject(MANIFEST, otherManifest);
          }
          return Fault.NONE;
        });

    runBatch(0, "first", "csv", Map.of());

    assertThat(putCount).hasValue(2);
    assertThat(readObject(MANIFEST)).contains("SUCCEEDED");
  }

  @ParameterizedTest
  @ValueSource(strings = {COMPONENTS, "/_winnow/"})
  void refusesAJobWhoseExtraTableIsNotWritable(String deniedPath) throws Exception {
    server.setFaultSelector(
        exchange ->
            exchange.getRequestURI().getPath().contains(deniedPath)
                ? Fault.ACCESS_DENIED
                : Fault.NONE);
    assertThat(runJob(ExitStatus.REFUSED, "first --list-components"))
        .contains("OUTPUT_NOT_ALLOWED");
  }

  @Test
  void transientRejectionsDoNotDisableTheManifest() throws Exception {
    Queue<Fault> faults =
        new ConcurrentLinkedQueue<>(List.of(Fault.THROTTLING, Fault.OPERATION_ABORTED));
    server.setFaultSelector(
        exchange ->
            exchange.getRequestMethod().equals("DELETE") && !faults.isEmpty()
                ? faults.remove()
                : Fault.NONE);

    runBatch(0, "first", "csv", Map.of());

    assertThat(faults).isEmpty();
    assertThat(readObject(MANIFEST)).contains("SUCCEEDED");
  }
}
