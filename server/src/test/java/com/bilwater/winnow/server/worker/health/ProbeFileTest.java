package com.bilwater.winnow.server.worker.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProbeFileTest {
  private static final int FILE_BYTES = 1 << 20;
  private static final long MEMORY_BYTES = 304 << 20;

  @TempDir Path directory;

  private record FixedFileSystem(long blockBytes, long usableBytes)
      implements ProbeFile.FileSystemInfo {
    @Override
    public long getBlockBytes() {
      return blockBytes;
    }

    @Override
    public long getUsableBytes() {
      return usableBytes;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4 << 10, 16 << 10, 128 << 10})
  void writesWholeBlocksOfTheFileSystem(int blockBytes) throws IOException {
    Path file = directory.resolve(ProbeFile.FILE_NAME);
    var fileSystem = new FixedFileSystem(blockBytes, Long.MAX_VALUE);
    assertThat(
            new ProbeFile(directory, MEMORY_BYTES, fileSystem)
                .probeDisk(FILE_BYTES, true, true, () -> {}))
        .isNull();
    assertThat(Files.size(file) % blockBytes).isZero();

    byte[] content = new byte[2 * FILE_BYTES];
    Arrays.fill(content, (byte) 1);
    Files.write(file, content);
    assertThat(
            new ProbeFile(directory, MEMORY_BYTES, fileSystem)
                .probeDisk(FILE_BYTES, false, true, () -> {}))
        .isNull();
    assertThat(Arrays.mismatch(Files.readAllBytes(file), new byte[content.length]))
        .as("the bytes that a probe overwrites")
        .isEqualTo(blockBytes);
  }

  @Test
  void probesAFileSystemWhoseBlocksExceedTheBuffer() {
    var fileSystem = new FixedFileSystem(4 << 20, Long.MAX_VALUE);
    assertThat(
            new ProbeFile(directory, MEMORY_BYTES, fileSystem)
                .probeDisk(FILE_BYTES, true, true, () -> {}))
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"20, 1", "100, 16"})
  void enlargesTheFileOnlyOnADiskWithFreeSpace(long usableMebibytes, long expectedMebibytes)
      throws IOException {
    var file =
        new ProbeFile(directory, MEMORY_BYTES, new FixedFileSystem(4096, usableMebibytes << 20));

    assertThat(file.probeDisk(16 << 20, true, true, () -> {})).isNull();

    assertThat(Files.size(directory.resolve(ProbeFile.FILE_NAME)) >> 20)
        .isEqualTo(expectedMebibytes);
  }

  @Test
  void reportsAFullDiskThatFailsToRead() throws IOException {
    Path file = directory.resolve(ProbeFile.FILE_NAME);
    Files.createSymbolicLink(file, file);
    assertThat(probeDisk(0)).contains(file.toString());
  }

  @Test
  void ignoresAFailedCreationOnlyOnAFullDisk() throws IOException {
    Files.createSymbolicLink(
        directory.resolve(ProbeFile.FILE_NAME), directory.resolve("absent/file"));
    assertThat(probeDisk(Long.MAX_VALUE)).isNotNull();
    assertThat(probeDisk(0)).isNull();
  }

  @Test
  void reportsAnEmptyMountPointUntilTheBlocksReturn() throws IOException {
    Path blockDirectory = Files.createDirectory(directory.resolve("blocks"));
    var file = new ProbeFile(directory, MEMORY_BYTES);

    Files.delete(blockDirectory);
    assertThat(file.probeDisk(FILE_BYTES, false, true, () -> {}))
        .isEqualTo(blockDirectory + " does not exist");
    assertThat(directory).isEmptyDirectory();

    Files.createDirectory(blockDirectory);
    assertThat(file.probeDisk(FILE_BYTES, false, true, () -> {})).isNull();
  }

  @Test
  void reportsABlockDirectoryThatAcceptsNoFile() throws IOException {
    Path blockDirectory = Files.createDirectory(directory.resolve("blocks"));
    var file = new ProbeFile(directory, MEMORY_BYTES, new FixedFileSystem(4096, Long.MAX_VALUE));
    assertThat(file.probeDisk(FILE_BYTES, false, true, () -> {})).isNull();
    assertThat(blockDirectory).isEmptyDirectory();

    Files.delete(blockDirectory);
    Files.createFile(blockDirectory);

    assertThat(file.probeDisk(FILE_BYTES, false, true, () -> {}))
        .contains(blockDirectory.toString());
  }

  @Test
  void reportsTheErrorOfTheFileWhileTheMountTableIsUnreadable() throws IOException {
    var fileSystem =
        new ProbeFile.FileSystemInfo() {
          private int lookupCount;

          @Override
          public long getBlockBytes() throws IOException {
            if (lookupCount++ > 0) {
              throw new IOException("Mount point not found");
            }
            return 4096;
          }

          @Override
          public long getUsableBytes() throws IOException {
            throw new IOException("Mount point not found");
          }
        };
    Path path = directory.resolve(ProbeFile.FILE_NAME);
    Files.createSymbolicLink(path, path);
    var file = new ProbeFile(directory, MEMORY_BYTES, fileSystem);
    for (int probeCount = 0; probeCount < 2; probeCount++) {
      assertThat(file.probeDisk(FILE_BYTES, false, true, () -> {})).contains(path.toString());
    }

    Files.delete(path);
    assertThat(file.probeDisk(FILE_BYTES, false, true, () -> {})).isNull();
  }

  private String probeDisk(long usableBytes) {
    return new ProbeFile(directory, MEMORY_BYTES, new FixedFileSystem(4096, usableBytes))
        .probeDisk(FILE_BYTES, false, true, () -> {});
  }
}
