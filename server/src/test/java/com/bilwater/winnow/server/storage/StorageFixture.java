package com.bilwater.winnow.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.Message.Failure;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Storage nodes on loopback, a driver that only issues grants, and verifiable records. */
public abstract class StorageFixture {
  public static final JobLease LEASE = new JobLease(7, 1);
  public static final List<ColumnType> TYPES = List.of(ColumnType.INT64, ColumnType.INT64);

  private static final long BLOCK_ID_ORIGIN = 1L << 32;
  private static final TransportOptions OPTIONS = TransportOptions.createDefault(false);

  @TempDir Path directory;

  public final List<DriverMessage.RequestGrant> grantRequests = new CopyOnWriteArrayList<>();

  /** Sent in place of the next allocations. */
  public final LinkedBlockingQueue<Message> driverReplies = new LinkedBlockingQueue<>();

  public volatile long maxBlockRecords = Long.MAX_VALUE;
  public volatile long shareRecords = Long.MAX_VALUE / 2;
  public volatile long writeBufferRecords = Long.MAX_VALUE;
  public volatile int maxPageRecords = Integer.MAX_VALUE;

  private final ClusterCredentials credentials = ClusterCredentials.generateInMemory();
  final RpcClient<Message> client = RpcClient.create(Message.class, credentials, OPTIONS);
  private final List<TestNode> nodes = new ArrayList<>();
  private final AtomicLong lastBlockId = new AtomicLong(BLOCK_ID_ORIGIN);
  private final AtomicLong lastShareVersion = new AtomicLong();
  private volatile List<String> targetAddresses = List.of();
  private RpcServer<Message> driver;

  @BeforeEach
  void startDriver() throws IOException {
    driver = bindServer();
    driver.start(
        request -> {
          grantRequests.add((DriverMessage.RequestGrant) request);
          Message reply = driverReplies.poll();
          return reply != null ? reply : issueGrant();
        });
  }

  private Message issueGrant() {
    CapShare share = new CapShare(lastShareVersion.incrementAndGet(), shareRecords, 0);
    List<WriteGrant.Range> ranges =
        targetAddresses.stream()
            .map(
                address ->
                    new WriteGrant.Range(
                        lastBlockId.incrementAndGet(),
                        1,
                        new WriteGrant.Target(new Holder(address, 1), share),
                        List.of()))
            .toList();
    return new DriverMessage.GrantIssued(
        new WriteGrant(
            share.version(),
            share,
            ranges,
            1,
            maxBlockRecords,
            maxPageRecords,
            writeBufferRecords,
            false,
            false));
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(TestNode::close);
    stopDriver();
    client.close();
  }

  public void stopDriver() {
    driver.close();
  }

  public TestNode startNode() throws IOException {
    nodes.add(new TestNode(directory.resolve("node" + nodes.size()), bindServer(), client));
    return nodes.getLast();
  }

  /** Each reply of the driver allocates one block on each of {@code targets}. */
  public TaskOutputWriter openOutput(TestNode writer, TestNode... targets) {
    targetAddresses = getAddresses(targets);
    return writer
        .getStorage()
        .openOutput(
            AttemptOwner.createFixed(LEASE, "127.0.0.1:" + driver.getPort(), null),
            1,
            null,
            () -> {});
  }

  /** Writes records 0 to {@code recordCount} on {@code node}. */
  public List<BlockInfo> writeBlocks(TestNode node, int recordCount) {
    return writeOutput(node, 0, recordCount).streams().getFirst().blocks();
  }

  /** Makes the next blocks repeat the ids of the first ones, as another catalog does. */
  void restartBlockIds() {
    lastBlockId.set(BLOCK_ID_ORIGIN);
  }

  /** Writes {@code recordCount} records from {@code offset} on. */
  TaskOutput writeOutput(TestNode node, long offset, int recordCount) {
    try (TaskOutputWriter output = openOutput(node, node)) {
      writeRecords(
          output.startRun(
              maxBlockRecords == Long.MAX_VALUE && maxPageRecords == Integer.MAX_VALUE
                  ? OutputKind.ROUND_STATE
                  : OutputKind.ROUND_RECORDS,
              0),
          offset,
          recordCount,
          4096);
      return output.finishOutput(new byte[0]);
    }
  }

  public static void writeRecords(
      RecordWriter writer, long offset, int recordCount, int batchSize) {
    RecordBatch batch = new RecordBatch(TYPES, batchSize);
    for (int start = 0; start < recordCount; start += batchSize) {
      batch.setRowCount(Math.min(batchSize, recordCount - start));
      for (int row = 0; row < batch.getRowCount(); row++) {
        batch.getLongs(0)[row] = offset + start + row;
        batch.getLongs(1)[row] = Hashing.mixBits(offset + start + row);
      }
      writer.writeBatch(batch);
    }
  }

  public static StoreOutcome storeBlock(TestNode target, BlockInfo block, TestNode... sources) {
    return (StoreOutcome) target.sendRequest(createStoreRequest(block, sources));
  }

  public static StoreBlock createStoreRequest(BlockInfo block, TestNode... sources) {
    return new StoreBlock(LEASE, block.blockId(), getAddresses(sources), true, 0, block.checksum());
  }

  public static List<String> getAddresses(TestNode... holders) {
    return Stream.of(holders).map(TestNode::getAddress).toList();
  }

  public static LocatedRun locateRun(
      List<BlockInfo> blocks, long offset, long count, TestNode... holders) {
    List<BlockSlice> slices = new ArrayList<>();
    long blockOffset = 0;
    for (BlockInfo block : blocks) {
      long start = Math.max(offset, blockOffset);
      long end = Math.min(offset + count, blockOffset + block.recordCount());
      if (start < end) {
        slices.add(
            new BlockSlice(
                block.blockId(),
                start - blockOffset,
                end - start,
                getAddresses(holders),
                block.checksum()));
      }
      blockOffset += block.recordCount();
    }
    return new LocatedRun(new Run(1, 0, OutputKind.ROUND_STATE, offset, count, 0, 0), slices);
  }

  public static LocatedRun locateStream(List<BlockInfo> blocks, TestNode... holders) {
    return locateRun(blocks, 0, blocks.stream().mapToLong(BlockInfo::recordCount).sum(), holders);
  }

  public static ReadSession openSession(TestNode node) {
    return node.getStorage().openReadSession(LEASE.jobId(), () -> {});
  }

  public static MemorySegment allocateBuffer(int byteCount) {
    return Arena.ofAuto().allocate(byteCount);
  }

  /** Reads and checks {@code run} on {@code node}, and returns the replica failures. */
  public static List<ReplicaFailure> readRun(TestNode node, LocatedRun run) {
    try (ReadSession session = openSession(node)) {
      MemorySegment buffer = allocateBuffer(TaskContext.MIN_READ_BUFFER_BYTES);
      assertRecords(session.openRuns(List.of(run), buffer, Long.MAX_VALUE), List.of(run), 4096);
      return session.getReplicaFailures();
    }
  }

  public static void assertRecords(RecordReader reader, List<LocatedRun> runs, int batchSize) {
    RecordBatch batch = new RecordBatch(TYPES, batchSize);
    for (LocatedRun run : runs) {
      long offset = run.run().offset();
      long end = offset + run.run().recordCount();
      while (offset < end) {
        offset += assertNextBatch(reader, batch, offset);
        if (Hashing.mixBits(offset) % 2 == 0) {
          reader.releaseBatch();
        }
      }
      assertThat(offset).as("end of the run").isEqualTo(end);
    }
    assertThat(reader.readBatch(batch)).isFalse();
  }

  /** Reads a batch, checks that it has the records from {@code offset} on, and returns its size. */
  public static int assertNextBatch(RecordReader reader, RecordBatch batch, long offset) {
    assertThat(reader.readBatch(batch)).isTrue();
    assertThat(reader.getBatchOffset()).isEqualTo(offset);
    int count = batch.getRowCount();
    long[] expected = LongStream.range(offset, offset + count).toArray();
    assertThat(Arrays.copyOf(batch.getLongs(0), count)).isNotEmpty().isEqualTo(expected);
    assertThat(Arrays.copyOf(batch.getLongs(1), count))
        .isEqualTo(LongStream.of(expected).map(Hashing::mixBits).toArray());
    return count;
  }

  public static void assertFailure(Message reply, ErrorCode code) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.reason().code()).isEqualTo(code));
  }

  public static void assertThrowsCode(ErrorCode code, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            WinnowException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  private RpcServer<Message> bindServer() throws IOException {
    return RpcServer.bind("127.0.0.1:0", Message.class, credentials, OPTIONS);
  }

  /**
   * Returns {@code stream} without the calls whose method name and arguments {@code filter}
   * rejects.
   */
  @SuppressWarnings("unchecked")
  protected static MessageStream<Message> interceptCalls(
      MessageStream<Message> stream, BiPredicate<String, Object[]> filter) {
    InvocationHandler handler =
        (_, method, arguments) ->
            filter.test(method.getName(), arguments) ? method.invoke(stream, arguments) : null;
    return (MessageStream<Message>)
        Proxy.newProxyInstance(
            MessageStream.class.getClassLoader(), new Class<?>[] {MessageStream.class}, handler);
  }
}
