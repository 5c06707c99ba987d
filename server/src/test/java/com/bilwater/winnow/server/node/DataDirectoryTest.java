package com.bilwater.winnow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  @TempDir private Path directory;

  @Test
  void admitsOnlyItsOwnNodeAndOnlyOnce() throws IOException {
    DataDirectory.open(directory, "c1", "worker-1").close();
    assertThatThrownBy(() -> DataDirectory.open(directory, "c2", "worker-1"))
        .hasMessageContainingAll("cluster c1", "cluster c2");
    assertThatThrownBy(() -> DataDirectory.open(directory, "c1", "worker-2"))
        .isInstanceOf(ConfigurationRejectedException.class)
        .hasMessageContainingAll("node worker-1", "node worker-2");
    try (var _ = DataDirectory.open(directory, "c1", "worker-1")) {
      assertThatThrownBy(() -> DataDirectory.open(directory, "c1", "worker-1"))
          .hasMessageContaining("is in use");
    }
  }

  @Test
  void keepsAnIdentityWhoseLookupFails() throws IOException {
    Path identity = directory.resolve("identity");
    Files.createSymbolicLink(identity, identity);

    assertThatThrownBy(() -> DataDirectory.open(directory, "c1", "w").close())
        .isInstanceOf(IOException.class);

    assertThat(identity).isSymbolicLink();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void convertsAnEarlierFormatVersionSoThatEarlierReleasesRefuseIt(int version) throws IOException {
    Path identity =
        Files.writeString(
            directory.resolve("identity"), "format version " + version + "\ncluster c1\nnode w\n");
    Files.setLastModifiedTime(identity, FileTime.fromMillis(5_000));
    assertThatThrownBy(() -> DataDirectory.open(directory, "c2", "w"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_PARAMETER);
    DataDirectory.open(directory, "c1", "w").close();
    assertThat(identity).hasContent("format version 4\ncluster c1\nnode w\ndirectory 5000\n");
    DataDirectory.open(directory, "c1", "w").close();
    assertThat(DataDirectory.readDirectoryId(directory)).isEqualTo(5_000);
  }

  @Test
  void keepsTheDirectoryIdOfFormatVersion3() throws IOException {
    Path identity =
        Files.writeString(
            directory.resolve("identity"), "format version 3\ncluster c1\nnode w\ndirectory 77\n");

    DataDirectory.open(directory, "c1", "w").close();

    assertThat(identity).hasContent("format version 4\ncluster c1\nnode w\ndirectory 77\n");
  }

  @Test
  void deniesOtherUsersAccess() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));

    DataDirectory.open(directory, "c1", "w").close();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
        .isEqualTo("rwx------");
  }

  @Test
  void rejectsOtherFormatVersion() throws IOException {
    Files.writeString(directory.resolve("identity"), "format version 5\ncluster c1\nnode w\n");
    assertThatThrownBy(() -> DataDirectory.open(directory, "c1", "w"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INCOMPATIBLE_VERSION);
  }
}
