package com.bilwater.winnow.server.storage.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyQueueTest implements ReplicationEnvironment {
  private static final String WRITER = "writer";
  private static final List<String> SUCCESSORS = List.of("a", "b", "c");
  private static final long BLOCK_INTERVAL_MILLIS = 100;

  private final TreeMap<Long, Deque<Runnable>> actionsByTime = new TreeMap<>();
  private final Map<String, JobActivity> activities = new HashMap<>();
  private final Map<String, Integer> backlogs = new HashMap<>();
  private final Set<String> silentAddresses = new HashSet<>();
  private final List<String> copyAddresses = new ArrayList<>();
  private final List<DriverMessage.ReplicatedBlock> reportedBlocks = new ArrayList<>();
  private long timeMillis;
  private int syncCount;
  private final CopyQueue queue = new CopyQueue(new JobLease(1, 1), "driver", this, () -> {});

  @Test
  void loadingWriterSyncsAtOnceAndCopiesAfterItsScan() {
    setActivity(JobActivity.READING_INPUT, WRITER);
    writeBlocks(100, true, BLOCK_INTERVAL_MILLIS);
    advanceTime(25_000);
    assertThat(syncCount).isEqualTo(100);
    assertThat(copyAddresses).isEmpty();
    assertThat(reportedBlocks).isEmpty();

    setActivity(JobActivity.COMPUTING, WRITER);
    advanceTime(500);
    assertReplicated(100);
  }

  @Test
  void loadingSuccessorsGetNoDeferrableCopies() {
    setActivity(JobActivity.READING_INPUT, "a", "c");
    writeBlocks(100, true, BLOCK_INTERVAL_MILLIS);
    assertThat(copyAddresses).containsOnly("b");
    assertReplicated(100);
  }

  @Test
  void computingSuccessorIsAvoidedWhileTwoOthersAreIdle() {
    setActivity(JobActivity.COMPUTING, "a");
    writeBlocks(100, true, BLOCK_INTERVAL_MILLIS);
    assertReplicated(100);
    // The first block is sent upon the first reply.
    assertThat(copyAddresses.subList(1, 100)).containsOnly("b", "c");
  }

  @Test
  void computingSuccessorIsUsedBesideASingleIdleOne() {
    setActivity(JobActivity.COMPUTING, "a");
    setActivity(JobActivity.READING_INPUT, "c");
    writeBlocks(100, true, BLOCK_INTERVAL_MILLIS);
    assertReplicated(100);
    assertThat(copyAddresses).containsOnly("a", "b");
  }

  @Test
  void successorThatIsFurtherBehindIsSparedOnlyByAFasterWriter() {
    backlogs.put("a", 100);
    setActivity(JobActivity.READING_INPUT, WRITER);
    writeBlocks(200, true, 1);
    setActivity(JobActivity.IDLE, WRITER);
    advanceTime(1000);
    assertReplicated(200);
    assertThat(copyAddresses.subList(20, 80)).contains("a", "b", "c");
    assertThat(copyAddresses.subList(140, 200)).containsOnly("b", "c");
  }

  @Test
  void backlogIsLimitedInSize() {
    setActivity(JobActivity.READING_INPUT, WRITER);
    writeBlocks(700, true, 50);
    assertThat(copyAddresses).hasSize(700 - CopyDeferral.MAX_DEFERRED_BLOCKS);
  }

  @Test
  void backlogIsLimitedInAge() {
    setActivity(JobActivity.READING_INPUT, WRITER, "a", "b", "c");
    writeBlocks(100, true, 1000);
    assertThat(copyAddresses).hasSizeBetween(60, 61);
  }

  @Test
  void otherOutputIsNeverDeferred() {
    setActivity(JobActivity.READING_INPUT, WRITER, "a", "b", "c");
    writeBlocks(100, false, BLOCK_INTERVAL_MILLIS);
    assertReplicated(100);
  }

  @Test
  void copiesAvoidAnIdleSuccessorThatStopsAnswering() {
    setActivity(JobActivity.READING_INPUT, WRITER, "b", "c");
    writeBlocks(100, true, BLOCK_INTERVAL_MILLIS);
    silentAddresses.add("a");
    setActivity(JobActivity.IDLE, WRITER, "b");
    advanceTime(500);
    assertReplicated(100);
  }

  private void setActivity(JobActivity activity, String... addresses) {
    Stream.of(addresses).forEach(address -> activities.put(address, activity));
  }

  private void assertReplicated(int blockCount) {
    assertThat(reportedBlocks)
        .hasSize(blockCount)
        .allSatisfy(block -> assertThat(block.addresses()).hasSize(2).contains(WRITER));
    assertThat(copyAddresses).hasSize(blockCount);
  }

  private void writeBlocks(int blockCount, boolean deferrable, long intervalMillis) {
    List<Holder> holders =
        Stream.concat(Stream.of(WRITER), SUCCESSORS.stream())
            .map(address -> new Holder(address, 1))
            .toList();
    BlockQuota quota =
        new BlockQuota(
            0,
            blockCount,
            holders.getFirst(),
            blockCount,
            1,
            1,
            holders.subList(1, holders.size()),
            true,
            deferrable);
    for (int blockId = 0; blockId < blockCount; blockId++) {
      BlockInfo info = new BlockInfo(blockId, 1, BlockQuota.BLOCK_BYTES, true);
      queue.addBlock(quota, new DriverMessage.WrittenBlock(OutputKind.ROUND_RECORDS, info));
      advanceTime(intervalMillis);
    }
    queue.closeQuota(quota);
  }

  private void advanceTime(long durationMillis) {
    long endMillis = timeMillis + durationMillis;
    while (!actionsByTime.isEmpty() && actionsByTime.firstKey() <= endMillis) {
      timeMillis = actionsByTime.firstKey();
      actionsByTime.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    timeMillis = endMillis;
  }

  @Override
  public long getTimeMillis() {
    return timeMillis;
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    actionsByTime.computeIfAbsent(timeMillis + delayMillis, _ -> new ArrayDeque<>()).add(action);
  }

  @Override
  public void callNode(
      String address, Message request, long timeoutMillis, Consumer<Message> onReply) {
    Message reply =
        switch (request) {
          case TaskMessage.GetActivity _ ->
              new TaskMessage.Activity(
                  activities.getOrDefault(address, JobActivity.IDLE),
                  backlogs.getOrDefault(address, 0));
          case DriverMessage.QuotaReplicated report -> {
            reportedBlocks.addAll(report.blocks());
            yield new Message.Ack();
          }
          default -> {
            if (address.equals(WRITER)) {
              syncCount++;
            } else {
              copyAddresses.add(address);
            }
            yield new BlockMessage.StoreOutcome(true, List.of());
          }
        };
    if (!silentAddresses.contains(address)) {
      scheduleAction(10, () -> onReply.accept(reply));
    }
  }

  @Override
  public boolean isSuspect(String address) {
    return false;
  }

  @Override
  public JobActivity getActivity(JobLease lease) {
    return activities.getOrDefault(WRITER, JobActivity.IDLE);
  }
}
