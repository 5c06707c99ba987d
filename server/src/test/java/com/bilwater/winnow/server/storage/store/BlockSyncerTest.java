package com.bilwater.winnow.server.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.server.storage.StorageFixture;
import com.bilwater.winnow.server.storage.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;

class BlockSyncerTest extends StorageFixture {
  @Test
  void startsADirectorySyncAfterTheLastOfManySmallAndLargeFiles() throws IOException {
    TestNode node = startNode();
    List<BlockInfo> blocks = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      blocks.addAll(writeBlocks(node, index % 4 == 0 ? 100_000 : 10));
    }
    Map<Path, Instant> fileEndTimes = new ConcurrentHashMap<>();
    List<Instant> directoryStartTimes = Collections.synchronizedList(new ArrayList<>());
    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(
          "jdk.FileForce",
          event -> {
            Path path = Path.of(event.getString("path"));
            if (path.equals(node.directory)) {
              directoryStartTimes.add(event.getStartTime());
            } else if (path.startsWith(node.directory)) {
              fileEndTimes.put(path, event.getEndTime());
            }
          });
      recording.startAsync();
      assertThat(
              blocks.stream()
                  .map(block -> node.sendAsync(createStoreRequest(block, node)))
                  .toList())
          .extracting(CompletableFuture::join)
          .containsOnly(new StoreOutcome(true, List.of()));
      recording.stop();
    }

    assertThat(fileEndTimes).containsOnlyKeys(node.listFiles());
    assertThat(Collections.max(directoryStartTimes))
        .isAfterOrEqualTo(Collections.max(fileEndTimes.values()));
  }
}
