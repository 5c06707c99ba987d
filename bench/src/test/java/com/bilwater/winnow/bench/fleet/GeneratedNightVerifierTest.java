package com.bilwater.winnow.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.NightSpec;
import com.bilwater.winnow.generator.PartSelection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedNightVerifierTest {
  @Test
  void acceptsPathAsItsOwnForestOnlyWithItsLastEdge(@TempDir Path directory) throws IOException {
    // 300,000 edges, so the last is in a second split.
    NightJob job =
        new NightSpec(3, 1.5, NightSpec.Preset.STANDARD, NightSpec.IdMix.MIXED)
            .createJobs().stream()
                .filter(candidate -> candidate.name().equals("msf-repeaters"))
                .findFirst()
                .orElseThrow();
    Path resultFile = directory.resolve(job.name() + ".csv");
    new DatasetWriter(PartSelection.ALL).writeDataset(job.dataset(), resultFile, 0);
    assertThat(GeneratedNightVerifier.verifyJob(job, directory)).isTrue();

    List<String> lines = Files.readAllLines(resultFile);
    Files.write(resultFile, lines.subList(0, lines.size() - 1));
    assertThat(GeneratedNightVerifier.verifyJob(job, directory)).isFalse();
  }
}
