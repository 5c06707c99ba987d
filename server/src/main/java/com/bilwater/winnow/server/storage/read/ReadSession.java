package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.page.PageDecoder;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.PageRange;
import com.bilwater.winnow.protocol.message.BlockMessage.ReadPages;
import com.bilwater.winnow.protocol.message.BlockMessage.RelayBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.BlockSlice;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.TaskWork.LocatedRun;
import com.bilwater.winnow.server.storage.replication.BroadcastCache;
import com.bilwater.winnow.server.storage.replication.ReplicaClient;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.storage.store.RawBlocks;
import com.bilwater.winnow.server.storage.store.Waits;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The reads of one attempt or download. However many readers are open, they share a bounded number
 * of concurrent requests.
 */
public final class ReadSession implements AutoCloseable {
  private static final int MAX_CONCURRENT_BROADCAST_BLOCKS = 9;
  private static final int MAX_SMALL_FETCH_RECORDS = 16 * 1024;
  private static final int MIN_SHARING_PEER_COUNT = 4;

  private final long jobId;
  private final Runnable cancellationCheck;
  private final ReplicaClient client;
  private final PageFetcher fetcher;
  private final BroadcastCache broadcastCache;
  private final BufferPool buffers;
  private final Map<PagePrefetcher, Long> extraRecordsByReader = new ConcurrentHashMap<>();
  private final Set<ReplicaFailure> broadcastFailures = ConcurrentHashMap.newKeySet();
  private final FetchExecutor fetchExecutor = new FetchExecutor();
  private final Set<String> contactedAddresses = ConcurrentHashMap.newKeySet();
  private final AtomicLong freePrefetchRecords = new AtomicLong();
  private double prefetchShare;

  public ReadSession(
      long jobId,
      Runnable cancellationCheck,
      ReplicaClient client,
      PageFetcher fetcher,
      BroadcastCache broadcastCache,
      BufferPool buffers) {
    this.jobId = jobId;
    this.cancellationCheck = cancellationCheck;
    this.client = client;
    this.fetcher = fetcher;
    this.broadcastCache = broadcastCache;
    this.buffers = buffers;
  }

  /**
   * Lets the open readers prefetch {@code recordCount} records beyond their own limits, in
   * proportion to their parts of {@code inputs}.
   */
  public void extendPrefetch(long recordCount, List<LocatedRun> inputs) {
    freePrefetchRecords.set(recordCount);
    prefetchShare = (double) recordCount / (double) Math.max(1, countCappedRecords(inputs));
  }

  /**
   * Opens the concatenation of {@code runs} and starts prefetching.
   *
   * @param buffer holds the largest page; other threads write to it until the reader is closed
   * @param maxBufferedRecords the prefetch limit; one page is buffered even if it is larger
   */
  public RecordReader openRuns(
      List<LocatedRun> runs, MemorySegment buffer, long maxBufferedRecords) {
    long extraRecords =
        Math.min(
            (long) (prefetchShare * (double) countCappedRecords(runs)), freePrefetchRecords.get());
    freePrefetchRecords.addAndGet(-extraRecords);
    long maxRecords = Math.min(maxBufferedRecords, Long.MAX_VALUE - extraRecords) + extraRecords;
    PagePrefetcher prefetcher = new PagePrefetcher(this, runs, buffer, maxRecords);
    extraRecordsByReader.put(prefetcher, extraRecords);
    prefetcher.startFetches();
    return new RunReader(this, prefetcher);
  }

  /**
   * Caches the blocks of {@code runs} through the trees of {@code relays}, and opens the runs.
   * Blocks that could not be cached are read from their replicas, and so are capped records, since
   * the driver does not account for the cache.
   */
  public RecordReader openBroadcast(
      JobLease lease, List<LocatedRun> runs, List<List<String>> relays, MemorySegment buffer) {
    Set<Long> blockIds = new HashSet<>();
    Deque<Future<StoreOutcome>> transfers = new ArrayDeque<>();
    for (LocatedRun run : runs) {
      for (BlockSlice slice : run.slices()) {
        if (!run.run().kind().isCapped() && blockIds.add(slice.blockId())) {
          awaitTransfers(transfers, MAX_CONCURRENT_BROADCAST_BLOCKS - 1);
          transfers.addLast(
              broadcastCache.cacheBlock(
                  new RelayBlock(
                      lease,
                      slice.blockId(),
                      relays.get(Math.floorMod(slice.blockId(), relays.size())),
                      slice.addresses())));
        }
      }
    }
    awaitTransfers(transfers, 0);
    return openRuns(runs, buffer, Long.MAX_VALUE);
  }

  /** Fills {@code target} with the bytes from {@code offset} on of a raw block. */
  public void readRawBlock(long blockId, String address, long offset, MemorySegment target) {
    long end = offset + target.byteSize();
    try (BufferPool.Buffer buffer = buffers.acquireBuffer();
        LocalPageReader localReader = fetcher.createLocalReader()) {
      MemorySegment pages = buffer.segment();
      long position = offset;
      while (position < end) {
        checkCancellation();
        ReadPages request =
            new ReadPages(
                jobId,
                blockId,
                position,
                end - position,
                pages.byteSize(),
                Long.MAX_VALUE,
                BlockInfo.UNKNOWN_CHECKSUM);
        PageRange range =
            fetcher.fetchPages(localReader, request, List.of(address), pages, _ -> {});
        Objects.checkIndex(position, range.getEndRecord());
        RawBlocks.copyPayload(
            pages.asSlice(0, range.byteCount()), range.firstRecord(), target, offset);
        position = range.getEndRecord();
      }
    }
  }

  /** Returns the column types of the first page of {@code slice}. */
  public List<ColumnType> readColumnTypes(BlockSlice slice) {
    try (BufferPool.Buffer buffer = buffers.acquireBuffer();
        LocalPageReader localReader = fetcher.createLocalReader()) {
      MemorySegment page = buffer.segment();
      ReadPages request =
          new ReadPages(
              jobId,
              slice.blockId(),
              slice.firstRecord(),
              1,
              page.byteSize(),
              Long.MAX_VALUE,
              slice.checksum());
      var _ = fetcher.fetchPages(localReader, request, slice.addresses(), page, _ -> {});
      return PageDecoder.readColumnTypes(page);
    }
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
    extraRecordsByReader.keySet().forEach(this::closePrefetcher);
  }

  long getJobId() {
    return jobId;
  }

  PageFetcher getFetcher() {
    return fetcher;
  }

  void checkCancellation() {
    cancellationCheck.run();
  }

  void closePrefetcher(PagePrefetcher prefetcher) {
    prefetcher.close();
    freePrefetchRecords.addAndGet(
        Objects.requireNonNullElse(extraRecordsByReader.remove(prefetcher), 0L));
  }

  boolean isLocal(BlockSlice slice) {
    return fetcher.isLocal(new BlockKey(jobId, slice.blockId()));
  }

  /** Notes that {@code slice} is about to be fetched; returns whether its holder is a new peer. */
  boolean recordContact(BlockSlice slice) {
    return !slice.addresses().isEmpty()
        && !isLocal(slice)
        && contactedAddresses.add(slice.addresses().getFirst());
  }

  /** Connects to the holder of a later slice, so that its handshake overlaps earlier fetches. */
  void connectAhead(BlockSlice slice) {
    if (recordContact(slice) && !client.isConnected(slice.addresses().getFirst())) {
      String address = slice.addresses().getFirst();
      ReadPages emptyRead =
          new ReadPages(
              jobId, slice.blockId(), slice.firstRecord(), 1, 0, 0, BlockInfo.UNKNOWN_CHECKSUM);
      fetchExecutor.executeForPeer(address, () -> client.probePeer(address, emptyRead));
    }
  }

  /** Starts a fetch. Small ones share a connection if other peers provide the concurrency. */
  void executeFetch(Runnable fetch, ReadPages request, List<String> addresses) {
    if (Math.min(request.recordCount(), request.maxRecords()) <= MAX_SMALL_FETCH_RECORDS
        && contactedAddresses.size() >= MIN_SHARING_PEER_COUNT
        && !addresses.isEmpty()) {
      fetchExecutor.executeForPeer(addresses.getFirst(), fetch);
    } else {
      fetchExecutor.execute(fetch);
    }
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
      StoreOutcome outcome = Waits.awaitResult(transfers.removeFirst(), cancellationCheck);
      broadcastFailures.addAll(outcome.replicaFailures());
    }
  }
}
