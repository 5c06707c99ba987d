package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.console.ExitStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Verifies a batch after further commits to the tables that it has read. */
class TableVerificationIT {
  @TempDir Path directory;

  /** A table's data files are read by their content, so text can stand for Parquet. */
  private void commitVersion(String table, int version, String rows) throws IOException {
    String part = "source,target\n" + rows + "\n";
    Path log = Files.createDirectories(directory.resolve(table + "/_delta_log"));
    Files.writeString(log.resolveSibling(version + ".csv"), part);
    Files.writeString(
        log.resolve("%020d.json".formatted(version)),
        """
        {"protocol": {"minReaderVersion": 1}}
        {"metaData": {"schemaString": "{\\"fields\\": []}"}}
        {"add": {"path": "%d.csv", "size": %d}}
        """
            .formatted(version, part.length()));
  }

  @Test
  void readsTheMainAndTheSideTableAtTheSnapshotsOfTheJob() throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    commitVersion("links", 0, "1,2\n2,3\n5,6");
    commitVersion("earlier", 0, "2,3");
    Files.writeString(
        directory.resolve("night.json"),
        """
        {"jobs": [{"name": "pairs", "type": "matching", "input": "links", "previous": "earlier"}]}
        """);
    runner.runWinnow(
        0, "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false");
    try {
      runner.runWinnow(0, "batch night.json --output results --cluster cluster");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
    String verify = "verify-batch night.json --results results";

    commitVersion("earlier", 1, "5,6");
    commitVersion("links", 1, "7,8");

    runner.runWinnow(0, verify);
    // Without either record, its table's commit does invalidate the result.
    Path manifest = directory.resolve("results/_MANIFEST.json");
    String text = Files.readString(manifest);
    for (String key : List.of("\"snapshot_id\"", "\"side_snapshot_ids\"")) {
      Files.writeString(manifest, text.replace(key, "\"ignored\""));
      assertThat(runner.runWinnow(ExitStatus.FAILURE, verify).readStderr()).contains("INVALID");
    }
  }
}
