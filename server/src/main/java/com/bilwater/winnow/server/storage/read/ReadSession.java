package com.bilwater.winnow.server.storage.read;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.page.PageDecoder;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.protocol.message.AttemptWait;
import com.bilwater.winnow.protocol.message.BlockMessage.RelayBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.server.storage.replication.BroadcastCache;
import com.bilwater.winnow.server.storage.replication.ReplicaClient;
import com.bilwater.winnow.server.storage.replication.SliceStream;
import com.bilwater.winnow.server.storage.store.AttemptControl;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockVerifier;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.storage.store.RawBlocks;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reads of one attempt or download. */
public final class ReadSession implements AutoCloseable {
  private static final int MAX_CONCURRENT_BROADCAST_BLOCKS = 9;
  private static final long MAX_UNCACHED_RECORDS = 1 << 15;

  /** A reader that cannot use this many locations in a row is the one that is cut off. */
  private static final int MAX_WAITS_PER_RECORD = 2;

  /** A worker learns of a limited number of suspects, so it asks its driver about further ones. */
  private static final int TIMEOUTS_PER_REFRESH = 4;

  /** A wider merge is limited by the CPU time of its credits, and not by their round trips. */
  private static final int MAX_REFILLED_READERS = 64;

  private final long jobId;
  private final AttemptControl control;
  private final ReplicaClient client;
  private final LocalBlocks localBlocks;
  private final BroadcastCache broadcastCache;
  private final BufferPool buffers;
  private final Map<ChunkReader, Prefetch> prefetchesByReader =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private final Set<ReplicaFailure> broadcastFailures = ConcurrentHashMap.newKeySet();
  private final Map<Run, LocatedRun> relocationsByRun = new ConcurrentHashMap<>();
  private final Map<RunPosition, Integer> waitCountsByPosition = new ConcurrentHashMap<>();
  private final AtomicInteger waitCount = new AtomicInteger();
  private final AtomicLong freePrefetchRecords = new AtomicLong();
  private final AtomicLong unreadRecords = new AtomicLong();
  private long prefetchRecords;

  /** The records that a reader of {@code inputRecords} may hold beyond its own limit. */
  private record Prefetch(long inputRecords, long extraRecords) {}

  /** The blocks of the worker at {@code address}, on which the session runs. */
  public record LocalBlocks(BlockStore store, BlockVerifier verifier, String address) {}

  private record RunPosition(Run run, long offset) {}

  public ReadSession(
      long jobId,
      AttemptControl control,
      ReplicaClient client,
      LocalBlocks localBlocks,
      BroadcastCache broadcastCache,
      BufferPool buffers) {
    this.jobId = jobId;
    this.control = control;
    this.client = client;
    this.localBlocks = localBlocks;
    this.broadcastCache = broadcastCache;
    this.buffers = buffers;
  }

  /**
   * Lets the open readers prefetch {@code recordCount} records beyond their own limits, in
   * proportion to their parts of the {@code inputs} that no closed reader had.
   */
  public void extendPrefetch(long recordCount, List<LocatedRun> inputs) {
    freePrefetchRecords.set(recordCount);
    prefetchRecords = recordCount;
    unreadRecords.set(countCappedRecords(inputs));
  }

  /**
   * Opens the concatenation of {@code runs} and starts prefetching.
   *
   * @param buffer holds the largest page; other threads write to it until the reader is closed
   * @param maxBufferedRecords the prefetch limit; one page is buffered even if it is larger
   */
  public RecordReader openRuns(
      List<LocatedRun> runs, MemorySegment buffer, long maxBufferedRecords) {
    long inputRecords = countCappedRecords(runs);
    double share = (double) inputRecords / (double) Math.max(1, unreadRecords.get());
    long extraRecords =
        Math.min((long) (share * (double) prefetchRecords), freePrefetchRecords.get());
    freePrefetchRecords.addAndGet(-extraRecords);
    long maxRecords = Math.min(maxBufferedRecords, Long.MAX_VALUE - extraRecords) + extraRecords;
    ChunkReader reader = new ChunkReader(this, runs, buffer, maxRecords);
    prefetchesByReader.put(reader, new Prefetch(inputRecords, extraRecords));
    reader.startReading();
    return new RunReader(this, reader);
  }

  /**
   * Caches the blocks of {@code runs} through the trees of {@code relays}, and opens the runs.
   * Blocks that could not be cached are read from their replicas, and so are capped records, since
   * the driver does not account for the cache. A small broadcast without a relay is not worth a
   * file.
   */
  public RecordReader openBroadcast(
      JobLease lease, List<LocatedRun> runs, List<List<String>> relays, MemorySegment buffer) {
    boolean small =
        runs.stream().mapToLong(run -> run.run().recordCount()).sum() <= MAX_UNCACHED_RECORDS;
    Set<Long> blockIds = new HashSet<>();
    Deque<Future<StoreOutcome>> transfers = new ArrayDeque<>();
    for (LocatedRun run : runs) {
      for (BlockSlice slice : run.slices()) {
        List<String> blockRelays = relays.get(Math.floorMod(slice.blockId(), relays.size()));
        if (!run.run().kind().isCapped()
            && !(small && blockRelays.isEmpty())
            && blockIds.add(slice.blockId())) {
          awaitTransfers(transfers, MAX_CONCURRENT_BROADCAST_BLOCKS - 1);
          transfers.addLast(
              broadcastCache.cacheBlock(
                  new RelayBlock(lease, slice.blockId(), blockRelays, slice.addresses())));
        }
      }
    }
    awaitTransfers(transfers, 0);
    return openRuns(runs, buffer, Long.MAX_VALUE);
  }

  /** Fills {@code target} with the bytes from {@code offset} on of a raw block. */
  public void readRawBlock(long blockId, String address, long offset, MemorySegment target) {
    BlockSlice slice = new BlockSlice(blockId, offset, target.byteSize(), List.of(address));
    try (BufferPool.Buffer buffer = buffers.acquireBuffer();
        ChunkReader reader = createSliceReader(slice, buffer)) {
      for (ChunkReader.Chunk chunk; (chunk = reader.takeChunk()) != null; ) {
        checkCancellation();
        RawBlocks.copyPayload(
            chunk.pages(), chunk.streamOffset() - chunk.skippedRecords(), target, offset);
      }
    }
  }

  /** Returns the column types of the first page of {@code slice}. */
  public List<ColumnType> readColumnTypes(BlockSlice slice) {
    BlockSlice firstRecord =
        new BlockSlice(
            slice.blockId(), slice.firstRecord(), 1, slice.addresses(), slice.checksum());
    try (BufferPool.Buffer buffer = buffers.acquireBuffer();
        ChunkReader reader = createSliceReader(firstRecord, buffer)) {
      return PageDecoder.readColumnTypes(requireNonNull(reader.takeChunk()).pages());
    }
  }

  /** Returns a reader whose stream offsets are those within the block. */
  private ChunkReader createSliceReader(BlockSlice slice, BufferPool.Buffer buffer) {
    Run run = new Run(0, 0, OutputKind.ROUND_STATE, slice.firstRecord(), slice.recordCount(), 0, 0);
    return new ChunkReader(
        this, List.of(new LocatedRun(run, List.of(slice))), buffer.segment(), Long.MAX_VALUE);
  }

  /** Returns the replicas that could not be read, even if another one served the request. */
  public List<ReplicaFailure> getReplicaFailures() {
    return Stream.concat(broadcastFailures.stream(), client.getFailures().stream())
        .distinct()
        .toList();
  }

  /** Closes all readers. Afterwards no thread writes to their buffers. */
  @Override
  public void close() {
    listReaders().forEach(this::closeReader);
  }

  private List<ChunkReader> listReaders() {
    return List.of(prefetchesByReader.keySet().toArray(ChunkReader[]::new));
  }

  /**
   * Refills the windows of all readers when one must wait. The runs of a merge then wait for the
   * same round trip, and not one after another.
   */
  void refillWindows() {
    if (prefetchesByReader.size() <= MAX_REFILLED_READERS) {
      listReaders().forEach(ChunkReader::refillWindow);
    }
  }

  long getJobId() {
    return jobId;
  }

  void checkCancellation() {
    control.checkCancellation();
  }

  void closeReader(ChunkReader reader) {
    reader.close();
    Prefetch prefetch = prefetchesByReader.remove(reader);
    if (prefetch != null) {
      freePrefetchRecords.addAndGet(prefetch.extraRecords());
      unreadRecords.addAndGet(-prefetch.inputRecords());
    }
  }

  /** Returns a reader of the local replica, or null if there should be none. */
  @Nullable LocalPageReader openLocalReader(BlockSlice slice) {
    return isLocal(slice)
        ? new LocalPageReader(
            localBlocks.store(), localBlocks.verifier(), getKey(slice), slice.checksum())
        : null;
  }

  void recordLocalFailure(BlockSlice slice, IOException cause) {
    if (slice.addresses().contains(localBlocks.address())) {
      client.recordFailure(getKey(slice), localBlocks.address(), cause);
    }
  }

  SliceStream createStream(BlockSlice slice, long expectedBytes, SliceStream.Listener listener) {
    List<String> addresses = new ArrayList<>(slice.addresses());
    addresses.remove(localBlocks.address());
    return new SliceStream(
        client,
        getKey(slice),
        slice.withReplicas(addresses, slice.checksum()),
        StreamPriority.TASK,
        expectedBytes,
        listener);
  }

  /** Connects to the holder of a later slice, so that its handshake overlaps earlier reads. */
  void connectAhead(BlockSlice slice, long expectedBytes) {
    if (!slice.addresses().isEmpty() && !isLocal(slice)) {
      client.getRpcClient().openConnection(slice.addresses().getFirst(), expectedBytes);
    }
  }

  /** Returns the newest known location of {@code run}. */
  LocatedRun getLocation(LocatedRun run) {
    return relocationsByRun.isEmpty() ? run : relocationsByRun.getOrDefault(run.run(), run);
  }

  /**
   * Returns once {@link #getLocation} may be worth another try after {@code failure}, which it
   * throws if the driver cannot help.
   *
   * @param offset the records of the run that precede the unreadable block {@code blockId}
   */
  void awaitRelocation(LocatedRun run, long offset, long blockId, WinnowException failure) {
    if (!getLocation(run).equals(run)) {
      return;
    } else if (!control.canAwaitUpdates()
        || waitCountsByPosition.merge(new RunPosition(run.run(), offset), 1, Integer::sum)
            > MAX_WAITS_PER_RECORD) {
      throw failure;
    }
    awaitLocations(run, client.takeFailures(blockId));
  }

  /** Returns whether {@code reader} should call {@link #awaitLocations} without a failure. */
  boolean pollLocationRefresh(ChunkReader reader) {
    // The runs of other readers are unknown to the driver.
    return control.canAwaitUpdates()
        && prefetchesByReader.containsKey(reader)
        && client.pollTimeouts(TIMEOUTS_PER_REFRESH);
  }

  /** Waits for the location of {@code run}. The answer includes all runs with a silent holder. */
  void awaitLocations(LocatedRun run, List<ReplicaFailure> failures) {
    var wait = new AttemptWait.ForRun(run.run(), waitCount.incrementAndGet(), failures);
    List<LocatedRun> relocated;
    do {
      relocated = control.awaitUpdate(wait).relocatedRuns();
      relocated.forEach(located -> relocationsByRun.put(located.run(), located));
    } while (relocated.stream().noneMatch(located -> located.run().equals(run.run())));
    client.forgetUnreachable(getLocation(run).slices());
    var _ = client.pollTimeouts(1);
  }

  private boolean isLocal(BlockSlice slice) {
    return slice.addresses().contains(localBlocks.address())
        || localBlocks.store().findBlock(getKey(slice)) != null;
  }

  private BlockKey getKey(BlockSlice slice) {
    return new BlockKey(jobId, slice.blockId());
  }

  private static long countCappedRecords(List<LocatedRun> runs) {
    long recordCount = 0;
    for (LocatedRun run : runs) {
      recordCount += run.run().kind().isCapped() ? run.run().recordCount() : 0;
    }
    return recordCount;
  }

  private void awaitTransfers(Deque<Future<StoreOutcome>> transfers, int maxRemainingCount) {
    while (transfers.size() > maxRemainingCount) {
      StoreOutcome outcome = Waits.awaitResult(transfers.removeFirst(), control::checkCancellation);
      broadcastFailures.addAll(outcome.replicaFailures());
    }
  }
}
