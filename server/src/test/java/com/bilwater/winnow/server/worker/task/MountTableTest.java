package com.bilwater.winnow.server.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTableTest {
  @Test
  void readsANameWithACarriageReturn(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("mounts"), "none /a\r tmpfs rw 0 0\n/dev/b /b\\040c ext4 rw 0 0\n");

    assertThat(MountTable.readMounts(file))
        .containsExactly(
            new MountTable.Entry("none", "/a\r", "tmpfs"),
            new MountTable.Entry("/dev/b", "/b c", "ext4"));
  }

  @Test
  void tellsAFailedReadFromASystemWithoutTheTable(@TempDir Path directory) {
    assertThat(MountTable.readMounts(directory.resolve("absent"))).isEmpty();
    assertThatThrownBy(() -> MountTable.readMounts(directory))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INPUT_UNREADABLE);
  }
}
