package com.bilwater.winnow.bench.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.bench.s3.MockS3Server;
import com.bilwater.winnow.bench.s3.MockS3Server.Fault;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.sun.net.httpserver.HttpExchange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
  void replacesNoTableUnlessAllAreUploaded() throws Exception {
    runJob(0, "first --list-components");
    server.setFaultSelector(
        exchange -> isUploadRequest(exchange, "PUT", PRIMARY) ? Fault.ACCESS_DENIED : Fault.NONE);

    assertThat(runJob(1, "second --list-components")).contains("OUTPUT_NOT_ALLOWED");
    assertThat(readObject(PRIMARY)).contains("first");
    assertThat(readObject(COMPONENTS)).contains("first");
    assertThat(server.getOpenUploadIds()).isEmpty();
  }

  @Test
  void neverHasANewExtraTableBesideAnOldPrimaryTable() throws Exception {
    assertThat(listPrimaryTextsBesideNewTable(Fault.NONE))
        .isNotEmpty()
        .noneMatch(text -> text.contains("first"));
    assertThat(readObject(PRIMARY)).contains("second");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void neverMixesTablesIfTheServerIgnoresDeletionConditions() throws Exception {
    assertThat(listPrimaryTextsBesideNewTable(Fault.IGNORED_PRECONDITION))
        .noneMatch(text -> text.contains("first"));
  }

  private List<String> listPrimaryTextsBesideNewTable(Fault fault) throws Exception {
    runJob(0, "first --list-components");
    List<String> primaryTexts = new CopyOnWriteArrayList<>();
    server.setFaultSelector(
        _ -> {
          if (readObject(COMPONENTS).contains("second")) {
            primaryTexts.add(readObject(PRIMARY));
          }
          return fault;
        });
    runJob(0, "second --list-components");
    return primaryTexts;
  }

  @Test
  void keepsTheOldPrimaryTableIfTheServerIgnoresDeletionConditions() throws Exception {
    runJob(0, "first --list-components");
    server.setFaultSelector(
        exchange ->
            isUploadRequest(exchange, "POST", PRIMARY)
                ? Fault.ACCESS_DENIED
                : Fault.IGNORED_PRECONDITION);

    assertThat(runJob(1, "second --list-components")).contains("OUTPUT_NOT_ALLOWED");
    assertThat(readObject(PRIMARY)).contains("first");
    assertThat(readObject(COMPONENTS)).isEmpty();
  }

  @Test
  void removesItsExtraTableIfAnotherWriterStoresThePrimaryTable() throws Exception {
    server.setFaultSelector(
        exchange -> {
          if (isUploadRequest(exchange, "POST", COMPONENTS)) {
            writeObject(PRIMARY, "another writer");
          }
          return Fault.NONE;
        });

    assertThat(runJob(1, "first --list-components")).contains("OUTPUT_CHANGED");
    assertThat(readObject(PRIMARY)).isEqualTo("another writer");
    assertThat(readObject(COMPONENTS)).isEmpty();
  }

  @Test
  void deletesAnObsoleteTableOnlyIfAJobWroteIt() throws Exception {
    runJob(0, "first --list-components");
    runJob(0, "second");
    assertThat(readObject(COMPONENTS)).isEmpty();

    writeObject(COMPONENTS, "own object");
    runJob(0, "first");
    assertThat(readObject(COMPONENTS)).isEqualTo("own object");
  }

  @Test
  void repeatedBatchReportsAReplacedObject() throws Exception {
    runBatch(0, "first", "csv", Map.of());
    writeObject(PRIMARY, "another writer");

    assertThat(runBatch(1, "first", "csv", Map.of())).contains("OUTPUT_CHANGED");
    assertThat(readObject(MANIFEST)).contains("ERROR").doesNotContain("SUCCEEDED");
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
  @ExpectedToFail(
      value = "A batch cannot distinguish the old table from an equal table of a later result",
      withExceptions = AssertionError.class)
  void batchDeletesItsEarlierResultInAnotherFormat() throws Exception {
    runBatch(0, "first", "csv", Map.of());
    runBatch(0, "second", "parquet", Map.of());

    assertThat(readObject(PRIMARY)).isEmpty();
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
  void failedExportKeepsAnEqualExtraTableOfTheJobThatOvertookIt() throws Exception {
    for (int weight = 1; weight <= 3; weight++) {
      Files.writeString(
          directory.resolve("weight" + weight), "source,target,weight\n1,2," + weight + "\n");
    }
    runJob(0, "weight1 --list-components");
    CompletableFuture<String> delayedUploadId = new CompletableFuture<>();
    server.setFaultSelector(
        exchange -> {
          if (!isUploadRequest(exchange, "POST", COMPONENTS)) {
            return Fault.NONE;
          }
          String uploadId = MockS3Server.getParameter(exchange, "uploadId");
          delayedUploadId.complete(uploadId);
          return uploadId.equals(delayedUploadId.join()) ? Fault.SLOW_DOWN : Fault.NONE;
        });
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<String> delayedJob = executor.submit(() -> runJob(1, "weight2 --list-components"));
      delayedUploadId.get(2, TimeUnit.MINUTES);
      runJob(0, "weight3 --list-components");
      resetFaults();
      assertThat(delayedJob.get()).contains("OUTPUT_CHANGED");
    }

    assertThat(readObject(PRIMARY)).contains("1,2,3");
    assertThat(readObject(COMPONENTS)).contains("2,1");
  }

  @Test
  void failedExportKeepsItsOwnInitialCenters() throws Exception {
    Files.writeString(directory.resolve("points.csv"), "x,y\n0,0\n1,1\n8,8\n9,9\n");
    String centers = "x,y\n0,0\n9,9\n";
    writeObject("caches.csv", centers);
    server.setFaultSelector(
        exchange ->
            isUploadRequest(exchange, "POST", "caches.assignments.csv")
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
  @ValueSource(strings = {"csv", "parquet"})
  void distinguishesTheTablesOfRelease2ByTheirColumns(String format) throws Exception {
    String command = "run msf --output " + prefixUrl + "forest%s." + format + " --input %s";
    server.setFaultSelector(_ -> Fault.OMITTED_RESULT_DIGESTS);
    runWinnow(0, command.formatted("", "first --list-components"), Map.of());
    runWinnow(0, command.formatted(".unmatched", "first"), Map.of());
    resetFaults();

    runWinnow(0, command.formatted("", "second"), Map.of());

    assertThat(readObject("forest.unmatched." + format)).contains("first");
    assertThat(readObject("forest.components." + format)).isEmpty();
  }

  @Test
  void deletesTheProbeThatAnEarlierExportLeft() throws Exception {
    runJob(0, "first --list-components");
    List<String> probeNames = new CopyOnWriteArrayList<>();
    server.setFaultSelector(
        exchange -> {
          String name = exchange.getRequestURI().getPath().replaceAll(".*/", "");
          if (name.startsWith(".winnow-") && exchange.getRequestMethod().equals("PUT")) {
            probeNames.add(name);
            return Fault.NONE;
          }
          return probeNames.contains(name) ? Fault.ACCESS_DENIED : Fault.NONE;
        });
    runJob(0, "second --list-components");
    String probeKey = prefix + "/" + probeNames.getFirst();
    assertThat(server.findObject(probeKey)).isPresent();
    resetFaults();

    runJob(0, "first --list-components");
    assertThat(server.findObject(probeKey)).isEmpty();
  }

  @Test
  void refusesAJobWhoseExtraTableIsNotWritable() throws Exception {
    server.setFaultSelector(
        exchange ->
            exchange.getRequestURI().getPath().endsWith(COMPONENTS)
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
