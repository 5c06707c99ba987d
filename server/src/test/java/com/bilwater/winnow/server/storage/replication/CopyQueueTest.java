package com.bilwater.winnow.server.storage.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WriteGrant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyQueueTest implements ReplicationEnvironment {
  private static final String WRITER = "writer";
  private static final List<String> COPY_TARGETS = List.of("a", "b", "c");
  private static final long BLOCK_INTERVAL_MILLIS = 100;

  private final TreeMap<Long, Deque<Runnable>> actionsByTime = new TreeMap<>();
  private final Set<String> fullAddresses = new HashSet<>();
  private final Set<String> unconfirmedAddresses = new HashSet<>();
  private final Set<String> silentAddresses = new HashSet<>();
  private final List<String> copyAddresses = new ArrayList<>();
  private final List<DriverMessage.ReplicatedBlock> reportedBlocks = new ArrayList<>();
  private long timeMillis;
  private int syncCount;
  private boolean deferrable;
  private JobActivity activity = JobActivity.READING_INPUT;
  private final Set<String> busyAddresses = new HashSet<>();
  private final Set<String> suspectAddresses = new HashSet<>();
  private int declinedCount;
  private final CopyQueue queue = new CopyQueue(new JobLease(1, 1), "driver", this, () -> {});

  @Test
  void syncsAndCopiesEachBlockAtOnceAndReportsOnce() {
    writeBlocks(100);

    assertThat(syncCount).isEqualTo(100);
    assertReplicated(100);
    assertThat(copyAddresses).hasSize(100).containsAll(COPY_TARGETS);
  }

  @Test
  void refusedCopyGoesToAnotherTargetAndNeedsNoDeletion() {
    fullAddresses.addAll(List.of("a", "c"));
    writeBlocks(30);

    assertReplicated(30);
    assertThat(reportedBlocks).allMatch(block -> block.addresses().contains("b"));
    assertThat(unconfirmedAddresses).isEmpty();
  }

  @Test
  void blockThatEveryTargetRefusesIsLeftToTheDriver() {
    fullAddresses.addAll(COPY_TARGETS);
    writeBlocks(1);

    assertThat(copyAddresses).containsExactlyInAnyOrderElementsOf(COPY_TARGETS);
    assertThat(reportedBlocks)
        .singleElement()
        .returns(List.of(WRITER), DriverMessage.ReplicatedBlock::addresses);
  }

  @Test
  void copiesAvoidATargetThatStopsAnswering() {
    silentAddresses.add("a");
    writeBlocks(100);

    assertReplicated(100);
    assertThat(unconfirmedAddresses).containsExactly("a");
  }

  @Test
  void deferrableCopiesWaitForTheEndOfTheLoadAndAvoidBusyTargets() {
    deferrable = true;
    busyAddresses.add("a");
    writeBlocks(100);
    assertThat(syncCount).isEqualTo(100);
    assertThat(copyAddresses).isEmpty();

    activity = JobActivity.IDLE;
    advanceTime(1000);

    assertReplicated(100);
    assertThat(copyAddresses).containsOnly("b", "c");
    assertThat(declinedCount).isBetween(1, 8);
    assertThat(unconfirmedAddresses).isEmpty();
  }

  @Test
  void deferrableCopiesReachBusyTargetsAfterTheMaximumDelay() {
    deferrable = true;
    activity = JobActivity.COMPUTING;
    busyAddresses.addAll(COPY_TARGETS);
    writeBlocks(10);
    advanceTime(CopyDeferral.MAX_DELAY_MILLIS - 2000);
    assertThat(reportedBlocks).isEmpty();

    advanceTime(3000);

    assertReplicated(10);
  }

  @Test
  void degradedWriterSyncsItsReplicaAndSendsOneCopy() {
    deferrable = true;
    suspectAddresses.add(WRITER);
    writeBlocks(60);
    activity = JobActivity.IDLE;
    advanceTime(1000);

    assertThat(copyAddresses).hasSize(60);
    assertReplicated(60);
  }

  @Test
  void targetReceivesOnlyWhileIdleAndNotFarBehindTheWriter() {
    assertThat(CopyDeferral.mayReceive(JobActivity.IDLE, 100, 100)).isTrue();
    assertThat(CopyDeferral.mayReceive(JobActivity.IDLE, 100, 10)).isFalse();
    assertThat(CopyDeferral.mayReceive(JobActivity.COMPUTING, 0, 100)).isFalse();
  }

  private void assertReplicated(int blockCount) {
    assertThat(reportedBlocks)
        .hasSize(blockCount)
        .allSatisfy(block -> assertThat(block.addresses()).hasSize(2).contains(WRITER));
  }

  private void writeBlocks(int blockCount) {
    CapShare share = new CapShare(1, blockCount, 1);
    List<WriteGrant.Target> targets =
        Stream.concat(Stream.of(WRITER), COPY_TARGETS.stream())
            .map(address -> new WriteGrant.Target(new Holder(address, 1), share))
            .toList();
    var range =
        new WriteGrant.Range(1, blockCount, targets.getFirst(), targets.subList(1, targets.size()));
    WriteGrant grant = new WriteGrant(0, share, List.of(range), 1, 1, 1, 0, true, deferrable);
    for (int blockId = 1; blockId <= blockCount; blockId++) {
      BlockInfo info = new BlockInfo(blockId, 1, WriteGrant.BLOCK_BYTES, true);
      queue.addBlock(grant, range, new DriverMessage.WrittenBlock(OutputKind.ROUND_RECORDS, info));
      advanceTime(BLOCK_INTERVAL_MILLIS);
    }
    queue.closeGrant(grant);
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
          case DriverMessage.CopyReport report -> {
            reportedBlocks.addAll(report.blocks());
            unconfirmedAddresses.addAll(report.unconfirmedAddresses());
            yield new Message.Ack();
          }
          case TaskMessage.StoreOutput store
              when store.backlogBlockCount() > 0 && busyAddresses.contains(address) -> {
            declinedCount++;
            yield new TaskMessage.CopyDeclined();
          }
          default -> {
            if (address.equals(WRITER)) {
              syncCount++;
            } else {
              copyAddresses.add(address);
            }
            yield fullAddresses.contains(address)
                ? BlockMessage.StoreOutcome.REFUSED
                : new BlockMessage.StoreOutcome(true, List.of());
          }
        };
    if (!silentAddresses.contains(address)) {
      scheduleAction(10, () -> onReply.accept(reply));
    }
  }

  @Override
  public JobActivity getActivity(JobLease lease) {
    return activity;
  }

  @Override
  public boolean isSuspect(String address) {
    return suspectAddresses.contains(address);
  }
}
