package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockList;
import com.bilwater.winnow.protocol.message.BlockMessage.DeleteBlocks;
import com.bilwater.winnow.protocol.message.BlockMessage.GetRawBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.ListBlocks;
import com.bilwater.winnow.protocol.message.BlockMessage.OpenRead;
import com.bilwater.winnow.protocol.message.BlockMessage.PutRawBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.RawBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.RelayBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.Message.Ack;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockRequestTest extends StorageFixture {
  private static final StoreOutcome STORED = new StoreOutcome(true, List.of());

  @Test
  void concurrentRequestsShareOneIdenticalCopy() throws IOException {
    TestNode source = startNode();
    TestNode target = startNode();
    BlockInfo block = writeBlocks(source, 300_000).getFirst();

    List<CompletableFuture<Message>> replies =
        Stream.generate(() -> target.sendAsync(createStoreRequest(block, source)))
            .limit(8)
            .toList();

    assertThat(replies).extracting(CompletableFuture::join).containsOnly(STORED);
    assertThat(target.listFiles()).hasSize(1);
    assertThat(target.listFiles().getFirst()).hasSameBinaryContentAs(source.listFiles().getFirst());
    assertThat(source.getRequests(OpenRead.class)).hasSize(1);
    assertThat(target.getStorage().getStoredBytes()).isEqualTo(block.byteCount());
  }

  @Test
  void syncsTheFileAndThenItsDirectoryOnceBeforeConfirming() throws IOException {
    TestNode source = startNode();
    TestNode target = startNode();
    BlockInfo block = writeBlocks(source, 1000).getFirst();
    StoreBlock durableRequest = createStoreRequest(block, source);

    assertThat(
            recordSyncedPaths(
                startNode(),
                new StoreBlock(LEASE, block.blockId(), getAddresses(source), false, 0)))
        .isEmpty();
    for (TestNode node : List.of(source, target)) {
      assertThat(((BlockList) node.sendRequest(new ListBlocks(LEASE))).durableIds()).isEmpty();
      assertThat(recordSyncedPaths(node, durableRequest))
          .containsExactly(node.listFiles().getFirst(), node.directory);
      assertThat(node.sendRequest(new ListBlocks(LEASE)))
          .isEqualTo(new BlockList(List.of(block), Set.of(block.blockId())));
    }
    assertThat(recordSyncedPaths(target, durableRequest)).isEmpty();
    target.restartStorage(Long.MAX_VALUE);
    assertThat(recordSyncedPaths(target, durableRequest)).hasSize(2);
  }

  @Test
  void deletionAbortsACopyAndAllowsAnother() throws Exception {
    TestNode source = startNode();
    TestNode target = startNode();
    BlockInfo block = writeBlocks(source, 1000).getFirst();
    source.pauseRequests();
    CompletableFuture<Message> reply = target.sendAsync(createStoreRequest(block, source));
    source.awaitPausedRequest();

    assertThat(target.sendRequest(new DeleteBlocks(LEASE, List.of(block.blockId()), List.of(), 0)))
        .isEqualTo(new Ack());
    source.resumeRequests();

    assertThat(reply.join()).isEqualTo(new StoreOutcome(false, List.of()));
    assertThat(target.listFiles()).isEmpty();
    assertThat(storeBlock(target, block, source)).isEqualTo(STORED);
  }

  @Test
  void reportsTheDeficitOfADiskBeyondItsLimit() throws IOException {
    TestNode node = startNode();
    writeBlocks(node, 100_000);
    node.restartStorage(node.getStorage().getStoredBytes() - 1000);

    assertThat(node.getStorage().getSignedFreeBytes()).isEqualTo(-1000);
    assertThat(node.getStorage().getFreeBytes()).isZero();
  }

  @Test
  void reportsAFullDiskAsAFailureOfTheTarget() throws IOException {
    TestNode source = startNode();
    TestNode target = startNode();
    target.restartStorage(1 << 20);
    BlockInfo block = writeBlocks(source, 300_000).getFirst();

    assertFailure(
        target.sendRequest(createStoreRequest(block, source)), ErrorCode.INSUFFICIENT_DISK);
    assertThat(target.listFiles()).isEmpty();
    assertThat(target.getStorage().getStoredBytes()).isZero();
  }

  @Test
  void rejectsEveryChangeByAStaleLease() throws IOException {
    TestNode node = startNode();
    List<BlockInfo> blocks = writeBlocks(node, 10);
    ListBlocks listing = new ListBlocks(new JobLease(LEASE.jobId(), 2));
    node.sendRequest(listing);

    for (Message request :
        List.of(
            new ListBlocks(LEASE),
            new DeleteBlocks(LEASE, List.of(blocks.getFirst().blockId()), List.of(), 0),
            createStoreRequest(blocks.getFirst()),
            new PutRawBlock(LEASE, 1, new byte[1]),
            new BlockMessage.SetShare(LEASE, new CapShare(1, 1, 1)),
            new RelayBlock(LEASE, 3, List.of(), List.of()))) {
      assertFailure(node.sendRequest(request), ErrorCode.STALE_EPOCH);
    }
    assertThat(node.sendRequest(listing)).isEqualTo(new BlockList(blocks, Set.of()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_536, 1_000_000})
  void storesCopiesAndReturnsRawBlocks(int byteCount) throws IOException {
    TestNode source = startNode();
    TestNode target = startNode();
    byte[] content = new byte[byteCount];
    new Random(byteCount).nextBytes(content);
    GetRawBlock read = new GetRawBlock(LEASE.jobId(), 1);
    assertFailure(target.sendRequest(read), ErrorCode.BLOCK_UNAVAILABLE);

    assertThat(source.sendRequest(new PutRawBlock(LEASE, 1, content))).isEqualTo(new Ack());
    assertThat(source.sendRequest(new PutRawBlock(LEASE, 1, content))).isEqualTo(new Ack());
    BlockInfo block = source.listBlocks().getFirst();

    assertThat(block.recordCount()).isZero();
    assertThat(storeBlock(target, block, source)).isEqualTo(STORED);
    assertThat(((RawBlock) target.sendRequest(read)).bytes()).isEqualTo(content);
  }

  @Test
  void retirementKeepsOnlyRetainedBlocksAndOtherJobs() throws IOException {
    TestNode node = startNode();
    maxBlockRecords = 10;
    BlockInfo retained = writeBlocks(node, 30).get(1);
    node.sendRequest(new PutRawBlock(new JobLease(8, 1), 1, new byte[1]));

    node.getStorage().retireJob(LEASE.jobId(), List.of(retained.blockId()));
    assertThat(node.listBlocks()).containsExactly(retained);
    node.getStorage().retireJob(LEASE.jobId(), List.of());

    assertThat(node.getStorage().getJobIds()).containsExactly(8L);
    assertThat(node.listFiles()).hasSize(1);
  }

  private List<Path> recordSyncedPaths(TestNode node, StoreBlock request) throws IOException {
    Path recordingFile = directory.resolve("fsync.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      assertThat(node.sendRequest(request)).isEqualTo(STORED);
      recording.stop();
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(node.directory))
        .toList();
  }
}
