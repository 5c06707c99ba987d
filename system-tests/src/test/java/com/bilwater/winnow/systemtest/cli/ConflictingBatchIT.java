package com.bilwater.winnow.systemtest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repeats the request id of a batch with other options. */
class ConflictingBatchIT {
  private static final String MANIFEST_TEMPLATE =
      """
      {"jobs": [{"name": "forest", "type": "msf", "input": "edge.csv", "seed": %d}]}
      """;

  @Test
  @ExpectedToFail(
      value = "Bug 1081: a conflict is reported before the input is compared",
      withExceptions = NoSuchFileException.class)
  void keepsTheEarlierLocalResult(@TempDir Path directory) throws Exception {
    CommandRunner runner = CommandRunner.create(directory);
    runner.runWinnow(
        0, "cluster up cluster --workers 2 --coordinators 1 --worker-option warm-up=false");
    try {
      String batch = "batch night.json --output out --request-id night --cluster cluster";
      Files.writeString(directory.resolve("edge.csv"), "source,target,weight\n7,8,1.5\n");
      Files.writeString(directory.resolve("night.json"), MANIFEST_TEMPLATE.formatted(1));
      runner.runWinnow(0, batch);

      Files.writeString(directory.resolve("night.json"), MANIFEST_TEMPLATE.formatted(2));
      assertThat(runner.runWinnow(1, batch).readStdout()).contains("REQUEST_ID_CONFLICT");

      assertThat(Files.readString(directory.resolve("out/forest.csv"))).contains("7,8,1.5");
    } finally {
      runner.runWinnow(0, "cluster down cluster");
    }
  }
}
