package com.bilwater.winnow.server.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogPositionFileTest {
  @TempDir Path directory;

  @Test
  void readsNoOtherPositionFromAFileWithAFlippedBit() throws IOException {
    try (var position = new CatalogPositionFile(directory)) {
      position.writeCatalogId(0x12ab);
    }
    Path file = directory.resolve("catalog-id");
    byte[] content = Files.readAllBytes(file);

    for (int bitIndex = 0; bitIndex < Byte.SIZE * content.length; bitIndex++) {
      byte[] corruptContent = content.clone();
      corruptContent[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(file, corruptContent);
      assertThatThrownBy(() -> new CatalogPositionFile(directory).close())
          .hasMessageContaining("is corrupt; copy it from another worker");
    }

    Files.write(file, content);
    try (var position = new CatalogPositionFile(directory)) {
      assertThat(position.getCatalogId()).isEqualTo(0x12ab);
    }
  }

  @Test
  void overwritesTheVersionIfNoTemporaryFileCanBeWritten() throws Exception {
    try (var position = new CatalogPositionFile(directory)) {
      position.writeCatalogId(0x12ab);
      Files.createDirectory(directory.resolve("catalog-id.tmp"));

      position.storeVersion(10, () -> position.advanceVersion(10, 0, false));
      assertThatThrownBy(() -> position.writeCatalogId(0x34cd)).isInstanceOf(IOException.class);
    }

    try (var position = new CatalogPositionFile(directory)) {
      assertThat(position.getCatalogId()).isEqualTo(0x12ab);
      assertThat(position.getVersion()).isEqualTo(10);
    }
  }

  @ParameterizedTest
  @CsvSource({"7, true, 0", "7, false, 7", "8, true, 8"})
  void bindsAnUpgradedWorkerWithBlocksOnlyAfterAChange(
      long secondVersion, boolean hasBlocks, long expectedVersion) throws IOException {
    try (var position = new CatalogPositionFile(directory)) {
      position.advanceVersion(7, 5, hasBlocks);
      position.advanceVersion(secondVersion, 5, hasBlocks);

      assertThat(position.getVersion()).isEqualTo(expectedVersion);
      assertThat(position.getUpgradeId()).isEqualTo(expectedVersion == 0 ? 0 : 5);
    }
  }

  @Test
  @Timeout(60)
  void storesAVersionThatIsNotRequiredOnlyAfterTheDelay() throws Exception {
    Duration delay = Duration.ofMillis(300);
    try (var position = new CatalogPositionFile(directory, delay)) {
      long startNanos = System.nanoTime();
      position.advanceVersion(7, 5, false);
      position.requireVersion(0);
      while (Files.notExists(directory.resolve("catalog-id"))) {
        Thread.sleep(10);
      }

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(delay);
    }
  }

  @Test
  @Timeout(60)
  void storesTheUpgradeIdWithTheVersion() throws Exception {
    try (var position = new CatalogPositionFile(directory, Duration.ofHours(1))) {
      position.advanceVersion(7, 5, false);
      position.requireVersion(7);
      while (Files.notExists(directory.resolve("catalog-id"))) {
        Thread.sleep(10);
      }
    }

    try (var position = new CatalogPositionFile(directory)) {
      assertThat(position.getVersion()).isEqualTo(7);
      assertThat(position.getUpgradeId()).isEqualTo(5);
    }
  }
}
