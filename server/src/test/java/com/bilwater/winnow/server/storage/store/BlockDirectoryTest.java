package com.bilwater.winnow.server.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockDirectoryTest {
  @TempDir private Path root;

  @Test
  void deletesNoFileOfAnotherDataDirectoryAtItsPath() throws IOException {
    var directory = new BlockDirectory(createBlockDirectory(), Long.MAX_VALUE);
    Files.move(root.resolve("data"), root.resolve("hidden"));
    createBlockDirectory();
    Path file = Files.createFile(directory.getFilePath(new BlockKey(1, 1), 1));

    directory.deleteFile(new StoredBlock(1, new BlockInfo(1, 0, 0, false), 1, true, false));
    directory.retryDeletions(() -> {});

    assertThat(file).exists();
  }

  private Path createBlockDirectory() throws IOException {
    Path path = Files.createDirectories(root.resolve("data/blocks"));
    Files.createFile(path.resolveSibling("identity"));
    return path;
  }
}
