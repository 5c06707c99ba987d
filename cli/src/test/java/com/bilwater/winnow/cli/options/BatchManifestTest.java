package com.bilwater.winnow.cli.options;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.job.JobSpec;
import com.google.gson.JsonParser;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchManifestTest {
  private static JobSpec parseEntry(String member) {
    return BatchManifest.parseEntry(
        JsonParser.parseString("{'name': 'a', 'type': 'msf', 'input': '/a', %s}".formatted(member)),
        Path.of("/"));
  }

  @Test
  void rejectsAnEntryBeforeItExpands() {
    for (String member :
        List.of(
            "'columns': '%s'".formatted("a,".repeat(200_000)),
            "'parameter': {'%s': [%s1]}".formatted("k".repeat(20_000), "1,".repeat(100)))) {
      assertThatThrownBy(() -> parseEntry(member)).hasMessageContaining("options expand to more");
    }
  }

  @Test
  void acceptsTheLargestOptionsOfAJob() {
    assertThat(
            parseEntry("'columns': '%sa'".formatted("a,".repeat(32_767))).inputOptions().columns())
        .hasSize(32_768);
  }
}
