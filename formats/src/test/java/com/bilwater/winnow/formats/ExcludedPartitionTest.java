package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.listing.InputPattern;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Lists a directory in which the job's conditions exclude {@code day=2}. */
class ExcludedPartitionTest {
  @TempDir Path directory;

  @BeforeEach
  void createPartitions() throws IOException {
    for (String partition : List.of("day=1", "day=2")) {
      Files.writeString(
          Files.createDirectory(directory.resolve(partition)).resolve("0.csv"), "1,2");
    }
  }

  private List<InputFile> listFiles(Consumer<Path> entryListener) {
    return ScopedValue.where(InputPattern.EXCLUSION_TEST, path -> path.contains("day=2/"))
        .call(() -> LocalInputFiles.listFiles(directory.toString(), Long.MAX_VALUE, entryListener));
  }

  /** Adds a file to {@code partition} in each scan. */
  private List<InputFile> listFilesWithWriter(String partition) {
    return listFiles(
        entry -> {
          try {
            if (entry.endsWith(partition)) {
              Files.createTempFile(entry, "part", ".csv");
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  @Test
  void acceptsNewFilesInAnExcludedPartition() {
    assertThat(listFilesWithWriter("day=2"))
        .extracting(InputFile::location)
        .contains(directory + "/day=1/0.csv", directory + "/day=2/0.csv");
  }

  @Test
  void refusesNewFilesInASelectedPartition() {
    assertThatThrownBy(() -> listFilesWithWriter("day=1"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_CHANGED);
  }

  @Test
  void refusesARunningExportOfAllPartitions() throws IOException {
    Files.createDirectory(directory.resolve("_temporary"));

    assertThatThrownBy(() -> listFiles(_ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_INCOMPLETE);
  }
}
