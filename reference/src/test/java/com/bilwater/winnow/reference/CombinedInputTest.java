package com.bilwater.winnow.reference;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CombinedInputTest {
  private static final String PROBES =
      "source,target,weight\na,b,1\na,b,2\na,b,9\na,b,-1\nb,a,30\nb,a,40\nb,c,5\nc,a,12\nc,a,13\n";

  private final InputStore store = InputStores.createUnrestricted(Map.of());

  @TempDir Path directory;

  private void verifyResult(String type, Map<String, String> parameters, String rows)
      throws IOException {
    Path input = Files.writeString(directory.resolve("probes.csv"), PROBES);
    Path result =
        Files.writeString(
            directory.resolve("result.csv"),
            "source,target,weight\n" + rows.replace(' ', '\n') + "\n");
    ResultVerifier.verifyResult(
        store,
        JobSpec.builder(type, input.toString()).parameters(parameters).build(),
        result.toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "msf|mean|min|a,b,4 b,c,5",
        "msf|median|min|a,b,2 b,c,5",
        "msf|median|mean|b,c,5 a,c,12.5",
        "msf|min|max|b,c,5 a,c,12",
        "matching|max|min|b,c,5"
      })
  void acceptsOnlyTheResultOfTheJobsStatistics(
      String type, String pairStatistic, String directionStatistic, String rows)
      throws IOException {
    Map<String, String> parameters =
        Map.of(
            "min_weight",
            "0",
            "pair_weight",
            pairStatistic,
            "direction_weight",
            directionStatistic);
    String minimumRows = type.equals("msf") ? "a,b,1 b,c,5" : "a,b,1";

    verifyResult(type, parameters, rows);
    verifyResult(type, Map.of("min_weight", "0"), minimumRows);

    assertThatThrownBy(() -> verifyResult(type, parameters, minimumRows))
        .isInstanceOf(InvalidResultException.class);
  }

  @ParameterizedTest
  @CsvSource({"0x1p-1020, 0x3p-1020, 0x2p-1020", "0x1p1023, 0x1.8p1023, 0x1.4p1023"})
  void averagesWeightsOfAnyMagnitude(double lower, double higher, double mean) throws IOException {
    String header = "source,target,weight\n";
    Path input =
        Files.writeString(
            directory.resolve("probes.csv"), header + "1,2,%s\n1,2,%s\n".formatted(lower, higher));
    Path result = Files.writeString(directory.resolve("result.csv"), header + "1,2," + mean + "\n");
    ResultVerifier.verifyResult(
        store,
        JobSpec.builder("msf", input.toString()).parameter("pair_weight", "mean").build(),
        result.toString());
  }
}
