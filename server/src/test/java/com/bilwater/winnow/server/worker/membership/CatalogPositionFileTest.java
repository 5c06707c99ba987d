package com.bilwater.winnow.server.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogPositionFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"7, false, 0", "7, true, 7", "8, false, 8"})
  void bindsAnUpgradedWorkerOnlyAfterAConfirmationOrAChange(
      long secondVersion, boolean confirmed, long expectedVersion) throws IOException {
    try (var position = new CatalogPositionFile(directory)) {
      position.advanceVersion(7, () -> false);
      position.advanceVersion(secondVersion, () -> confirmed);

      assertThat(position.getVersion()).isEqualTo(expectedVersion);
    }
  }
}
