package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.mocks3.MockS3Server;
import com.bilwater.winnow.protocol.api.JobList;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.systemtest.cli.CommandRunner.Execution;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands that start their own cluster. */
class TemporaryClusterIT {
  private static final String BATCH = "batch examples/night.json --output results";

  @TempDir Path directory;

  @Test
  void runsExampleNight() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    assertThat(runner.runWinnow(0, BATCH).readStdout()).contains("3 of 3 jobs succeeded");
    runner.runWinnow(0, "verify-batch examples/night.json --results results");
    assertThat(directory).isDirectoryNotContaining("glob:**/winnow-*");
  }

  @Test
  void runsTheCommandsOfTheTutorial() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    String tutorial = Files.readString(CommandRunner.REPOSITORY.resolve("docs/tutorial.md"));
    List<String> commands = tutorial.lines().filter(line -> line.startsWith("    ")).toList();
    assertThat(commands).filteredOn(command -> command.contains(" verify-batch ")).hasSize(2);
    Files.write(directory.resolve("tutorial.sh"), commands);
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("bin")).resolve("winnow"), CommandRunner.WINNOW);
    try {
      runner.startProgram(Path.of("sh"), "-ex tutorial.sh", Map.of()).expectExit(0);
    } finally {
      runner.runWinnow(0, "cluster down tutorial-cluster");
    }

    assertThat(tutorial)
        .contains(
            Files.readString(directory.resolve("examples/tutorial/second/caches.changes.csv")));
    Path results = directory.resolve("examples/tutorial/second");
    assertThat(results.resolve("caches.csv")).content().contains(",pop-00\n", ",pop-01\n");
    for (String name : List.of("backbone", "backups", "caches")) {
      assertThat(Files.readAllLines(results.resolve(name + ".changes.csv"))).hasSizeBetween(2, 10);
    }
  }

  @Test
  void refusesANegativeLatencyAfterTheSample() throws Exception {
    Path parts = Files.createDirectory(directory.resolve("pings"));
    Files.writeString(parts.resolve("0.csv"), "source,target,rtt\n" + "1,2,5\n".repeat(1000));
    Files.writeString(parts.resolve("1.csv"), "source,target,rtt\n2,3,7\n1,3,-1\n");
    CommandRunner runner = CommandRunner.create(directory);
    String command = "run msf --input pings --output forest.csv --workers 2 --json";

    assertThat(runner.runWinnow(3, command).readStdout()).contains("--min-weight 0");
    runner.runWinnow(0, command + " --min-weight 0");
    assertThat(directory.resolve("forest.csv")).content().contains("2,3,7").doesNotContain("-1");
  }

  @Test
  void repeatsARoundAfterACollisionWithoutASpareRound() throws Exception {
    // Both names have the same hash for seed 1.
    Files.writeString(
        directory.resolve("edges.csv"),
        "source,target,weight\nn000000000000000,oslo,1\nn0070998jkQqhj3C,oslo,2\n");
    CommandRunner runner = CommandRunner.create(directory);
    String command = "run msf --input edges.csv --output forest.csv --workers 2 --seed 1";

    runner.runWinnow(0, command + " --max-rounds 2");

    assertThat(Files.readAllLines(directory.resolve("forest.csv")))
        .hasSize(3)
        .anyMatch(row -> row.contains("n0070998jkQqhj3C"));
  }

  @Test
  void writesExampleNightToS3() throws Exception {
    try (MockS3Server server = new MockS3Server()) {
      Map<String, String> digestsByName = new HashMap<>();
      CommandRunner.create(directory)
          .startProgram(
              CommandRunner.WINNOW,
              "batch examples/night.json --output s3://bucket/night --workers 2 --json",
              server.getEnvironment())
          .expectExit(0)
          .readJson(JobList.class)
          .jobs()
          .forEach(job -> digestsByName.put(job.name() + ".csv", job.result().digest()));

      assertThat(digestsByName).hasSize(3);
      String manifest =
          new String(
              server.findObject("night/_MANIFEST.json").orElseThrow(), StandardCharsets.UTF_8);
      for (Map.Entry<String, String> entry : digestsByName.entrySet()) {
        assertThat(
                Files.write(
                    directory.resolve("object"),
                    server.findObject("night/" + entry.getKey()).orElseThrow()))
            .hasDigest("SHA-256", entry.getValue());
        assertThat(manifest).contains('"' + entry.getKey() + '"', entry.getValue());
      }
    }
  }

  /**
   * The listings of these jobs together exceed the heaps of the workers that host their drivers.
   */
  @Test
  void runsManyJobsWithManyInputFiles() throws Exception {
    Path partDirectory = Files.createDirectory(directory.resolve("p".repeat(250)));
    for (int index = 0; index < 2_000; index++) {
      Files.writeString(
          partDirectory.resolve("x".repeat(200) + index + ".csv"),
          "source,target\n0," + index + "\n");
    }
    String jobs =
        IntStream.range(0, 32)
            .mapToObj(
                index ->
                    "{\"name\": \"job-%d\", \"type\": \"msf\", \"input\": \"%s%s\"}"
                        .formatted(index, index % 4 == 0 ? "" : "worker://", partDirectory))
            .collect(Collectors.joining(","));
    Files.writeString(directory.resolve("parts.json"), "{\"jobs\": [" + jobs + "]}");

    Execution batch =
        CommandRunner.create(directory)
            .runWinnow(0, "batch parts.json --output results --workers 2");

    assertThat(batch.readStdout()).contains("32 of 32 jobs succeeded");
  }

  @Test
  void readsDistinctWorkerPartsAndRefusesAnUnterminatedOne() throws Exception {
    Path part = Files.writeString(directory.resolve("part.csv"), "1,2,5\n1,3,187.250\n");
    Path openPart = Files.writeString(directory.resolve("open.csv"), "1,2,5\n1,3,1");
    String job = "{\"name\": \"%s\", \"type\": \"msf\", \"input\": \"worker://%s\", %s}";
    Files.writeString(
        directory.resolve("parts.json"),
        "{\"jobs\": [%s, %s, %s]}"
            .formatted(
                job.formatted("each", part, "\"worker_parts\": \"distinct\", \"min_records\": 4"),
                job.formatted("one", part, "\"min_records\": 4"),
                job.formatted("open", openPart, "\"seed\": 1")));

    Execution batch =
        CommandRunner.create(directory)
            .startProgram(
                CommandRunner.WINNOW, "batch parts.json --output results --workers 2", Map.of());
    batch.process().waitFor();

    assertThat(batch.readStdout() + batch.readStderr())
        .contains("1 of 3 jobs succeeded", "has 2 records in 1 files", "open.csv");
    assertThat(directory.resolve("results/each.csv")).content().contains("187.25");
  }

  /** Distinct parts alternate between the two workers, so most are read over the network. */
  @Test
  void loadsMoreAlternatingPartsThanTheDriverHasTasksFor() throws Exception {
    Path partDirectory = Files.createDirectory(directory.resolve("parts"));
    for (int index = 0; index < 3_000; index++) {
      Files.writeString(partDirectory.resolve(index + ".csv"), index + "," + (index + 1) + ",2\n");
    }
    String largePart = "0,1,3\n".repeat(100_000) + "0,1,1\n";
    Files.writeString(partDirectory.resolve("large.csv"), largePart);

    JobStatus job =
        CommandRunner.create(directory)
            .runWinnow(
                0,
                "run msf --worker-parts distinct --output forest.csv --workers 2 --json --input"
                    + " worker://"
                    + partDirectory)
            .readJson(JobStatus.class);

    assertThat(job.input().recordCount()).isEqualTo(2 * 103_001);
    assertThat(job.result().metrics().values()).containsEntry("total_weight", 5999.0);
    assertThat(job.taskCount()).isLessThan(100);
  }

  /** SIGTERM runs the same shutdown hook as SIGINT, which a background build's children ignore. */
  @ParameterizedTest
  @CsvSource({"TERM, 143", "KILL, 137"})
  void stopsNodesOnSignal(String signal, int expectedStatus) throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    Execution batch = runner.startProgram(CommandRunner.WINNOW, BATCH + " --workers 2", Map.of());
    CommandRunner.waitUntil(() -> batch.process().children().count() == 5);
    List<ProcessHandle> nodes = batch.process().children().toList();
    runner.sendSignal(signal, batch.process().pid());
    batch.expectExit(expectedStatus);
    CommandRunner.waitUntil(() -> nodes.stream().allMatch(node -> node.info().command().isEmpty()));
    if (signal.equals("TERM")) {
      assertThat(directory).isDirectoryNotContaining("glob:**/winnow-*");
    }
  }
}
