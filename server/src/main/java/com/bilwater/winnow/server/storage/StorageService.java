package com.bilwater.winnow.server.storage;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.transport.FrameHandler;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.server.storage.read.ReadStreamHandler;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.storage.replication.BlockCopier;
import com.bilwater.winnow.server.storage.replication.BroadcastCache;
import com.bilwater.winnow.server.storage.replication.GrantCursor;
import com.bilwater.winnow.server.storage.replication.OutputReplicator;
import com.bilwater.winnow.server.storage.replication.PeerHealth;
import com.bilwater.winnow.server.storage.replication.ReplicaClient;
import com.bilwater.winnow.server.storage.replication.RpcReplicationEnvironment;
import com.bilwater.winnow.server.storage.replication.WriteStreamHandler;
import com.bilwater.winnow.server.storage.store.AttemptControl;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockSyncer;
import com.bilwater.winnow.server.storage.store.BlockVerifier;
import com.bilwater.winnow.server.storage.store.BlockWriter;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.storage.store.FileScanner;
import com.bilwater.winnow.server.storage.store.RawBlocks;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import com.bilwater.winnow.server.storage.write.BlockSinks;
import com.bilwater.winnow.server.storage.write.GrantClient;
import com.bilwater.winnow.server.storage.write.StreamWriter;
import com.bilwater.winnow.server.storage.write.TaskOutputWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's storage: its blocks, the requests for them, and the readers and writers of its tasks.
 * Thread-safe.
 *
 * <p>Native buffers are allocated on first use. With one slot they total at most 6 MiB, plus 1.5
 * MiB for remote writers, and 512 KiB for each open output stream and each raw read in progress.
 */
public final class StorageService implements FrameHandler<Message>, AutoCloseable {
  private static final int REQUEST_BUFFER_COUNT = 8;

  private static final int UPLOAD_BUFFER_COUNT = 15;
  private static final int DIRECT_BUFFER_BYTES = 1 << 20;

  private final StorageEnvironment environment;
  private final RpcClient<Message> rpcClient;
  private final PeerHealth peerHealth;
  private final BlockStore store;
  private final BlockCopier copier;
  private final BlockSyncer syncer;
  private final BlockVerifier verifier;
  private final FileScanner scanner;
  private final BroadcastCache broadcastCache;
  private final BlockRequestHandler requestHandler;
  private final ReadStreamHandler readHandler;
  private final WriteStreamHandler writeHandler;
  private final RpcReplicationEnvironment replicationEnvironment;
  private final OutputReplicator replicator;
  private final Set<AttemptBuffers> openBuffers = ConcurrentHashMap.newKeySet();
  private final BufferPool uploadBuffers =
      new BufferPool(RawBlocks.PAGE_BYTES, UPLOAD_BUFFER_COUNT);

  /** Bounded by the number of running tasks; a limit here could deadlock tasks with two streams. */
  private final BufferPool taskBuffers =
      new BufferPool(StreamWriter.BUFFER_BYTES, Integer.MAX_VALUE);

  /**
   * Opens or creates {@code blockDirectory} and recovers its blocks.
   *
   * @param maxDiskBytes the limit on the total size of the block files
   * @param slotCount the number of tasks that the worker runs at once
   * @param spareBytes the native memory that copies may use for larger buffers. Those for direct
   *     I/O take half as much again
   */
  public StorageService(
      Path blockDirectory,
      long maxDiskBytes,
      int slotCount,
      long spareBytes,
      StorageEnvironment environment,
      RpcClient<Message> rpcClient)
      throws IOException {
    this.environment = environment;
    this.rpcClient = rpcClient;
    int threadCount = Math.min(3 * slotCount + 1, 32);
    BufferPool requestBuffers = new BufferPool(PageFormat.MAX_PAGE_BYTES, REQUEST_BUFFER_COUNT);
    peerHealth = new PeerHealth(environment);
    store = new BlockStore(new BlockDirectory(blockDirectory, maxDiskBytes), environment);
    BufferPool directBuffers =
        new BufferPool(
            DIRECT_BUFFER_BYTES,
            Math.clamp(spareBytes / 2 / DIRECT_BUFFER_BYTES, 0, 2 * threadCount));
    copier =
        new BlockCopier(store, this::createReplicaClient, threadCount, spareBytes, directBuffers);
    syncer =
        new BlockSyncer(
            store,
            2 * threadCount,
            file -> DurableFiles.syncChannel(file, false, DurableFiles.Purpose.BLOCK));
    verifier = new BlockVerifier(store, requestBuffers, BlockVerifier.SCRUB_INTERVAL);
    writeHandler = new WriteStreamHandler(store, environment, threadCount + 2);
    readHandler = new ReadStreamHandler(store, verifier, directBuffers);
    scanner = new FileScanner(store, verifier, syncer);
    broadcastCache = new BroadcastCache(store, copier, rpcClient, peerHealth);
    replicationEnvironment =
        new RpcReplicationEnvironment(rpcClient, environment, request -> handleRequest(request));
    replicator = new OutputReplicator(replicationEnvironment);
    requestHandler =
        new BlockRequestHandler(
            environment, store, copier, syncer, verifier, broadcastCache, requestBuffers);
  }

  /** Serves a request. A rejection is a {@link Failure} reply. */
  public Message handleRequest(BlockMessage request) throws IOException {
    return requestHandler.handleRequest(request);
  }

  /** Serves a writer's request for a replica. */
  public Message storeOutput(TaskMessage.StoreOutput store) throws IOException {
    return replicator.declinesCopy(store)
        ? new TaskMessage.CopyDeclined()
        : handleRequest(store.request());
  }

  @Override
  public StreamHandler<Message> acceptStream(Message request, MessageStream<Message> stream) {
    return switch (request) {
      case BlockMessage.OpenRead read -> readHandler.acceptStream(read, stream);
      case BlockMessage.OpenWrite write -> writeHandler.acceptStream(write, stream);
      default -> FrameHandler.super.acceptStream(request, stream);
    };
  }

  /**
   * Starts the reads of an attempt or a download.
   *
   * @param control checked on the reading thread for each page and while it waits
   */
  public ReadSession openReadSession(long jobId, AttemptControl control) {
    var localBlocks = new ReadSession.LocalBlocks(store, verifier, environment.getAddress());
    return new ReadSession(
        jobId, control, createReplicaClient(), localBlocks, broadcastCache, taskBuffers);
  }

  /**
   * Starts the output of an attempt.
   *
   * @param checkCancellation called for each batch and while the writer waits for a grant
   */
  public TaskOutputWriter openOutput(
      AttemptOwner owner, long attemptId, @Nullable WriteGrant grant, Runnable checkCancellation) {

    return new TaskOutputWriter(
        new GrantCursor(owner, attemptId, grant, getFreeBytes(), replicator),
        new GrantClient(checkCancellation, rpcClient),
        new BlockSinks(owner, store, environment.getAddress(), createReplicaClient()),
        taskBuffers,
        checkCancellation);
  }

  /** Keeps the listing under {@code lease} from aborting the open blocks of {@code attempts}. */
  public void transferWriters(JobLease lease, List<AdoptionMessage.RunningAttempt> attempts) {
    attempts.stream()
        .flatMap(attempt -> attempt.ranges().stream())
        .filter(range -> range.target().getAddress().equals(environment.getAddress()))
        .forEach(range -> store.transferWriters(lease, range.firstBlockId(), range.blockCount()));
  }

  /** Charges the buffers of {@code attempt} until the result is closed. */
  public AttemptBuffers reserveBuffers(JobLease lease, Attempt attempt, TaskOutputWriter output) {
    AttemptBuffers buffers =
        new AttemptBuffers(
            store.getDirectory().getLedger(),
            lease.jobId(),
            attempt,
            output::getWriteBufferRecords,
            openBuffers::remove);
    openBuffers.add(buffers);
    return buffers;
  }

  /** Returns the most capped records that the running attempts of a job may hold. Takes no lock. */
  public long countBufferedRecords(long jobId) {
    return openBuffers.stream()
        .filter(buffers -> buffers.getJobId() == jobId)
        .mapToLong(AttemptBuffers::countRecords)
        .sum();
  }

  /**
   * Stores all of {@code input}, at most 256 MiB, as a raw block without fsync. It replaces an
   * earlier copy.
   *
   * @return the number of bytes read
   * @throws IOException if {@code input} fails
   */
  public long storeRawBlock(JobLease lease, long blockId, InputStream input) throws IOException {
    environment.checkLease(lease);
    try (BufferPool.Buffer buffer = uploadBuffers.acquireBuffer();
        BlockWriter writer = store.createWriter(lease, blockId)) {
      return RawBlocks.writeBlock(input, buffer.segment(), writer);
    }
  }

  /** Returns the jobs with blocks or other state here, including those with a retained result. */
  public Set<Long> getJobIds() {
    return store.getJobIds();
  }

  /** Returns the number of a job's complete blocks, except cached broadcast blocks. */
  public int countReplicas(long jobId) {
    return store.countReplicas(jobId);
  }

  /**
   * Finds the files that have disappeared, and retries the reads and deletions that have failed.
   */
  public void scanFiles() {
    scanner.scanFiles();
  }

  /** Deletes a fenced job's blocks, complete or not, except {@code retainedBlockIds}. */
  public void retireJob(long jobId, Collection<Long> retainedBlockIds) {
    store.retireJob(jobId, retainedBlockIds.stream().sorted().toList());
  }

  /** Returns the highest id of a job with state here, including quarantined files, or 0. */
  public long getHighestJobId() {
    return LongStream.concat(
            getJobIds().stream().mapToLong(Long::longValue),
            store
                .getDirectory()
                .getQuarantine()
                .streamBlocks()
                .mapToLong(block -> block.getKey().jobId()))
        .max()
        .orElse(0);
  }

  /**
   * Tags new files for a catalog that may be another one than before, and offers the quarantined
   * files to it.
   */
  public void attachCatalog(long upgradeId) {
    store.attachCatalog(upgradeId);
  }

  public void deleteQuarantinedFiles() throws IOException {
    var _ = store.purgeQuarantine();
  }

  /** Throws unless every block file is durably deleted. */
  public void requireNoBlockFiles() throws IOException {
    store.getDirectory().requireNoBlockFiles();
  }

  public long getStoredBytes() {
    return store.getDirectory().getUsedBytes();
  }

  public long getFreeBytes() {
    return store.getDirectory().getFreeBytes();
  }

  public long getSignedFreeBytes() {
    return store.getDirectory().getSignedFreeBytes();
  }

  /**
   * Returns a value that is equal for the workers of this host that share their free space, or 0.
   */
  public long getFileSystemId() {
    long deviceId = store.getDirectory().getSharedDeviceId();
    String address = environment.getAddress();
    return deviceId == 0
        ? 0
        : Hashing.deriveKey(deviceId, address.substring(0, address.lastIndexOf(':')).hashCode());
  }

  /** Returns the jobs that lost a block to corruption, until {@link #clearDamagedJobIds}. */
  public List<Long> getDamagedJobIds() {
    return store.getDamagedJobIds();
  }

  /** Returns how often the replicas have changed without a request. */
  public long getDamageCount() {
    return store.getDamageCount();
  }

  public void clearDamagedJobIds(List<Long> jobIds) {
    store.clearDamagedJobIds(jobIds);
  }

  /** Stops background work and deletes incomplete blocks. */
  @Override
  public void close() {
    verifier.close();
    copier.close();
    replicationEnvironment.close();
    syncer.close();
    store.getWriters().forEach(BlockWriter::close);
  }

  private ReplicaClient createReplicaClient() {
    return new ReplicaClient(rpcClient, peerHealth);
  }
}
