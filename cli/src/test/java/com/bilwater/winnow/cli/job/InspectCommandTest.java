package com.bilwater.winnow.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.cli.console.ExitStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class InspectCommandTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          u,v,weight 1,2,3 1,2, | msf --max-invalid-fraction 0.5 | msf --max-invalid-fraction 0.4
          x,y 1,2 3, | kmeans --max-invalid-fraction 0.5 | kmeans --max-invalid-fraction 0.4
          source,target 1,2 | msf --min-records 1 | msf --min-records 2
          source,target 1,2 | msf | msf --max-weight 5
          source,target oslo,bonn | matching | matching --max-weight 5
          source,target,avg_rtt 1,2,5 2,3,-1 | msf --min-weight 0 | msf --max-weight 9
          source,target,LatencyMs a,b,-0.5 | matching --min-weight=-0.5 | matching
          source,target,cost,ping 1,2,-1,-1 | msf --columns 1,2,3 | msf --columns 1,2,4
          x,y 1,2 3,4 | kmeans --k 2 | kmeans --k 3
          n,x a,2 | kmeans --id-column n --list-assignments | kmeans --id-column n --k 1
          x,y 1,0 3,0 | kmeans --k 1 --weight-column x | kmeans --k 1 --weight-column y
          """)
  void refusesWhatAdmissionRefuses(
      String lines, String acceptedArguments, String refusedArguments, @TempDir Path directory)
      throws IOException {
    Path input = Files.writeString(directory.resolve("input.csv"), lines.replace(' ', '\n') + "\n");

    assertThat(inspectInput(input, acceptedArguments)).isEqualTo(ExitStatus.SUCCESS);
    assertThat(inspectInput(input, refusedArguments)).isEqualTo(ExitStatus.REFUSED);
  }

  @Test
  void refusesAfterASampleOnlyWhatFurtherRecordsCannotChange(@TempDir Path directory)
      throws IOException {
    Path input =
        Files.writeString(directory.resolve("input.csv"), "1,2\n".repeat(1_200_000) + "3,\n");

    assertThat(inspectInput(input, "msf --all")).isEqualTo(ExitStatus.REFUSED);
    assertThat(inspectInput(input, "msf --min-records 1200000")).isEqualTo(ExitStatus.SUCCESS);
    assertThat(inspectInput(input, "kmeans --k 1200000")).isEqualTo(ExitStatus.SUCCESS);
    assertThat(inspectInput(input, "msf --max-weight 5")).isEqualTo(ExitStatus.REFUSED);
    assertThat(inspectInput(input, "kmeans --k 0")).isEqualTo(ExitStatus.REFUSED);
  }

  @Test
  void refusesAPartThatDiffersFromItsSealedChecksum(@TempDir Path directory) throws IOException {
    Path part = Files.writeString(directory.resolve("part.csv"), "1,2\n");
    assertThat(
            new CommandLine(new SealCommand()).execute(directory.toString(), "--input-version=9"))
        .isEqualTo(ExitStatus.SUCCESS);
    assertThat(inspectInput(directory, "msf --all --input-version 9"))
        .isEqualTo(ExitStatus.SUCCESS);

    Files.writeString(part, "1,3\n");
    assertThat(inspectInput(directory, "msf --all --input-version 9"))
        .isEqualTo(ExitStatus.REFUSED);
  }

  private static int inspectInput(Path input, String arguments) {
    return new CommandLine(new InspectCommand())
        .execute(
            Stream.concat(Stream.of(arguments.split(" ")), Stream.of("--input=" + input))
                .toArray(String[]::new));
  }
}
