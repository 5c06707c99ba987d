package com.bilwater.winnow.cli.options;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A trailing slash restricts a glob to directories, so an absolute location must keep it. */
class DirectoryGlobTest {
  @ParameterizedTest
  @CsvSource({"*/, */", "*//, */", "*.d/, *.d/", "*/., */.", "edges/, edges"})
  void keepsTheTrailingSlashOfAGlob(String input, String expected, @TempDir Path directory)
      throws IOException {
    Path manifest =
        Files.writeString(
            directory.resolve("night.json"),
            "{\"jobs\": [{\"name\": \"a\", \"type\": \"msf\", \"input\": \"%s\"}]}"
                .formatted(input));

    assertThat(BatchManifest.readJobs(manifest).getFirst().input())
        .isEqualTo(directory + "/" + expected);
  }
}
