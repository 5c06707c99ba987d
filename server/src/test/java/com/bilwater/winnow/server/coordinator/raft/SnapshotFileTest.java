package com.bilwater.winnow.server.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFileTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void savesTheDigestOfRatisWithoutMappingTheFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("snapshot.1_1");

    SnapshotFile.writeFile(file, output -> output.write(new byte[1 << 20]));
    SnapshotFile.recoverFile(file);

    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .noneMatch(line -> line.contains(file.toString()));
    assertThat(MD5FileUtil.readStoredMd5ForFile(file.toFile()))
        .isEqualTo(MD5FileUtil.computeMd5ForFile(file.toFile()));
  }
}
