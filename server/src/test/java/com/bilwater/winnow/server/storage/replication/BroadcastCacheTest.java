package com.bilwater.winnow.server.storage.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.server.storage.StorageFixture;
import com.bilwater.winnow.server.storage.TestNode;
import com.bilwater.winnow.server.storage.read.ReadSession;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BroadcastCacheTest extends StorageFixture {
  private TestNode holder;
  private TestNode root;
  private TestNode parent;
  private TestNode leaf;
  private LocatedRun run;

  @BeforeEach
  void writeBroadcast() throws IOException {
    holder = startNode();
    root = startNode();
    parent = startNode();
    leaf = startNode();
    maxBlockRecords = 10_000;
    run = locateStream(writeBlocks(holder, 60_000), holder);
  }

  @Test
  void fillsTheCacheOfEveryAncestor() throws IOException {
    readBroadcast(leaf, parent, root);
    holder.close();

    for (TestNode node : List.of(root, parent, leaf)) {
      assertThat(node.listFiles()).hasSize(6);
      readBroadcast(node);
    }
  }

  @Test
  void skipsPausedAndStoppedRelays() throws IOException {
    parent.pauseRequests();
    root.close();

    readBroadcast(leaf, parent, root);
    assertThat(leaf.listFiles()).hasSize(6);
  }

  @Test
  void readsReplicasWhenTheCacheDiskIsFull() throws IOException {
    parent.restartStorage(0);
    leaf.restartStorage(0);

    readBroadcast(leaf, parent);
    assertThat(leaf.listFiles()).isEmpty();
  }

  @Test
  void doesNotCacheCappedRecords() throws IOException {
    run = new LocatedRun(new Run(1, 0, OutputKind.ROUND_RECORDS, 0, 60_000, 0, 0), run.slices());

    readBroadcast(leaf, parent);
    assertThat(leaf.listFiles()).isEmpty();
    assertThat(parent.listFiles()).isEmpty();
  }

  @Test
  void countsACachedBlockAsAReplicaOnlyOnceADriverStoresIt() throws IOException {
    List<BlockInfo> blocks = holder.listBlocks();
    readBroadcast(leaf);
    assertThat(leaf.listBlocks()).isEmpty();

    assertThat(storeBlock(leaf, blocks.getFirst()).stored()).isTrue();
    leaf.getStorage().retireJob(LEASE.jobId(), blocks.stream().map(BlockInfo::blockId).toList());

    assertThat(leaf.listBlocks()).containsExactly(blocks.getFirst());
    assertThat(leaf.listFiles()).hasSize(1);
  }

  private void readBroadcast(TestNode node, TestNode... relays) {
    try (ReadSession session = openSession(node)) {
      MemorySegment buffer = allocateBuffer(TaskContext.MIN_READ_BUFFER_BYTES);
      assertRecords(
          session.openBroadcast(LEASE, List.of(run), List.of(getAddresses(relays)), buffer),
          List.of(run),
          1000);
      assertThat(session.getReplicaFailures()).isEmpty();
    }
  }
}
