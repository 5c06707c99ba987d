package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.BlockInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A file system that is mounted at the block directory itself, under a running worker. */
class BlockMountTest extends StorageFixture {
  @Test
  void confirmsNoReplicaOnADirectoryThatHidesItsOwn() throws IOException {
    TestNode source = startNode();
    BlockInfo block = writeBlocks(source, 100).getFirst();
    TestNode target = startNode();
    Path hiddenDirectory = Files.move(target.directory, directory.resolve("hidden"));
    Files.createDirectory(target.directory);

    assertFailure(
        target.sendRequest(createStoreRequest(block, source)), ErrorCode.INSUFFICIENT_DISK);
    assertThat(target.directory).isEmptyDirectory();

    Files.delete(target.directory);
    Files.move(hiddenDirectory, target.directory);
    assertThat(storeBlock(target, block, source).stored()).isTrue();
  }
}
