package com.bilwater.winnow.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.NightSpec;
import com.bilwater.winnow.reference.Edge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedNightVerifierTest {
  @TempDir Path directory;

  private int runVerifier(String options) {
    String arguments = "DIR standard 1.5 3 msf-repeaters" + options;
    return GeneratedNightVerifier.runCommand(
        arguments.replace("DIR", directory.toString()).split(" "));
  }

  private int runPart(int partIndex) {
    return runVerifier(" --part-count 3 --evidence DIR --part-index " + partIndex);
  }

  @Test
  void acceptsPathAsItsOwnForestOnlyWithEveryEdgeAndEveryPart() throws IOException {
    // 300,000 edges, so the last is in a second split.
    Dataset path =
        new NightSpec(3, 1.5, NightSpec.Preset.STANDARD, NightSpec.IdMix.MIXED)
            .createJobs().stream()
                .filter(candidate -> candidate.name().equals("msf-repeaters"))
                .findFirst()
                .orElseThrow()
                .dataset();
    long[] values = new long[3];
    List<Edge> edges = new ArrayList<>();
    for (long row = 0; row < path.getRecordCount(); row++) {
      path.generateRecord(row, values);
      edges.add(new Edge(values[0], values[1], (double) values[2] / 1000));
    }
    Edge lastEdge = edges.getLast();
    edges.sort(null);
    writeResult(edges);
    assertThat(runVerifier("")).isZero();
    assertThat(List.of(runPart(0), runPart(2))).containsOnly(0);
    assertThat(runVerifier(" --part-count 3 --evidence DIR")).as("a part is missing").isOne();
    assertThat(runPart(1)).isZero();
    assertThat(runVerifier(" --part-count 3 --evidence DIR")).isZero();

    edges.remove(lastEdge);
    writeResult(edges);
    assertThat(runVerifier(" --part-count 3 --evidence DIR")).as("the result has changed").isOne();
    assertThat(List.of(runPart(0), runPart(2), runVerifier(""))).containsExactly(0, 1, 1);
  }

  private void writeResult(List<Edge> edges) throws IOException {
    Files.writeString(
        directory.resolve("msf-repeaters.csv"),
        edges.stream()
            .map(edge -> edge.lowerId() + "," + edge.higherId() + "," + edge.weight() + "\n")
            .collect(Collectors.joining("", "source,target,weight\n", "")));
  }
}
