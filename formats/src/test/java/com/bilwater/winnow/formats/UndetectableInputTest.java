package com.bilwater.winnow.formats;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.job.LocalInputFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Wrong inputs that should be refused, but that equal a valid input. */
class UndetectableInputTest {
  @Test
  @ExpectedToFail(
      value = "It equals a complete export of one part",
      withExceptions = AssertionError.class)
  void refusesAnExportWhoseSecondPartIsStagedElsewhere(@TempDir Path directory) throws IOException {
    Path export = Files.createDirectory(directory.resolve("export"));
    Files.writeString(export.resolve("part-0.csv"), "1,2\n");
    Files.writeString(
        Files.createDirectory(directory.resolve("staging")).resolve("part-1.csv"), "2,3\n");

    MemoryInput.assertRefused(
        () -> LocalInputFiles.listFiles(export.toString()), ErrorCode.INPUT_INCOMPLETE, "export");
  }

  @Test
  @ExpectedToFail(
      value = "It equals a CSV file without a last terminator",
      withExceptions = AssertionError.class)
  void refusesTextThatIsTruncatedWithinItsLastValue() {
    String text = "source,target,weight\n1,2,10\n2,3,25\n";

    MemoryInput.createEdges(text.substring(0, text.length() - 2))
        .assertRefused(ErrorCode.INPUT_INCOMPLETE, "part-0");
  }

  @Test
  @ExpectedToFail(value = "They equal an integer coordinate", withExceptions = AssertionError.class)
  void refusesUnorderedIdsWithAnUnknownName() {
    String records =
        new SplittableRandom(1)
            .ints(50, 10_000, 100_000)
            .mapToObj(id -> id + ",1.5\n")
            .collect(Collectors.joining());

    MemoryInput.createPoints("patient,dose\n" + records)
        .assertRefused(ErrorCode.INPUT_AMBIGUOUS, "--columns dose");
  }
}
