package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.cluster.LocalCluster;
import com.bilwater.winnow.cli.cluster.LocalNode;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ResultPartList;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Concurrent work within the documented limits, on nodes of 256 MiB and on a small client. */
class HeapLimitsIT {
  private static final int DIMENSION_COUNT = 4096;
  private static final int DOWNLOAD_COUNT = 56;

  @TempDir Path directory;
  private CommandRunner runner;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    runner = CommandRunner.create(directory);
    runner.runWinnow(
        0, "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false");
    cluster = LocalCluster.open(directory.resolve("cluster"));
  }

  @AfterEach
  void checkAndStopCluster() throws Exception {
    List<LocalNode> runningNodes = cluster.listRunningNodes();
    runner.runWinnow(0, "cluster down cluster");
    assertThat(runningNodes).isEqualTo(cluster.listNodes());
  }

  @Test
  void servesStalledDownloadsOfAWideResult() throws Exception {
    writePoints(110);
    startStalledDownloads(runJob("kmeans --input points.csv --k 100"), "csv");
  }

  @Test
  void servesStalledParquetDownloadsOfLongIds() throws Exception {
    writeEdges(30_000, 200);
    assertThat(startStalledDownloads(runJob("matching --input edges.csv"), "parquet"))
        .containsOnly(200);
  }

  @Test
  void queuesConcurrentWideJobs() throws Exception {
    writePoints(20);
    writeBatch(32, "\"type\": \"kmeans\", \"input\": \"points.csv\", \"k\": 2");

    String summary =
        runner
            .runWinnow(0, "batch jobs.json --cluster cluster --output results --retry-timeout 10s")
            .readStdout();

    assertThat(summary).contains("32 of 32 jobs succeeded");
  }

  @Test
  void queuesJobsWithTheLongestColumnNames() throws Exception {
    List<Column> columns =
        IntStream.range(0, DIMENSION_COUNT)
            .mapToObj(index -> new Column("f%0255d".formatted(index), ColumnType.FLOAT64))
            .toList();
    RecordBatch points = new RecordBatch(Column.getTypes(columns), 2);
    points.getDoubles(0)[0] = 0.5;
    points.setRowCount(2);
    try (OutputStream output = Files.newOutputStream(directory.resolve("points.parquet"))) {
      ResultWriter writer = ResultFormat.PARQUET.openWriter(columns, output);
      writer.writeBatch(points);
      writer.finish();
    }
    writeBatch(16, "\"type\": \"kmeans\", \"input\": \"points.parquet\", \"k\": 2");

    String summary =
        runner
            .runWinnow(0, "batch jobs.json --cluster cluster --output results --retry-timeout 10s")
            .readStdout();

    assertThat(summary).contains("16 of 16 jobs succeeded");
  }

  @Test
  void queuesConcurrentWideJobsBesideWideDownloads() throws Exception {
    writePoints(110);
    JobStatus published = runJob("kmeans --input points.csv --k 100");
    writePoints(20);
    writeBatch(32, "\"type\": \"kmeans\", \"input\": \"points.csv\", \"k\": 2");

    CommandRunner.Execution batch =
        runner.startProgram(
            CommandRunner.WINNOW, "batch jobs.json --cluster cluster --output results", Map.of());
    try {
      startStalledDownloads(published, "parquet");
      assertThat(batch.expectExit(0).readStdout()).contains("32 of 32 jobs succeeded");
    } finally {
      batch.process().destroyForcibly();
    }
  }

  @Test
  void answersConcurrentSubmissionsWithLongColumnLists() throws Exception {
    String body =
"""
{"job": {"type": "kmeans", "input": "/absent.csv", "parameters": {"k": "1"}, "input_options": {"columns": [%s]}}}
"""
            .formatted(joinValues(15_000, ",", _ -> "\"1\""));
    Callable<Integer> submission =
        () -> {
          HttpURLConnection connection =
              openConnection(cluster.getCoordinatorUrls().getFirst() + "/v1/jobs");
          try {
            connection.setDoOutput(true);
            connection.getOutputStream().write(body.getBytes(StandardCharsets.UTF_8));
            return connection.getResponseCode();
          } finally {
            connection.disconnect();
          }
        };

    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      assertThat(clients.invokeAll(Collections.nCopies(192, submission)))
          .extracting(Future::resultNow)
          .contains(200)
          .isSubsetOf(200, 503);
    }
  }

  @Test
  void downloadsManyResultsWithASmallClient() throws Exception {
    writeEdges(8000, 500);
    writeBatch(12, "\"type\": \"matching\", \"input\": \"edges.csv\"");
    String batch = "batch jobs.json --cluster cluster --request-id night --output-format parquet";
    runner.runWinnow(0, batch + " --output first");

    // The jobs have succeeded, so all downloads start at once.
    runner
        .startProgram(
            CommandRunner.WINNOW,
            batch + " --output second",
            Map.of("WINNOW_JAVA_OPTIONS", "-Xms80m -Xmx80m"))
        .expectExit(0);

    assertThat(directory.resolve("second/job-11.parquet"))
        .hasSameBinaryContentAs(directory.resolve("first/job-11.parquet"));
    assertThat(Files.size(directory.resolve("second/job-11.parquet"))).isGreaterThan(8_000_000);
  }

  private JobStatus runJob(String job) throws Exception {
    return runner
        .runWinnow(0, "run " + job + " --output result.csv --cluster cluster --json")
        .readJson(JobStatus.class);
  }

  /** Returns the statuses of downloads from one worker, whose clients pause after the headers. */
  private List<Integer> startStalledDownloads(JobStatus status, String format) throws Exception {
    String jobPath = "/v1/jobs/" + status.id();
    String workerUrl;
    try (InputStream body =
        openConnection(cluster.getCoordinatorUrls().getFirst() + jobPath + "/parts")
            .getInputStream()) {
      String json = new String(body.readAllBytes(), StandardCharsets.UTF_8);
      workerUrl =
          ApiJson.GSON
              .fromJson(json, ResultPartList.class)
              .parts()
              .getFirst()
              .workerUrls()
              .getFirst();
    }
    Callable<Integer> download =
        () -> {
          HttpURLConnection connection =
              openConnection(workerUrl + jobPath + "/result?format=" + format);
          try {
            int statusCode = connection.getResponseCode();
            Thread.sleep(Duration.ofSeconds(4));
            return statusCode;
          } finally {
            connection.disconnect();
          }
        };
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      List<Integer> statusCodes =
          clients.invokeAll(Collections.nCopies(DOWNLOAD_COUNT, download)).stream()
              .map(Future::resultNow)
              .toList();
      assertThat(statusCodes).contains(200).isSubsetOf(200, 503);
      return statusCodes;
    }
  }

  private HttpURLConnection openConnection(String url) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    String token = Files.readString(cluster.getCredentialsDirectory().resolve("client.token"));
    connection.setRequestProperty("Authorization", "Bearer " + token.strip());
    connection.setReadTimeout(120_000);
    return connection;
  }

  private void writePoints(int pointCount) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    IntFunction<String> formatPoint =
        _ -> joinValues(DIMENSION_COUNT, ",", _ -> Double.toString(random.nextDouble()));
    Files.write(
        directory.resolve("points.csv"),
        List.of(
            joinValues(DIMENSION_COUNT, ",", index -> "embedding_" + index),
            joinValues(pointCount, "\n", formatPoint)));
  }

  /** Writes disjoint edges, so that the matching has all of them. */
  private void writeEdges(int edgeCount, int idBytes) throws IOException {
    String padding = "x".repeat(idBytes);
    Files.write(
        directory.resolve("edges.csv"),
        List.of(
            "source,target",
            joinValues(edgeCount, "\n", index -> "a" + index + padding + ",b" + index + padding)));
  }

  private void writeBatch(int jobCount, String members) throws IOException {
    String jobs =
        joinValues(jobCount, ",", index -> "{\"name\": \"job-%d\", %s}".formatted(index, members));
    Files.writeString(directory.resolve("jobs.json"), "{\"jobs\": [" + jobs + "]}");
  }

  private static String joinValues(int count, String separator, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(Collectors.joining(separator));
  }
}
