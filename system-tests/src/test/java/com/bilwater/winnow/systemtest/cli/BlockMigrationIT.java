package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.ResultPartList;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades of the release fixtures with random file times, and with files of another catalog. */
class BlockMigrationIT {

  private static final String RELEASE = "2.0.0";

  private static final int WORKER_COUNT = 3;

  /** The header of a page and 8 bytes of its first column's precede that column's base value. */
  private static final int BASE_VALUE_OFFSET = PageFormat.HEADER_BYTES + 8;

  @TempDir Path directory;

  private final Map<Path, byte[]> originalFiles = new HashMap<>();
  private final Map<Path, byte[]> foreignFiles = new HashMap<>();
  private CommandRunner runner;
  private MockS3Server server;
  private List<JobStatus> jobs;

  @BeforeEach
  void startServer() throws IOException {
    runner = new CommandRunner(directory);
    server = new MockS3Server();
  }

  @AfterEach
  void stopCluster() throws Exception {
    runner.runWinnow(0, "cluster down cluster");
    server.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void servesOnlyTheTrueFilesAndKeepsTheForeignOnes(int foreignWorkerCount) throws Exception {
    unpackFixture(RELEASE);
    // Every block keeps one true file, the input of the accepted jobs too.
    for (List<Path> replicas : groupReplicas()) {
      for (Path file : replicas.subList(0, Math.min(foreignWorkerCount, replicas.size() - 1))) {
        alterRecords(file);
      }
    }
    startCluster("");
    assertPublishedResults();

    for (JobStatus job : jobs) {
      if (job.state() == JobState.EXPORTING) {
        runner.runWinnow(0, "wait --cluster cluster " + job.id());
        assertThat(getExpectedFile(job))
            .hasBinaryContent(server.findObject("results/pairs.csv").orElseThrow());
      } else if (job.name().startsWith("accepted-") && !job.type().equals("kmeans")) {
        runner.runWinnow(0, "wait --cluster cluster " + job.id());
        assertDownloads(job);
      }
    }
    runner.runWinnow(0, "cluster check --cluster cluster");
    assertForeignFilesExist();
  }

  @Test
  void reportsALossUntilATrueFileReturns() throws Exception {
    unpackFixture(RELEASE);
    JobStatus job = jobs.getFirst();
    for (Path file : listBlockFiles("job" + job.id() + "-")) {
      alterRecords(file);
    }
    startCluster("");

    assertThat(downloadResult(listWorkerUrls(job).getFirst(), job).statusCode()).isEqualTo(503);
    runner.runWinnow(1, "cluster purge-quarantine --cluster cluster");
    assertThat(downloadResult(getCoordinatorUrl(), job).body()).contains("RESULT_LOST");
    runner.runWinnow(0, "cluster down cluster");
    assertForeignFilesExist();

    Path file = originalFiles.keySet().stream().sorted().findFirst().orElseThrow();
    Files.write(file, originalFiles.get(file));
    foreignFiles.remove(file);
    startCluster("");
    runner.runWinnow(0, "cluster check --cluster cluster");
    assertPublishedResults();
    assertForeignFilesExist();
  }

  @Test
  void purgesTheFilesOfAnUpgradeThatARestoreHasLost() throws Exception {
    unpackFixture("3.0.0-from-2.0.0");
    Path archive =
        CommandRunner.REPOSITORY.resolve("system-tests/src/test/resources/release-2.0.0.tar.gz");
    runner
        .startProgram(Path.of("tar"), "-xzf " + archive + " catalog.backup", Map.of())
        .expectExit(0);
    Files.move(directory.resolve("cluster/data/coordinator-0"), directory.resolve("old-data"));
    jobs = jobs.stream().filter(job -> !job.name().startsWith("accepted-")).toList();
    startCluster(" --coordinator-option restore=" + directory.resolve("catalog.backup"));
    assertPublishedResults();

    Set<Long> retainedIds =
        jobs.stream().map(job -> Long.valueOf(job.id())).collect(Collectors.toSet());
    CommandRunner.waitUntil(() -> listStoredJobIds().allMatch(retainedIds::contains));
    assertThat(
            listBlockFiles("job").stream().filter(file -> file.getParent().endsWith("quarantine")))
        .isNotEmpty();
    runner.runWinnow(0, "cluster purge-quarantine --cluster cluster");
    assertThat(listBlockFiles("job")).noneMatch(file -> file.getParent().endsWith("quarantine"));
    assertPublishedResults();

    // The catalog has named the checksums of these files, so they need no purge.
    String jobId = jobs.getFirst().id();
    runner.runWinnow(0, "delete --cluster cluster " + jobId);
    CommandRunner.waitUntil(() -> listStoredJobIds().noneMatch(Long.valueOf(jobId)::equals));
    assertThat(listBlockFiles("job" + jobId + "-")).isEmpty();
  }

  private void unpackFixture(String release) throws Exception {
    jobs = UpgradeIT.unpackArchive(runner, release);
    SplittableRandom random = new SplittableRandom(1);
    for (Path file : listBlockFiles("job")) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(random.nextLong(4_000_000_000_000L)));
    }
  }

  private void startCluster(String options) throws Exception {
    runner
        .startProgram(CommandRunner.WINNOW, "cluster up cluster" + options, server.getEnvironment())
        .expectExit(0);
  }

  private Stream<Path> streamBlockDirectories() {
    return IntStream.range(0, WORKER_COUNT)
        .mapToObj(index -> directory.resolve("cluster/data/worker-" + index + "/blocks"));
  }

  /** Returns the files with {@code prefix}, quarantined or not, in the order of the workers. */
  private List<Path> listBlockFiles(String prefix) {
    return streamBlockDirectories()
        .flatMap(blocks -> Stream.of(blocks, blocks.resolve("quarantine")))
        .flatMap(
            parent ->
                Stream.ofNullable(parent.toFile().list())
                    .flatMap(Stream::of)
                    .filter(name -> name.startsWith(prefix))
                    .map(parent::resolve))
        .toList();
  }

  /** Returns the job id of each file outside the quarantines. */
  private Stream<Long> listStoredJobIds() {
    return listBlockFiles("job").stream()
        .filter(file -> file.getParent().endsWith("blocks"))
        .map(file -> Long.valueOf(file.getFileName().toString().replaceAll("job|-.*", "")));
  }

  private Collection<List<Path>> groupReplicas() {
    return listBlockFiles("job").stream()
        .collect(
            Collectors.groupingBy(
                file -> file.getFileName().toString().replaceFirst("-\\d+\\.block", "")))
        .values();
  }

  /** Changes the first column of the first page, and keeps the file valid and of the same size. */
  private void alterRecords(Path file) throws IOException {
    originalFiles.put(file, Files.readAllBytes(file));
    byte[] bytes = Files.readAllBytes(file);
    MemorySegment page = MemorySegment.ofArray(bytes);
    MemorySegment content =
        page.asSlice(Integer.BYTES, PageFormat.getByteCount(page, 0) - Integer.BYTES);
    int salt = page.get(PageFormat.INT32, 0) ^ PageFormat.computeChecksum(content);
    bytes[BASE_VALUE_OFFSET] ^= 1;
    // A column of 64-bit values ignores its base.
    bytes[BASE_VALUE_OFFSET + 2 * Long.BYTES] ^= 2;
    page.set(PageFormat.INT32, 0, PageFormat.computeChecksum(content) ^ salt);
    foreignFiles.put(Files.write(file, bytes), bytes);
  }

  private void assertForeignFilesExist() {
    assertThat(foreignFiles).isNotEmpty();
    foreignFiles.forEach(
        (file, bytes) ->
            assertThat(
                    Files.exists(file)
                        ? file
                        : file.resolveSibling("quarantine").resolve(file.getFileName()))
                .hasBinaryContent(bytes));
  }

  private void assertPublishedResults() throws Exception {
    for (JobStatus job : jobs) {
      if (job.state() == JobState.SUCCEEDED) {
        assertDownloads(job);
      }
    }
  }

  /** Downloads from every worker, without the digest check of the clients. */
  private void assertDownloads(JobStatus job) throws Exception {
    for (String url : listWorkerUrls(job)) {
      assertThat(downloadResult(url, job).body())
          .as("%s from %s", job.name(), url)
          .isEqualTo(Files.readString(getExpectedFile(job)));
    }
  }

  private Path getExpectedFile(JobStatus job) {
    return directory.resolve(
        "expected/" + job.name().replaceFirst("accepted-|exporting-", "") + ".csv");
  }

  private String getCoordinatorUrl() throws IOException {
    String port =
        Files.readString(directory.resolve("cluster/cluster.json"))
            .replaceAll("(?s).*\"node_port\": (\\d+).*", "$1");
    return "http://127.0.0.1:" + (Integer.parseInt(port) - 1);
  }

  private List<String> listWorkerUrls(JobStatus job) throws Exception {
    String parts = sendRequest(getCoordinatorUrl() + "/v1/jobs/" + job.id() + "/parts").body();
    return ApiJson.GSON.fromJson(parts, ResultPartList.class).parts().getFirst().workerUrls();
  }

  private HttpResponse<String> downloadResult(String url, JobStatus job) throws Exception {
    return sendRequest(url + "/v1/jobs/" + job.id() + "/result");
  }

  private HttpResponse<String> sendRequest(String url) throws Exception {
    String token = Files.readString(directory.resolve("cluster/credentials/client.token")).strip();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(url))
              .header("Authorization", "Bearer " + token)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
