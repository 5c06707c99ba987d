package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Selects columns that only the last and smallest file of a Delta table stores. */
class AddedColumnIT {
  private static final Path FIXTURES = Path.of("../formats/src/test/resources/parquet");
  private static final String METADATA =
      """
      {"protocol": {"minReaderVersion": 1}}
      {"metaData": {"schemaString": "%s"}}
      """
          .formatted(
              """
              {"fields": [{"name": "height", "type": "long"}, {"name": "source", "type": "string"}, \
              {"name": "target", "type": "string"}, \
              {"name": "point", "type": {"type": "array", "elementType": "double"}}]}\
              """
                  .replace("\"", "\\\""));

  @TempDir static Path directory;
  private static CommandRunner runner;

  @BeforeAll
  static void startCluster() throws Exception {
    runner = CommandRunner.create(directory);
    runner.runWinnow(
        0, "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    runner.runWinnow(0, "cluster down cluster");
  }

  /** Copies {@code fixture} to {@code file}, and returns its action for the log. */
  private static String addFile(String fixture, Path file) throws IOException {
    Files.copy(FIXTURES.resolve(fixture), file);
    return "{\"add\": {\"path\": \"%s\", \"size\": %d}}\n"
        .formatted(file.getFileName(), Files.size(file));
  }

  private static void assertNewRowsAreRead(int oldFileCount, boolean lists) throws Exception {
    String name = (lists ? "points" : "edges") + oldFileCount;
    Path log = Files.createDirectories(directory.resolve(name + "/_delta_log"));
    StringBuilder actions = new StringBuilder(METADATA);
    for (int index = 0; index < oldFileCount; index++) {
      actions.append(addFile("short-part-0.parquet", log.resolveSibling(index + ".parquet")));
    }
    actions.append(
        addFile(
            lists ? "point-list.parquet" : "fixed-binary.parquet",
            log.resolveSibling("new.parquet")));
    Files.writeString(log.resolve("%020d.json".formatted(0)), actions);

    JobStatus status =
        runner
            .runWinnow(
                0,
                (lists
                        ? "run kmeans --k 1 --columns point"
                        : "run matching --columns source,target")
                    + " --where source!=none --cluster cluster --json"
                    + " --output %1$s.csv --input %1$s".formatted(name))
            .readJson(JobStatus.class);

    assertThat(status.input().recordCount()).isEqualTo(2);
  }

  @Test
  void readsColumnsThatFewOldFilesLack() throws Exception {
    assertNewRowsAreRead(200, false);
    assertNewRowsAreRead(200, true);
  }

  @Test
  void readsColumnsThatManyOldFilesLack() throws Exception {
    assertNewRowsAreRead(300, false);
  }

  @Test
  @ExpectedToFail(
      value = "Only a file has the length of a list, and the inspection opens at most 257",
      withExceptions = AssertionError.class)
  void readsAListThatManyOldFilesLack() throws Exception {
    assertNewRowsAreRead(300, true);
  }
}
