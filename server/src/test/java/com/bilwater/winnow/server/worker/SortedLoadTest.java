package com.bilwater.winnow.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads the smallest input that two real workers sort. */
class SortedLoadTest {
  private static final int ROW_COUNT = 1_000_000;

  @TempDir private Path directory;
  @TempDir private Path credentialsDirectory;
  private volatile List<Run> inputRuns = List.of();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void storesSortedRunsOnlyForAnAlgorithmThatAcceptsThem(boolean accepted) throws Exception {
    Path input = directory.resolve("edges.csv");
    SplittableRandom random = new SplittableRandom(1);
    try (Writer writer = Files.newBufferedWriter(input)) {
      writer.write("source,target,weight\n");
      for (int row = 0; row < ROW_COUNT; row++) {
        writer.write(random.nextLong() + "," + random.nextLong() + "," + row % 9973 + ".5\n");
      }
    }
    ClusterCredentials.generateWithCertificates(credentialsDirectory, List.of());
    AlgorithmRegistry algorithms = new AlgorithmRegistry(List.of(createAlgorithm(accepted)));

    try (EmbeddedCluster cluster =
        EmbeddedCluster.start(directory, credentialsDirectory, false, algorithms)) {
      cluster
          .submitJob(JobSpec.builder("copy", input.toString()).build(), null)
          .get(2, TimeUnit.MINUTES);
    }

    assertThat(Runs.countRecords(inputRuns)).isEqualTo(ROW_COUNT);
    assertThat(inputRuns)
        .allMatch(run -> run.isSortedByWeight() == accepted)
        .allMatch(run -> (run.recordCount() <= 1 << 17) == accepted);
  }

  private Algorithm createAlgorithm(boolean acceptsSortedInput) {
    return new DelegatingAlgorithm(new CopyAlgorithm()) {
      @Override
      public boolean acceptsSortedInput() {
        return acceptsSortedInput;
      }

      /** The delegate reads only unweighted edges. */
      @Override
      public byte[] runTask(byte[] arguments, TaskContext context) {
        return new byte[0];
      }

      @Override
      public JobProgram createProgram(
          JobSpec spec,
          InputStatistics statistics,
          ClusterLimits limits,
          List<Run> input,
          List<Run> sideInput) {
        inputRuns = input;
        return super.createProgram(spec, statistics, limits, input, sideInput);
      }
    };
  }
}
