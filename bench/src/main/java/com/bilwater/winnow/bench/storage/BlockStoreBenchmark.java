package com.bilwater.winnow.bench.storage;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.security.ClusterCredentials;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.RpcServer;
import com.bilwater.winnow.protocol.transport.TransportOptions;
import com.bilwater.winnow.server.storage.StorageService;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Measures each storage phase alone, on a ring of nodes in one process: every node writes weighted
 * edges, its neighbor reads them remotely, and both replicas are fsynced and deleted.
 */
public final class BlockStoreBenchmark {
  private static final List<ColumnType> TYPES =
      List.of(ColumnType.INT64, ColumnType.INT64, ColumnType.FLOAT64);
  private static final int BATCHES_PER_NODE = 3052;
  private static final int PASS_COUNT = 4;

  private BlockStoreBenchmark() {}

  /** Takes an empty directory on the disk to measure, and the node count. */
  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: BlockStoreBenchmark DIRECTORY STORE_COUNT");
      System.exit(2);
    }
    ClusterCredentials credentials = ClusterCredentials.generateInMemory();
    List<Node> nodes = new ArrayList<>();
    while (nodes.size() < Integer.parseInt(arguments[1])) {
      nodes.add(new Node(Path.of(arguments[0], "node" + nodes.size()), credentials));
    }
    System.out.printf(
        "%d edges%n",
        (long) nodes.size() * BATCHES_PER_NODE * RecordBatch.getMaxCapacity(TYPES.size()));
    for (int pass = 1; pass <= PASS_COUNT; pass++) {
      JobLease lease = new JobLease(pass, 1);
      measurePhase("write", nodes, (node, _) -> node.writeEdges(lease));
      measurePhase("local read", nodes, (node, _) -> node.readEdges(lease, node));
      measurePhase("remote read", nodes, (node, neighbor) -> node.readEdges(lease, neighbor));
      measurePhase(
          "copy and fsync", nodes, (node, neighbor) -> node.replicateBlocks(lease, neighbor));
      long storedBytes = nodes.stream().mapToLong(node -> node.storage.getStoredBytes()).sum();
      measurePhase("delete", nodes, (node, _) -> node.storage.retireJob(lease.jobId(), List.of()));
      System.out.printf("%.2f GB in both replicas%n", storedBytes / 1e9);
    }
    nodes.forEach(node -> node.server.close());
  }

  private static void measurePhase(String name, List<Node> nodes, BiConsumer<Node, Node> action) {
    Duration startCpu = getCpuTime();
    long startNanos = System.nanoTime();
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      Node neighbor = nodes.get((index + 1) % nodes.size());
      results.add(
          CompletableFuture.runAsync(
              () -> action.accept(node, neighbor), Thread.ofPlatform()::start));
    }
    results.forEach(CompletableFuture::join);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%s %.2f s (%.1f core-s); ", name, seconds, getCpuTime().minus(startCpu).toMillis() / 1e3);
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** A storage service that also answers its own block allocations. */
  private static final class Node implements StorageEnvironment {
    final RpcServer<Message> server;
    final RpcClient<Message> client;
    final StorageService storage;
    List<BlockInfo> blocks = List.of();

    Node(Path directory, ClusterCredentials credentials) throws IOException {
      TransportOptions options = TransportOptions.createDefault(false);
      server = RpcServer.bind("127.0.0.1:0", Message.class, credentials, options);
      client = RpcClient.create(Message.class, credentials, options);
      storage = new StorageService(directory, Long.MAX_VALUE, 1, 0, this, client);
      server.start(request -> handleRequest(request), storage);
    }

    Message handleRequest(Message request) throws IOException {

      return storage.handleRequest((BlockMessage) request);
    }

    void writeEdges(JobLease lease) {
      SplittableRandom random = new SplittableRandom(lease.jobId());
      RecordBatch batch = new RecordBatch(TYPES);
      Arrays.setAll(batch.getLongs(0), _ -> random.nextInt(1_000_000));
      Arrays.setAll(batch.getLongs(1), _ -> random.nextInt(1_000_000));
      Arrays.setAll(batch.getDoubles(2), _ -> random.nextInt(300_000) / 1e3);
      batch.setRowCount(batch.getCapacity());
      CapShare share = new CapShare(1, RecordCap.UNLIMITED.storedRecords(), 0);
      var target = new WriteGrant.Target(new Holder(getAddress(), 1), share);
      var range = new WriteGrant.Range((long) server.getPort() << 32, 256, target, List.of());
      WriteGrant grant =
          new WriteGrant(
              1, share, List.of(range), 1, Integer.MAX_VALUE, Integer.MAX_VALUE, 0, false, false);
      try (TaskOutputWriter output =
          storage.openOutput(
              AttemptOwner.createFixed(lease, getAddress(), grant), 1, grant, () -> {})) {
        RecordWriter writer = output.startRun(OutputKind.ROUND_RECORDS, 0);
        for (int count = 0; count < BATCHES_PER_NODE; count++) {
          writer.writeBatch(batch);
        }
        blocks = output.finishOutput(new byte[0]).streams().getFirst().blocks();
      }
    }

    void readEdges(JobLease lease, Node holder) {
      List<BlockSlice> slices =
          holder.blocks.stream()
              .map(
                  block ->
                      new BlockSlice(
                          block.blockId(), 0, block.recordCount(), List.of(holder.getAddress())))
              .toList();
      long unreadCount = slices.stream().mapToLong(BlockSlice::recordCount).sum();
      Run run = new Run(0, 0, OutputKind.ROUND_RECORDS, 0, unreadCount, 0, 0);
      MemorySegment buffer = Arena.ofAuto().allocate(TaskContext.SCAN_BUFFER_BYTES);
      RecordBatch batch = new RecordBatch(TYPES);
      try (ReadSession session = storage.openReadSession(lease.jobId(), () -> {})) {
        RecordReader reader =
            session.openRuns(List.of(new LocatedRun(run, slices)), buffer, Long.MAX_VALUE);
        while (reader.readBatch(batch)) {
          unreadCount -= batch.getRowCount();
        }
      }
      if (unreadCount != 0) {
        throw new IllegalStateException(unreadCount + " records were not read");
      }
    }

    void replicateBlocks(JobLease lease, Node target) {
      List<CompletableFuture<Message>> replies = new ArrayList<>();
      for (BlockInfo block : blocks) {
        StoreBlock request = new StoreBlock(lease, block.blockId(), List.of(getAddress()), true, 0);
        for (Node node : List.of(this, target)) {
          replies.add(client.callAsync(node.getAddress(), request, Duration.ofMinutes(1)));
        }
      }
      for (CompletableFuture<Message> reply : replies) {
        if (!(reply.join() instanceof StoreOutcome outcome && outcome.stored())) {
          throw new IllegalStateException("Replication failed: " + reply.join());
        }
      }
    }

    @Override
    public String getAddress() {
      return "127.0.0.1:" + server.getPort();
    }

    @Override
    public void checkLease(JobLease lease) {}

    @Override
    public boolean isSuspect(String address) {
      return false;
    }
  }
}
