package com.bilwater.winnow.server.storage.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.ListBlocks;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.Message.Failure;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork.StreamRange;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.server.storage.StorageFixture;
import com.bilwater.winnow.server.storage.TestNode;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class TaskOutputWriterTest extends StorageFixture {
  @Test
  void dividesStreamsIntoBlocksAndNonEmptyRuns() throws IOException {
    TestNode node = startNode();
    maxBlockRecords = 100;
    TaskOutput result;
    try (TaskOutputWriter output = openOutput(node, node)) {
      output.startRun(OutputKind.ROUND_STATE, 0);
      RecordWriter first = output.startRun(OutputKind.SHUFFLE_RECORDS, 5);
      writeRecords(first, 0, 130, 64);
      output.startRun(OutputKind.SHUFFLE_RECORDS, 6);
      writeRecords(output.startRun(OutputKind.SHUFFLE_RECORDS, 5), 130, 70, 64);
      assertThatThrownBy(() -> writeRecords(first, 0, 1, 1)).hasMessageContaining("already ended");
      result = output.finishOutput(new byte[] {1});
    }

    assertThat(result.streams()).hasSize(1);
    TaskOutput.Stream stream = result.streams().getFirst();
    assertThat(stream.runPartitions()).containsExactly(5, 5);
    assertThat(stream.runRecordCounts()).containsExactly(130, 70);
    assertThat(stream.blocks()).isEqualTo(node.listBlocks()).allMatch(BlockInfo::capped);
    assertThat(stream.blocks()).extracting(BlockInfo::recordCount).containsExactly(100L, 100L);
    assertThat(grantRequests.getLast().writtenBlocks())
        .extracting(DriverMessage.WrittenBlock::info)
        .containsExactly(stream.blocks().getFirst());
    assertThat(BlockDirectory.listBlockFiles(node.directory))
        .extracting(BlockDirectory.BlockFile::info)
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("checksum")
        .containsExactlyInAnyOrderElementsOf(stream.blocks());
  }

  @Test
  void endsBlocksAtTheSizeAndPageLimits() throws IOException {
    TestNode node = startNode();
    List<BlockInfo> largeBlocks = writeBlocks(node, 1_200_000);
    maxPageRecords = 1;
    List<BlockInfo> finelyPagedBlocks = writeBlocks(node, 5000);

    assertThat(largeBlocks.getFirst().byteCount()).isBetween(8L << 20, (8L << 20) + 300_000);
    assertThat(finelyPagedBlocks).extracting(BlockInfo::recordCount).containsExactly(4096L, 904L);
    assertThat(readRun(node, locateStream(largeBlocks, node))).isEmpty();
    assertThat(readRun(node, locateStream(finelyPagedBlocks, node))).isEmpty();
  }

  @Test
  void writesRemoteBlocksAlthoughEveryFirstReplyIsLost() throws IOException {
    TestNode writer = startNode();
    TestNode target = startNode();
    target.streamFilter = loseEveryFirstReply(target);
    maxBlockRecords = 150_000;
    try (TaskOutputWriter output = openOutput(writer, target)) {
      writeRecords(output.startRun(OutputKind.ROUND_RECORDS, 0), 0, 200_000, 4096);
      List<BlockInfo> blocks = output.finishOutput(new byte[0]).streams().getFirst().blocks();

      assertThat(target.getRequests(BlockMessage.OpenWrite.class)).hasSizeGreaterThan(8);
      assertThat(target.listBlocks()).hasSize(2).isEqualTo(blocks);
      assertThat(writer.listFiles()).isEmpty();
      assertThat(readRun(writer, locateStream(blocks, target))).isEmpty();
    }
  }

  /** Breaks a stream in place of each first reply: a block's admission, a credit, or its end. */
  private static UnaryOperator<MessageStream<Message>> loseEveryFirstReply(TestNode target) {
    Set<Long> admittedBlockIds = ConcurrentHashMap.newKeySet();
    AtomicInteger confirmationCount = new AtomicInteger();
    return stream -> {
      long blockId = target.getRequests(BlockMessage.OpenWrite.class).getLast().blockId();
      AtomicBoolean opened = new AtomicBoolean();
      return interceptCalls(
          stream,
          (method, _) -> {
            boolean lost =
                Set.of("grantCredit", "endStream").contains(method)
                    && (opened.getAndSet(true)
                        ? confirmationCount.getAndIncrement() % 2 == 0
                        : admittedBlockIds.add(blockId));
            if (lost) {
              stream.resetStream(
                  new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "Injected loss of a reply"));
            }
            return !lost;
          });
    };
  }

  @Test
  void idleStreamsGiveUpTheirBuffersAndContinueLater() throws IOException {
    TestNode writer = startNode();
    TestNode target = startNode();
    maxBlockRecords = 100;
    writeBufferRecords = 5;
    List<TaskOutputWriter> outputs = new ArrayList<>();
    List<RecordWriter> runs = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      outputs.add(openOutput(writer, target));
      runs.add(outputs.getLast().startRun(OutputKind.ROUND_RECORDS, 0));
      writeRecords(runs.getLast(), 0, 10, 10);
    }
    for (int index = 0; index < outputs.size(); index++) {
      try (TaskOutputWriter output = outputs.get(index)) {
        writeRecords(runs.get(index), 10, 10, 10);
        List<BlockInfo> blocks = output.finishOutput(new byte[0]).streams().getFirst().blocks();
        assertThat(blocks).extracting(BlockInfo::recordCount).containsExactly(20L);
        assertThat(readRun(writer, locateStream(blocks, target))).isEmpty();
      }
    }
    assertThat(target.getRequests(BlockMessage.OpenWrite.class))
        .anyMatch(open -> open.firstRecord() == 10);
  }

  @Test
  void usesEveryAllocatedBlockBeforeItAsksAgain() throws IOException {
    TestNode first = startNode();
    TestNode second = startNode();
    maxBlockRecords = 100;
    try (TaskOutputWriter output = openOutput(startNode(), first, second, second)) {
      writeRecords(output.startRun(OutputKind.ROUND_RECORDS, 0), 0, 350, 64);
      List<BlockInfo> blocks = output.finishOutput(new byte[0]).streams().getFirst().blocks();

      assertThat(grantRequests).hasSize(2);
      assertThat(grantRequests.getLast().writtenBlocks())
          .extracting(DriverMessage.WrittenBlock::info)
          .isEqualTo(blocks.subList(0, 3));
      assertThat(first.listBlocks()).containsExactly(blocks.get(0), blocks.get(3));
      assertThat(second.listBlocks()).isEqualTo(blocks.subList(1, 3));
      assertThat(second.listFiles()).hasSize(2);
    }
  }

  @Test
  void sendsCappedPagesOnceTheyExceedTheWriteBuffer() throws IOException {
    TestNode target = startNode();

    maxBlockRecords = 90;
    writeBufferRecords = 20;
    try (TaskOutputWriter output = openOutput(startNode(), target)) {
      writeRecords(output.startRun(OutputKind.ROUND_RECORDS, 0), 0, 110, 10);

      assertThat(target.writtenRecordCounts).containsExactly(30L, 30L, 30L);
      assertThat(target.listBlocks()).extracting(BlockInfo::recordCount).containsExactly(90L);
    }
  }

  @Test
  void sendsABlockAtOnceWithBorrowedRecords() throws IOException {
    TestNode target = startNode();

    maxBlockRecords = 90;
    writeBufferRecords = 20;
    try (TaskOutputWriter output = openOutput(startNode(), target)) {
      output.extendWriteBuffer(70);
      writeRecords(output.startRun(OutputKind.ROUND_RECORDS, 0), 0, 110, 10);

      assertThat(target.writtenRecordCounts).containsExactly(90L);
    }
  }

  @Test
  void fillsEachTargetToItsShareAndReportsTheRefusals() throws IOException {
    TestNode writer = startNode();
    TestNode first = startNode();
    TestNode second = startNode();
    maxBlockRecords = 100;
    shareRecords = 130;
    try (TaskOutputWriter output =
        openOutput(writer, writer, writer, writer, first, first, first, second)) {
      writeRecords(output.startRun(OutputKind.ROUND_RECORDS, 0), 0, 380, 64);
      var _ = output.finishOutput(new byte[0]);
    }

    assertThat(writer.listBlocks()).extracting(BlockInfo::recordCount).containsExactly(100L, 30L);
    assertThat(first.listBlocks()).extracting(BlockInfo::recordCount).containsExactly(100L, 30L);
    assertThat(second.listBlocks()).extracting(BlockInfo::recordCount).containsExactly(100L, 20L);
    assertThat(grantRequests).hasSize(2);
    assertThat(grantRequests.getLast().refusedBlockIds()).hasSize(2);
  }

  @Test
  void restartedHolderChargesItsFilesUntilTheyAreDeleted() throws IOException {
    TestNode source = startNode();
    TestNode holder = startNode();
    maxBlockRecords = 100;
    BlockInfo oldBlock = writeBlocks(holder, 100).getFirst();
    BlockInfo block = writeBlocks(source, 60).getFirst();
    holder.restartStorage(Long.MAX_VALUE);
    var copy =
        new BlockMessage.StoreBlock(
            LEASE,
            block.blockId(),
            getAddresses(source),
            false,
            1,
            block.checksum(),
            new CapShare(1, 159, 100),
            60,
            BlockMessage.CopyPriority.COMMIT);

    assertThat(holder.sendRequest(copy)).isEqualTo(BlockMessage.StoreOutcome.REFUSED);
    assertThat(holder.listFiles()).hasSize(1);
    holder.sendRequest(
        new BlockMessage.DeleteBlocks(LEASE, List.of(oldBlock.blockId()), List.of(), 2));
    assertThat(holder.sendRequest(copy)).isEqualTo(new BlockMessage.StoreOutcome(true, List.of()));
    assertThat(holder.sendRequest(new BlockMessage.SetShare(LEASE, new CapShare(2, 0, 100))))
        .isEqualTo(new BlockMessage.ShareApplied(60));
  }

  @Test
  void fsyncsALocalBlockWithoutARequestToItself() throws Exception {
    TestNode writer = startNode();
    CapShare share = new CapShare(1, 100, 100);
    var target = new WriteGrant.Target(new Holder(writer.getAddress(), 1), share);
    var copyTarget = new WriteGrant.Target(new Holder(startNode().getAddress(), 1), share);
    var range = new WriteGrant.Range(2, 1, target, List.of(copyTarget));
    WriteGrant grant = new WriteGrant(1, share, List.of(range), 1, 100, 100, 0, true, false);
    TestNode driver = startNode();
    try (TaskOutputWriter output =
        writer
            .getStorage()
            .openOutput(
                AttemptOwner.createFixed(LEASE, driver.getAddress(), grant), 1, grant, () -> {})) {
      driver.pauseRequests();
      writeRecords(output.startRun(OutputKind.ROUND_RECORDS, 0), 0, 10, 10);
      var _ = output.finishOutput(new byte[0]);
    }
    driver.awaitPausedRequest();

    assertThat(
            driver
                .getRequests(DriverMessage.CopyReport.class)
                .getFirst()
                .blocks()
                .getFirst()
                .addresses())
        .contains(writer.getAddress());
    assertThat(writer.getRequests(TaskMessage.StoreOutput.class)).isEmpty();
    assertThat(writer.getListing().durableIds()).containsExactly(2L);
  }

  @Test
  void namesTheRemoteBlockWhoseDiskIsFull() throws IOException {
    TestNode fullTarget = startNode();
    fullTarget.restartStorage(1);
    maxBlockRecords = 100;
    try (TaskOutputWriter output = openOutput(startNode(), startNode(), fullTarget, startNode())) {
      RecordWriter writer = output.startRun(OutputKind.ROUND_RECORDS, 0);

      assertThrowsCode(ErrorCode.INSUFFICIENT_DISK, () -> writeRecords(writer, 0, 300, 64));
      assertThat(output.getReplicaFailures())
          .extracting(ReplicaFailure::address)
          .containsExactly(fullTarget.getAddress());
    }
  }

  @Test
  void rejectsARemoteWriteUnderAStaleLease() throws IOException {
    TestNode target = startNode();
    var listing = new BlockMessage.ListBlocks(new JobLease(LEASE.jobId(), LEASE.epoch() + 1));
    try (TaskOutputWriter output = openOutput(startNode(), target)) {
      RecordWriter writer = output.startRun(OutputKind.ROUND_STATE, 0);
      target.sendRequest(listing);

      assertThrowsCode(
          ErrorCode.STALE_EPOCH,
          () -> {
            writeRecords(writer, 0, 10, 10);
            var _ = output.finishOutput(new byte[0]);
          });
    }
    assertThat(target.sendRequest(listing))
        .isEqualTo(new BlockMessage.BlockList(List.of(), Set.of()));
    assertThat(target.listFiles()).isEmpty();
  }

  @Test
  void failsARemoteWriteWhoseTargetRestarts() throws IOException {
    TestNode target = startNode();
    try (TaskOutputWriter output = openOutput(startNode(), target)) {
      writeRecords(output.startRun(OutputKind.ROUND_STATE, 0), 0, 100_000, 4096);
      target.restartStorage(Long.MAX_VALUE);

      assertThrowsCode(ErrorCode.BLOCK_UNAVAILABLE, () -> output.finishOutput(new byte[0]));
      assertThat(output.getReplicaFailures())
          .extracting(ReplicaFailure::address)
          .containsExactly(target.getAddress());
      assertThat(target.listFiles()).isEmpty();
    }
  }

  @Test
  void digestDependsOnRecordsAndRunsButNotOnBoundaries() throws IOException {
    TestNode node = startNode();
    long expected = computeDigest(node, 0, 300, 1, 4096);
    maxBlockRecords = 170;
    maxPageRecords = 13;

    assertThat(computeDigest(node, 0, 300, 1, 37)).isEqualTo(expected);
    assertThat(computeDigest(node, 1, 300, 1, 37)).isNotEqualTo(expected);
    assertThat(computeDigest(node, 0, 301, 1, 37)).isNotEqualTo(expected);
    assertThat(computeDigest(node, 0, 300, 2, 37)).isNotEqualTo(expected);
  }

  @Test
  void waitsForADeferredAllocationAndStopsAtARejection() throws IOException {
    TestNode node = startNode();
    driverReplies.addAll(Collections.nCopies(3, new DriverMessage.GrantDeferred()));
    assertThat(writeBlocks(node, 10)).hasSize(1);

    driverReplies.add(new Failure(new Reason(ErrorCode.STALE_EPOCH, "Injected")));
    assertThrowsCode(ErrorCode.STALE_EPOCH, () -> writeBlocks(node, 10));
    stopDriver();
    assertThrowsCode(ErrorCode.CLUSTER_UNAVAILABLE, () -> writeBlocks(node, 10));
  }

  @Test
  void hidesAnUnfinishedBlockAndDeletesItOnClose() throws IOException {
    TestNode node = startNode();
    try (TaskOutputWriter output = openOutput(node, node)) {
      writeRecords(output.startRun(OutputKind.ROUND_STATE, 0), 0, 100_000, 4096);
      assertThat(node.listFiles()).hasSize(1);
      assertThat(node.listBlocks()).isEmpty();
    }

    assertThat(node.listFiles()).isEmpty();
    assertThat(node.getStorage().getStoredBytes()).isZero();
  }

  @Test
  void neverPublishesABlockAfterASuccessorHasListedTheJob() throws IOException {
    TestNode node = startNode();
    try (TaskOutputWriter output = openOutput(node, node)) {
      writeRecords(output.startRun(OutputKind.ROUND_STATE, 0), 0, 10, 10);
      node.sendRequest(new ListBlocks(new JobLease(LEASE.jobId(), 2)));

      assertThrowsCode(ErrorCode.BLOCK_UNAVAILABLE, () -> output.finishOutput(new byte[0]));
    }
    assertThrowsCode(ErrorCode.STALE_EPOCH, () -> writeBlocks(node, 10));
    assertThat(node.listFiles()).isEmpty();
  }

  @Test
  void reportsAFullDiskAndReleasesThePartialBlock() throws IOException {
    TestNode node = startNode();
    node.restartStorage(1 << 20);

    assertThrowsCode(ErrorCode.INSUFFICIENT_DISK, () -> writeBlocks(node, 300_000));
    assertThat(node.listFiles()).isEmpty();
    assertThat(node.getStorage().getFreeBytes()).isEqualTo(1 << 20);
    assertThat(writeBlocks(node, 100_000)).hasSize(1);
  }

  private long computeDigest(
      TestNode node, long offset, int firstRunRecords, int partition, int batchSize) {
    try (TaskOutputWriter output = openOutput(node, node)) {
      writeRecords(
          output.startRun(OutputKind.ROUND_RECORDS, 0), offset, firstRunRecords, batchSize);
      writeRecords(
          output.startRun(OutputKind.ROUND_RECORDS, partition),
          offset + firstRunRecords,
          1000 - firstRunRecords,
          batchSize);
      return output.finishOutput(new byte[0]).digest();
    }
  }

  @Test
  void digestsSkippedRangesWithoutStoringThem() throws IOException {
    TestNode node = startNode();
    maxBlockRecords = 100;
    List<TaskOutput> results = new ArrayList<>();
    for (List<StreamRange> skippedRanges :
        List.of(
            List.<StreamRange>of(),
            List.of(
                new StreamRange(OutputKind.ROUND_STATE, 0, 500),
                new StreamRange(OutputKind.ROUND_RECORDS, 130, 140),
                new StreamRange(OutputKind.ROUND_RECORDS, 140, 300),
                new StreamRange(OutputKind.ROUND_RECORDS, 301, 500)))) {
      try (TaskOutputWriter output = openOutput(node, node)) {
        output.setSkippedRanges(skippedRanges);
        writeRecords(output.startRun(OutputKind.ROUND_RECORDS, 0), 0, 500, 64);
        results.add(output.finishOutput(new byte[0]));
      }
    }

    assertThat(results.getLast().digest()).isEqualTo(results.getFirst().digest());
    List<BlockInfo> blocks = results.getLast().streams().getFirst().blocks();
    assertThat(blocks).extracting(BlockInfo::recordCount).containsExactly(100L, 31L);
  }
}
