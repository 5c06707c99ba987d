package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.cli.node.Directories;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Reads and damages the data directory of a node. */
record NodeDisk(Path directory) {
  List<BlockDirectory.BlockFile> listBlocks() throws IOException {
    try {
      return BlockDirectory.listBlockFiles(getBlockDirectory());
    } catch (NoSuchFileException erased) {
      return List.of();
    }
  }

  /** Lists the block files, including incomplete and damaged ones. */
  List<Path> listBlockPaths() throws IOException {
    try (Stream<Path> paths = Files.list(getBlockDirectory())) {
      // Each disk probe creates and deletes an empty file here.
      return paths.filter(path -> !path.endsWith("disk-probe")).sorted().toList();
    } catch (NoSuchFileException erased) {
      return List.of();
    }
  }

  /** Inverts one random byte in every block file. */
  void corruptBlocks(Random random) throws IOException {
    damageBlocks(
        file -> {
          long position = random.nextLong(Math.max(1, file.size()));
          ByteBuffer buffer = ByteBuffer.allocate(1);
          if (file.read(buffer, position) == 1) {
            file.write(buffer.put(0, (byte) ~buffer.get(0)).flip(), position);
          }
        });
  }

  void truncateBlocks(Random random) throws IOException {
    damageBlocks(file -> file.truncate(random.nextLong(Math.max(1, file.size()))));
  }

  void eraseData() throws IOException {
    Directories.deleteTree(directory);
  }

  /** Copies the directory of a paused node. */
  void saveSnapshot() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, getSnapshotDirectory().resolve(directory.relativize(path)));
      }
    }
  }

  void restoreSnapshot() throws IOException {
    eraseData();
    Files.move(getSnapshotDirectory(), directory);
  }

  private interface Damage {
    void damageFile(FileChannel file) throws IOException;
  }

  private void damageBlocks(Damage damage) throws IOException {
    for (Path path : listBlockPaths()) {
      try (FileChannel file =
          FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        damage.damageFile(file);
      } catch (IOException e) {
        // The worker may have deleted the file since the listing.
        if (Files.exists(path)) {
          throw e;
        }
      }
    }
  }

  private Path getBlockDirectory() {
    return directory.resolve("blocks");
  }

  private Path getSnapshotDirectory() {
    return directory.resolveSibling(directory.getFileName() + ".snapshot");
  }
}
