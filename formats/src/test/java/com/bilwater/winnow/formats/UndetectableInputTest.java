package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerRequirement;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.JobSpecBuilder;
import com.bilwater.winnow.core.job.StrictInput;
import com.bilwater.winnow.stores.listing.ExportLister;
import com.bilwater.winnow.stores.local.LocalInputStore;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Wrong inputs that equal a valid one, so that only the declarations of a strict job refuse them.
 */
class UndetectableInputTest {
  @TempDir Path directory;

  @Test
  void refusesAnExportWhoseSecondPartIsStagedElsewhere() throws IOException {
    Files.writeString(directory.resolve("part-0.csv"), "1,2\n");
    JobSpecBuilder job = createJob(List.of("1", "2"), false);

    assertRefused(
        job.inputVersion(null), InputShape.EDGES, ErrorCode.INVALID_PARAMETER, "--input-version");
    assertRefused(job.inputVersion("9"), InputShape.EDGES, ErrorCode.INPUT_NOT_READY, "_SUCCESS");
    Path secondPart = Files.writeString(directory.resolve("part-1.csv"), "2,3\n");
    SealTest.sealDirectory(directory, "9");
    Files.delete(secondPart);
    assertRefused(job, InputShape.EDGES, ErrorCode.INPUT_NOT_READY, "part-1.csv");
  }

  @Test
  void refusesTextThatIsTruncatedWithinItsLastValue() throws IOException {
    String text = "source,target,weight\n1,2,10\n2,3,25\n";
    writeSealedPart(text);
    JobSpecBuilder job = createJob(List.of("source", "target"), true);
    checkJob(job.build(), InputShape.EDGES);

    Files.writeString(directory.resolve("part-0.csv"), text.substring(0, text.length() - 2));
    assertRefused(job, InputShape.EDGES, ErrorCode.INPUT_NOT_READY, "part-0");
  }

  @Test
  void refusesUnorderedIdsWithAnUnknownName() throws IOException {
    writeSealedPart(
        "patient,dose\n"
            + new SplittableRandom(1)
                .ints(50, 10_000, 100_000)
                .mapToObj(id -> id + ",1.5\n")
                .collect(Collectors.joining()));

    assertRefused(
        createJob(null, true), InputShape.POINTS, ErrorCode.INVALID_PARAMETER, "--columns");
    checkJob(createJob(List.of("dose"), true).build(), InputShape.POINTS);
  }

  @Test
  void refusesAHeaderWhoseNamesAreIdsInTheRowsBelow() throws IOException {
    writeSealedPart("node1,node2\nnode2,node3\n");

    assertThatThrownBy(() -> checkJob(createJob(List.of("1", "2"), null).build(), InputShape.EDGES))
        .hasMessageContaining("--header");
    checkJob(createJob(List.of("1", "2"), true).build(), InputShape.EDGES);
  }

  private void writeSealedPart(String text) throws IOException {
    Files.writeString(directory.resolve("part-0.csv"), text);
    SealTest.sealDirectory(directory, "9");
  }

  private JobSpecBuilder createJob(@Nullable List<String> columns, @Nullable Boolean header) {
    return JobSpec.builder("test", directory.toString())
        .strictInput(true)
        .inputVersion("9")
        .inputOptions(InputOptions.builder().columns(columns).header(header).build());
  }

  /** Applies the checks of the submission, the listing and the inspection in their order. */
  private static void checkJob(JobSpec spec, InputShape shape) {
    InputStore store = LocalInputStore.createUnrestricted();
    StrictInput.requireDeclarations(spec, false);
    List<InputFile> files =
        ExportLister.listExport(
                store, spec.input(), Long.MAX_VALUE, MarkerRequirement.fromSpec(spec))
            .files();
    InputLayout layout = new InputReader(store).inspectInput(files, shape, spec.inputOptions());
    StrictInput.requireDeclarations(spec, layout.isHeaderOptional());
  }

  private static void assertRefused(
      JobSpecBuilder job, InputShape shape, ErrorCode expectedCode, String expectedText) {
    MemoryInput.assertRefused(() -> checkJob(job.build(), shape), expectedCode, expectedText);
  }
}
