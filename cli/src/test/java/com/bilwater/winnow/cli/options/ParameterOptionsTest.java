package com.bilwater.winnow.cli.options;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParameterOptionsTest {
  @Test
  void eachManifestEntryHasOnlyItsOwnDeclaredParameters(@TempDir Path directory)
      throws IOException {
    Path manifest =
        Files.writeString(
            directory.resolve("night.json"),
            """
            {"jobs": [
              {"name": "a", "type": "kmeans", "input": "x", "k": 3, "list_assignments": true},
              {"name": "b", "type": "matching", "input": "x", "max_weight": 5, "list_unmatched": false},
              {"name": "c", "type": "msf", "input": "x"}]}
            """);

    assertThat(BatchManifest.readJobs(manifest).stream().map(JobSpec::parameters))
        .containsExactly(
            Map.of("k", "3", "list_assignments", "true"), Map.of("max_weight", "5.0"), Map.of());
  }

  @Test
  void joinsTheArrayOfAListParameter(@TempDir Path directory) throws IOException {
    Path manifest =
        Files.writeString(
            directory.resolve("night.json"),
            """
            {"jobs": [
              {"name": "a", "type": "matching", "input": "x", "different": ["city", "provider"]},
              {"name": "b", "type": "matching", "input": "x", "different": "rack,zone"},
              {"name": "c", "type": "matching", "input": "x"}]}
            """);
    assertThat(BatchManifest.readJobs(manifest).stream().map(JobSpec::parameters))
        .containsExactly(
            Map.of("different", "city,provider"), Map.of("different", "rack,zone"), Map.of());
  }
}
