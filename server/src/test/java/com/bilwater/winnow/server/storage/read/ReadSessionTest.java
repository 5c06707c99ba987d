package com.bilwater.winnow.server.storage.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.protocol.message.AttemptUpdate;
import com.bilwater.winnow.protocol.message.AttemptWait;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.OpenRead;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreBlock;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.server.storage.StorageFixture;
import com.bilwater.winnow.server.storage.TestNode;
import com.bilwater.winnow.server.storage.store.AttemptControl;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadSessionTest extends StorageFixture {
  @Test
  void readsAnyRunsThroughAnyBufferAndRecordLimit() throws IOException {
    TestNode holder = startNode();
    TestNode reader = startNode();
    for (int seed = 0; seed < 60; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      maxPageRecords = 1 << random.nextInt(13);
      int recordCount = maxPageRecords * random.nextInt(1, 60);
      maxBlockRecords = random.nextLong(recordCount / 8 + 1, recordCount + 2);
      List<BlockInfo> blocks = writeBlocks(holder, recordCount);
      for (BlockInfo block : blocks) {
        if (random.nextInt(3) == 0) {
          reader.sendRequest(
              new StoreBlock(LEASE, block.blockId(), getAddresses(holder), false, 0));
        }
      }
      List<LocatedRun> runs = new ArrayList<>();
      for (int count = random.nextInt(40); count > 0; count--) {
        int offset = random.nextInt(recordCount);
        int length = random.nextInt(recordCount - offset + 1) >> random.nextInt(6);
        runs.add(locateRun(blocks, offset, length, holder));
      }
      int bufferBytes = (128 + Long.BYTES * maxPageRecords) << random.nextInt(7);
      long maxRecords =
          random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(8L * maxPageRecords);

      try (ReadSession session = openSession(reader)) {
        RecordReader records = session.openRuns(runs, allocateBuffer(bufferBytes), maxRecords);
        assertRecords(
            records, runs, random.nextInt(maxPageRecords / 8 + 1, 2 * maxPageRecords + 1));
        assertThat(session.getReplicaFailures()).isEmpty();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Failed with seed " + seed, e);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefetchesAcrossRunsWithinTheRecordLimit(boolean batchReleased) throws Exception {
    TestNode holder = startNode();
    maxPageRecords = 100;
    List<BlockInfo> blocks = writeBlocks(holder, 4000);
    List<LocatedRun> runs =
        IntStream.range(0, 40)
            .mapToObj(index -> locateRun(blocks, 100L * index, 100, holder))
            .toList();
    holder.pauseRequests();

    try (ReadSession session = openSession(startNode())) {
      RecordReader reader = session.openRuns(runs, allocateBuffer(1 << 20), 500);
      for (int count = 0; count < 5; count++) {
        holder.awaitPausedRequest();
      }
      holder.resumeRequests();
      RecordBatch batch = new RecordBatch(TYPES);
      for (int offset = 0; offset < 4000; offset += 100) {
        assertNextBatch(reader, batch, offset);
        if (batchReleased) {
          reader.releaseBatch();
        }
        long requestedEnd =
            holder.getRequests(OpenRead.class).stream()
                    .mapToLong(OpenRead::firstRecord)
                    .max()
                    .orElseThrow()
                + 100;
        assertThat(requestedEnd).isBetween(500L, offset + (batchReleased ? 100 : 0) + 500L);
      }
    }
  }

  @Test
  void interleavesThousandsOfReadersWithOnePageEach() throws IOException {
    TestNode holder = startNode();
    maxPageRecords = 16;
    List<BlockInfo> blocks = writeBlocks(holder, 2000 * 32);

    try (ReadSession session = openSession(startNode())) {
      List<RecordReader> readers = new ArrayList<>();
      for (int index = 0; index < 2000; index++) {
        List<LocatedRun> runs = List.of(locateRun(blocks, 32L * index, 32, holder));
        readers.add(session.openRuns(runs, allocateBuffer(TaskContext.getMaxPageBytes(16, 2)), 16));
      }
      RecordBatch batch = new RecordBatch(TYPES, 8);
      for (int offset = 0; offset < 32; offset += 8) {
        for (int index = 0; index < readers.size(); index++) {
          assertThat(assertNextBatch(readers.get(index), batch, 32L * index + offset)).isEqualTo(8);
        }
      }
    }
    assertThat(holder.getRequests(OpenRead.class)).hasSize(2000);
    assertThat(holder.creditedRecordCounts).hasSize(2 * 2000);
  }

  @Test
  void refillsTheWindowsOfOtherReadersWhileOneWaits() throws Exception {
    TestNode holder = startNode();
    maxPageRecords = 10;
    List<BlockInfo> blocks = writeBlocks(holder, 2000);
    RecordBatch batch = new RecordBatch(TYPES);

    try (ReadSession session = openSession(startNode())) {
      RecordReader first =
          session.openRuns(
              List.of(locateRun(blocks, 0, 1000, holder)), allocateBuffer(1 << 16), 100);
      for (int offset = 0; offset < 40; offset += 10) {
        assertNextBatch(first, batch, offset);
      }
      first.releaseBatch();
      assertThat(holder.creditedRecordCounts).containsExactly(100L);

      holder.pauseRequests();
      RecordReader second =
          session.openRuns(
              List.of(locateRun(blocks, 1000, 10, holder)), allocateBuffer(1 << 16), 10);
      Thread consumer = Thread.ofPlatform().start(() -> second.readBatch(batch));
      try {
        for (int count = 0; count < 1000 && !holder.creditedRecordCounts.contains(40L); count++) {
          Thread.sleep(20);
        }
        assertThat(holder.creditedRecordCounts).contains(40L);
      } finally {
        holder.resumeRequests();
        consumer.join();
      }
    }
  }

  @Test
  void fetchesManySmallRunsConcurrently() throws Exception {
    TestNode holder = startNode();
    maxPageRecords = 100;
    List<BlockInfo> blocks = writeBlocks(holder, 10_000);
    List<LocatedRun> runs =
        IntStream.range(0, 100)
            .mapToObj(index -> locateRun(blocks, 100L * index, 100, holder))
            .toList();
    holder.pauseRequests();

    try (ReadSession session = openSession(startNode())) {
      RecordReader reader = session.openRuns(runs, allocateBuffer(1 << 20), Long.MAX_VALUE);
      for (int count = 0; count < runs.size(); count++) {
        holder.awaitPausedRequest();
      }
      holder.resumeRequests();
      assertRecords(reader, runs, 100);
    }
  }

  @Test
  void sharesExtendedPrefetchAmongOpenReaders() throws IOException {
    TestNode holder = startNode();
    maxPageRecords = 10;
    List<BlockInfo> blocks = writeBlocks(holder, 4000);
    LocatedRun shortRun = markCapped(locateRun(blocks, 0, 1000, holder));
    LocatedRun longRun = markCapped(locateRun(blocks, 1000, 3000, holder));

    try (ReadSession session = openSession(startNode())) {
      session.extendPrefetch(400, List.of(shortRun, longRun));
      for (LocatedRun run : List.of(shortRun, longRun, shortRun)) {
        RecordReader reader = session.openRuns(List.of(run), allocateBuffer(1 << 16), 20);
        assertNextBatch(reader, new RecordBatch(TYPES), run.run().offset());
      }
    }

    assertThat(holder.creditedRecordCounts).containsExactly(120L, 320L, 20L);
  }

  @Test
  void givesTheExtendedPrefetchOfAClosedReaderToLaterOnes() throws IOException {
    TestNode holder = startNode();
    maxPageRecords = 10;
    List<BlockInfo> blocks = writeBlocks(holder, 4000);
    LocatedRun shortRun = markCapped(locateRun(blocks, 0, 1000, holder));
    LocatedRun longRun = markCapped(locateRun(blocks, 1000, 3000, holder));

    try (ReadSession session = openSession(startNode())) {
      session.extendPrefetch(400, List.of(shortRun, longRun));
      for (LocatedRun run : List.of(longRun, shortRun)) {
        try (RecordReader reader = session.openRuns(List.of(run), allocateBuffer(1 << 16), 20)) {
          assertNextBatch(reader, new RecordBatch(TYPES), run.run().offset());
        }
      }
    }

    assertThat(holder.creditedRecordCounts).containsExactly(320L, 420L);
  }

  private static LocatedRun markCapped(LocatedRun located) {
    Run run = located.run();
    return new LocatedRun(
        new Run(1, 0, OutputKind.ROUND_RECORDS, run.offset(), run.recordCount(), 0, 0),
        located.slices());
  }

  @Test
  void connectsToALaterHolderWithoutFetchingItsRecords() throws Exception {
    TestNode first = startNode();
    TestNode second = startNode();
    List<LocatedRun> runs =
        List.of(
            locateStream(writeBlocks(first, 100), first),
            locateStream(writeBlocks(second, 100), second));

    try (ReadSession session = openSession(startNode())) {
      RecordReader reader = session.openRuns(runs, allocateBuffer(1 << 16), 100);
      while (second.getConnectionCount() == 0) {
        Thread.sleep(1);
      }
      assertThat(second.creditedRecordCounts).isEmpty();
      assertRecords(reader, runs, 100);
    }

    assertThat(second.creditedRecordCounts).containsExactly(100L);
  }

  @Test
  void rejectsABufferSmallerThanAPage() throws IOException {
    TestNode node = startNode();
    List<LocatedRun> runs = List.of(locateStream(writeBlocks(node, 1000), node));

    try (ReadSession session = openSession(node)) {
      RecordReader reader = session.openRuns(runs, allocateBuffer(500), Long.MAX_VALUE);
      assertThatThrownBy(() -> reader.readBatch(new RecordBatch(TYPES)))
          .hasMessageContaining("bufferBytes is 500");
    }
  }

  @Test
  void failsOverFromStoppedPausedAndEmptyWorkers() throws IOException {
    TestNode stopped = startNode();
    TestNode paused = startNode();
    TestNode empty = startNode();
    TestNode holder = startNode();
    TestNode reader = startNode();
    List<BlockInfo> blocks = writeBlocks(holder, 100_000);
    long blockId = blocks.getFirst().blockId();
    stopped.close();
    paused.pauseRequests();

    assertThat(readRun(reader, locateStream(blocks, stopped, paused, empty, reader, holder)))
        .containsExactlyInAnyOrder(
            new ReplicaFailure(blockId, stopped.getAddress(), false),
            new ReplicaFailure(blockId, paused.getAddress(), false),
            new ReplicaFailure(blockId, empty.getAddress(), true),
            new ReplicaFailure(blockId, reader.getAddress(), true));
    assertThrowsCode(
        ErrorCode.BLOCK_UNAVAILABLE, () -> readRun(reader, locateStream(blocks, stopped, empty)));
  }

  @Test
  void failsInsteadOfSpinningIfNoCreditHoldsTheNextPage() throws IOException {
    TestNode holder = startNode();
    List<BlockInfo> blocks = writeBlocks(holder, 10);
    holder.streamFilter =
        stream ->
            interceptCalls(
                stream,
                (method, arguments) -> {
                  if (method.equals("sendHeader")
                      && arguments[0] instanceof BlockMessage.PageRange range) {
                    long recordCount = holder.creditedRecordCounts.getLast() + 1;
                    arguments[0] =
                        new BlockMessage.PageRange(
                            range.kind(), 0, recordCount, range.byteCount(), 1L << 40);
                  }
                  return !method.equals("endStream");
                });

    assertThatThrownBy(() -> readRun(startNode(), locateStream(blocks, holder)))
        .hasMessageContaining("credits in a row were too small");
  }

  @Test
  void waitsOnlyOnceForAWorkerThatNeverAnswers() throws IOException {
    TestNode holder = startNode();
    TestNode node = startNode();
    List<LocatedRun> runs = List.of(locateStream(writeBlocks(holder, 10), holder));
    node.suspectAddresses.add(holder.getAddress());
    holder.pauseRequests();

    try (ReadSession session = openSession(node)) {
      for (String expectedCause : List.of("no reply within", "did not answer an earlier request")) {
        RecordReader reader = session.openRuns(runs, allocateBuffer(1 << 16), 10);
        assertThatThrownBy(() -> reader.readBatch(new RecordBatch(TYPES)))
            .hasMessageContaining(expectedCause);
      }
    }
  }

  @Test
  void usesASuspectWorkerOnlyAsALastResort() throws IOException {
    TestNode suspect = startNode();
    TestNode healthy = startNode();
    TestNode reader = startNode();
    List<BlockInfo> blocks = writeBlocks(healthy, 1000);
    storeBlock(suspect, blocks.getFirst(), healthy);
    reader.suspectAddresses.add(suspect.getAddress());

    assertThat(readRun(reader, locateStream(blocks, suspect, healthy))).isEmpty();
    assertThat(suspect.getRequests(OpenRead.class)).isEmpty();
    assertThat(readRun(reader, locateStream(blocks, suspect))).isEmpty();
  }

  @Test
  void cancelsAWaitingReaderAndNeverWritesItsBufferAfterClose() throws Exception {
    TestNode holder = startNode();
    TestNode node = startNode();
    LocatedRun run = locateStream(writeBlocks(holder, 1000), holder);
    MemorySegment buffer = allocateBuffer(1 << 16);
    AtomicInteger checkCount = new AtomicInteger();
    AttemptControl checkCancellation =
        () -> {
          if (checkCount.incrementAndGet() > 2) {
            throw new WinnowException(ErrorCode.CANCELLED, "Injected");
          }
        };
    holder.pauseRequests();

    ReadSession session = node.getStorage().openReadSession(LEASE.jobId(), checkCancellation);
    RecordReader reader = session.openRuns(List.of(run), buffer, 2000);
    holder.awaitPausedRequest();
    assertThrowsCode(ErrorCode.CANCELLED, () -> reader.readBatch(new RecordBatch(TYPES)));
    session.close();
    holder.resumeRequests();

    assertThat(readRun(node, run)).isEmpty();
    assertThat(session.getReplicaFailures()).isEmpty();
    assertThat(buffer.mismatch(allocateBuffer(1 << 16))).isEqualTo(-1);
  }

  @Test
  void fillsItsWindowWithSlicesOfUnequalSizes() throws Exception {
    TestNode holder = startNode();
    maxPageRecords = 100;
    List<BlockInfo> blocks = writeBlocks(holder, 2000);
    List<LocatedRun> runs =
        List.of(
            locateRun(blocks, 0, 700, holder),
            locateRun(blocks, 700, 100, holder),
            locateRun(blocks, 800, 200, holder),
            locateRun(blocks, 1000, 1000, holder));
    holder.pauseRequests();

    try (ReadSession session = openSession(startNode())) {
      RecordReader reader = session.openRuns(runs, allocateBuffer(1 << 20), 1000);
      for (int count = 0; count < 3; count++) {
        holder.awaitPausedRequest();
      }
      holder.resumeRequests();
      assertRecords(reader, runs, 100);
    }

    assertThat(holder.creditedRecordCounts).startsWith(700L, 100L, 200L);
  }

  @Test
  void continuesOnAnotherReplicaAtItsOffset() throws IOException {
    TestNode first = startNode();
    TestNode second = startNode();
    maxPageRecords = 100;
    List<BlockInfo> blocks = writeBlocks(first, 1000);
    storeBlock(second, blocks.getFirst(), first);

    try (ReadSession session = openSession(startNode())) {
      RecordReader reader =
          session.openRuns(
              List.of(locateStream(blocks, first, second)), allocateBuffer(1 << 16), 100);
      RecordBatch batch = new RecordBatch(TYPES);
      for (int offset = 0; offset < 1000; offset += 100) {
        assertNextBatch(reader, batch, offset);
        if (offset == 400) {
          first.close();
        }
      }
    }

    assertThat(second.getRequests(OpenRead.class).getFirst().firstRecord()).isBetween(500L, 600L);
  }

  @Test
  void waitsForARecomputedRunAndResumesAtItsOffset() throws IOException {
    TestNode lost = startNode();
    TestNode rerun = startNode();
    maxPageRecords = 100;
    maxBlockRecords = 300;
    LocatedRun run = locateRun(writeBlocks(lost, 1000), 50, 900, lost);
    maxPageRecords = 70;
    maxBlockRecords = 490;
    LocatedRun relocated = locateRun(writeBlocks(rerun, 1000), 50, 900, rerun);
    ScriptedDriver driver = new ScriptedDriver(relocated);

    try (ReadSession session = startNode().getStorage().openReadSession(LEASE.jobId(), driver)) {
      RecordReader reader = session.openRuns(List.of(run, run), allocateBuffer(1 << 16), 100);
      RecordBatch batch = new RecordBatch(TYPES);
      long readCount = 0;
      while (readCount < 1800) {
        readCount += assertNextBatch(reader, batch, 50 + readCount % 900);
        if (readCount == 350) {
          lost.close();
        }
      }
      assertThat(reader.readBatch(batch)).isFalse();
    }

    assertThat(driver.waits)
        .singleElement()
        .satisfies(
            wait ->
                assertThat(wait.failures())
                    .extracting(ReplicaFailure::address)
                    .containsExactly(lost.getAddress()));
    assertThat(rerun.getRequests(OpenRead.class).getFirst().firstRecord())
        .isPositive()
        .isNotEqualTo(50L);
  }

  @Test
  void failsIfItCannotReadTheLocationsThatItsDriverNames() throws IOException {
    TestNode lost = startNode();
    LocatedRun run = locateStream(writeBlocks(lost, 10), lost);
    lost.close();
    ScriptedDriver driver = new ScriptedDriver(run);

    try (ReadSession session = startNode().getStorage().openReadSession(LEASE.jobId(), driver)) {
      RecordReader reader = session.openRuns(List.of(run), allocateBuffer(1 << 16), 100);
      assertThrowsCode(ErrorCode.BLOCK_UNAVAILABLE, () -> reader.readBatch(new RecordBatch(TYPES)));
    }

    assertThat(driver.waits).extracting(AttemptWait.ForRun::sequence).containsExactly(1, 2);
  }

  @Test
  void mergeFollowsTheLocationsThatOneOfItsReadersHasReceived() throws IOException {
    TestNode lost = startNode();
    TestNode silent = startNode();
    TestNode rerun = startNode();
    List<BlockInfo> rerunBlocks = writeBlocks(rerun, 200);
    LocatedRun lostRun = locateRun(writeBlocks(lost, 200), 0, 100, lost);
    LocatedRun silentRun = locateRun(writeBlocks(silent, 200), 100, 100, silent);
    lost.close();
    silent.pauseRequests();
    ScriptedDriver driver =
        new ScriptedDriver(
            locateRun(rerunBlocks, 0, 100, rerun), locateRun(rerunBlocks, 100, 100, rerun));

    try (ReadSession session = startNode().getStorage().openReadSession(LEASE.jobId(), driver)) {
      RecordReader first = session.openRuns(List.of(lostRun), allocateBuffer(1 << 16), 100);
      RecordReader second = session.openRuns(List.of(silentRun), allocateBuffer(1 << 16), 100);
      assertRecords(first, List.of(lostRun), 100);
      assertRecords(second, List.of(silentRun), 100);

      assertThat(session.getReplicaFailures())
          .extracting(ReplicaFailure::address)
          .as("holders for which a reader has waited a timeout")
          .doesNotContain(silent.getAddress());
    }
    silent.resumeRequests();
  }

  @Test
  void leavesAHolderThatHasBecomeSuspectWithoutATimeout() throws IOException {
    TestNode silent = startNode();
    TestNode other = startNode();
    TestNode reader = startNode();
    List<BlockInfo> blocks = writeBlocks(silent, 100);
    storeBlock(other, blocks.getFirst(), silent);
    List<LocatedRun> runs = List.of(locateStream(blocks, silent, other));
    silent.pauseRequests();

    try (ReadSession session = openSession(reader)) {
      RecordReader records = session.openRuns(runs, allocateBuffer(1 << 16), 100);
      var failuresAtSwitch = new CompletableFuture<List<ReplicaFailure>>();
      other.streamFilter =
          stream -> {
            failuresAtSwitch.complete(session.getReplicaFailures());
            return stream;
          };
      reader.suspectAddresses.add(silent.getAddress());
      assertRecords(records, runs, 100);

      assertThat(failuresAtSwitch).isCompletedWithValue(List.of());
    }
    silent.resumeRequests();
  }

  @Test
  void asksItsDriverAboutSilentHoldersThatAreNotSuspect() throws IOException {
    TestNode live = startNode();
    List<BlockInfo> blocks = writeBlocks(live, 1000);
    List<LocatedRun> runs = new ArrayList<>();
    List<LocatedRun> relocated = new ArrayList<>();
    List<TestNode> silentNodes = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      silentNodes.add(startNode());
      storeBlock(silentNodes.getLast(), blocks.getFirst(), live);
      silentNodes.getLast().pauseRequests();
      runs.add(locateRun(blocks, 100L * index, 100, silentNodes.getLast(), live));
      relocated.add(locateRun(blocks, 100L * index, 100, live));
    }
    ScriptedDriver driver = new ScriptedDriver(relocated.toArray(LocatedRun[]::new));

    try (ReadSession session = startNode().getStorage().openReadSession(LEASE.jobId(), driver)) {
      for (LocatedRun run : runs) {
        assertRecords(
            session.openRuns(List.of(run), allocateBuffer(1 << 16), 100), List.of(run), 100);
      }
    }

    assertThat(silentNodes.getLast().getRequests(OpenRead.class)).isEmpty();
    silentNodes.forEach(TestNode::resumeRequests);
  }

  /** Answers each wait with the same locations. */
  private static final class ScriptedDriver implements AttemptControl {
    final List<AttemptWait.ForRun> waits = new ArrayList<>();
    private final List<LocatedRun> locations;

    ScriptedDriver(LocatedRun... locations) {
      this.locations = List.of(locations);
    }

    @Override
    public void checkCancellation() {}

    @Override
    public boolean canAwaitUpdates() {
      return true;
    }

    @Override
    public AttemptUpdate awaitUpdate(AttemptWait wait) {
      waits.add((AttemptWait.ForRun) wait);
      return new AttemptUpdate(1, locations);
    }
  }

  @Test
  void readsAnyRangeOfARawBlock() throws IOException {
    TestNode holder = startNode();
    Random random = new Random(1);
    byte[] content = new byte[1_500_000];
    random.nextBytes(content);
    holder.getStorage().storeRawBlock(LEASE, 1, new ByteArrayInputStream(new byte[10]));
    assertThat(holder.getStorage().storeRawBlock(LEASE, 1, new ByteArrayInputStream(content)))
        .isEqualTo(content.length);
    assertThat(holder.listFiles()).hasSize(1);

    for (TestNode node : List.of(holder, startNode())) {
      try (ReadSession session = openSession(node)) {
        for (int count = 0; count < 20; count++) {
          int start = random.nextInt(content.length);
          int end = count == 0 ? content.length : random.nextInt(start, content.length);
          byte[] actual = new byte[end - start];
          session.readRawBlock(1, holder.getAddress(), start, MemorySegment.ofArray(actual));
          assertThat(actual).isEqualTo(Arrays.copyOfRange(content, start, end));
        }
      }
    }
  }
}
