package com.bilwater.winnow.server.storage;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockList;
import com.bilwater.winnow.protocol.message.BlockMessage.DeleteBlocks;
import com.bilwater.winnow.protocol.message.BlockMessage.GetRawBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.ListBlocks;
import com.bilwater.winnow.protocol.message.BlockMessage.PutRawBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.RawBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.RelayBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.RelayPending;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreBlock;
import com.bilwater.winnow.protocol.message.BlockMessage.StoreOutcome;
import com.bilwater.winnow.protocol.message.BlockMessage.VerifyBlock;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.Message.Ack;
import com.bilwater.winnow.protocol.message.Message.Failure;
import com.bilwater.winnow.protocol.message.ReplicaFailure;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.replication.BlockCopier;
import com.bilwater.winnow.server.storage.replication.BroadcastCache;
import com.bilwater.winnow.server.storage.store.BlockDirectory;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockStore;
import com.bilwater.winnow.server.storage.store.BlockSyncer;
import com.bilwater.winnow.server.storage.store.BlockVerifier;
import com.bilwater.winnow.server.storage.store.BlockWriter;
import com.bilwater.winnow.server.storage.store.BufferPool;
import com.bilwater.winnow.server.storage.store.CapLedger;
import com.bilwater.winnow.server.storage.store.DiskReadMeter;
import com.bilwater.winnow.server.storage.store.FileRangeReader;
import com.bilwater.winnow.server.storage.store.MissingBlockException;
import com.bilwater.winnow.server.storage.store.PageStreams;
import com.bilwater.winnow.server.storage.store.RawBlocks;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import com.bilwater.winnow.server.storage.store.StoredBlock;
import com.bilwater.winnow.server.storage.store.Waits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Serves {@link BlockMessage} requests. Each call blocks its own thread, for a bounded time. */
final class BlockRequestHandler {
  /**
   * Beyond this many replicas of a job, further copies leave the page cache after their fsync. The
   * scans of so large a job run where its blocks were written. See journal/page-cache.md.
   */
  private static final int MAX_CACHED_REPLICA_COUNT = 32;

  private static final Duration STORE_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMillis(500);
  private static final Duration VERIFICATION_DURATION = Duration.ofSeconds(1);
  private static final int MAX_RAW_MESSAGE_BYTES = 8 << 20;

  private final StorageEnvironment environment;
  private final BlockStore store;
  private final BlockCopier copier;
  private final BlockSyncer syncer;
  private final BlockVerifier verifier;
  private final BroadcastCache broadcastCache;
  private final BufferPool buffers;
  private final DiskReadMeter readMeter = new DiskReadMeter(NodeRuntime.getCurrent()::getTimeNanos);

  BlockRequestHandler(
      StorageEnvironment environment,
      BlockStore store,
      BlockCopier copier,
      BlockSyncer syncer,
      BlockVerifier verifier,
      BroadcastCache broadcastCache,
      BufferPool buffers) {
    this.environment = environment;
    this.store = store;
    this.copier = copier;
    this.syncer = syncer;
    this.verifier = verifier;
    this.broadcastCache = broadcastCache;
    this.buffers = buffers;
  }

  Message handleRequest(BlockMessage request) throws IOException {
    try {
      return dispatchRequest(request);
    } catch (MissingBlockException e) {
      return new Failure(new Reason(ErrorCode.BLOCK_UNAVAILABLE, String.valueOf(e.getMessage())));
    } catch (WinnowException e) {
      return new Failure(e.getReason());
    }
  }

  private Message dispatchRequest(BlockMessage message) throws IOException {
    return switch (message) {
      case ListBlocks(JobLease lease) -> {
        environment.checkLease(lease);
        verifier.awaitRecovery(RECOVERY_TIMEOUT);
        yield store.listBlocks(lease);
      }
      case DeleteBlocks request -> {
        environment.checkLease(request.lease());
        BlockList keptBlocks = store.deleteBlocks(request);
        yield keptBlocks.blocks().isEmpty() && keptBlocks.unusableRecordsByBlockId().isEmpty()
            ? new Ack()
            : keptBlocks;
      }
      case VerifyBlock(long jobId, long blockId, int checksum) -> {
        StoredBlock block = store.getBlock(new BlockKey(jobId, blockId));
        verifier.verifyBlock(block);
        yield checkBlock(block, checksum);
      }
      case BlockMessage.CheckBlock(long jobId, long blockId, int checksum) ->
          checkBlock(store.getBlock(new BlockKey(jobId, blockId)), checksum);
      case BlockMessage.PurgeQuarantine _ -> store.purgeQuarantine();
      case BlockMessage.VerifyReplicas request ->
          verifier.verifyReplicas(request, VERIFICATION_DURATION);
      case RelayBlock request -> {
        environment.checkLease(request.lease());
        Future<StoreOutcome> transfer = broadcastCache.cacheBlock(request);
        yield Waits.awaitCompletion(transfer, BroadcastCache.POLL_INTERVAL)
            ? transfer.resultNow()
            : new RelayPending();
      }
      case StoreBlock request -> storeBlock(request);
      case BlockMessage.SetShare(JobLease lease, CapShare share) -> {
        environment.checkLease(lease);
        CapLedger ledger = store.getDirectory().getLedger();
        ledger.applyShare(lease.jobId(), share);
        yield new BlockMessage.ShareApplied(ledger.getChargedRecords(lease.jobId()));
      }

      case PutRawBlock request -> putRawBlock(request);
      case GetRawBlock(long jobId, long blockId) -> getRawBlock(new BlockKey(jobId, blockId));
      default ->
          throw new WinnowException(
              ErrorCode.INVALID_PARAMETER,
              message.getClass().getSimpleName() + " is not a request");
    };
  }

  private Message checkBlock(StoredBlock block, int expectedChecksum) throws IOException {
    verifier.confirmBlock(block, expectedChecksum);
    return new BlockMessage.BlockVerified(verifier.getChecksum(block));
  }

  private StoreOutcome storeBlock(StoreBlock request) throws IOException {
    environment.checkLease(request.lease());
    BlockKey key = new BlockKey(request.lease().jobId(), request.blockId());
    store.recordStoreRequest(key, request.sequence());
    StoredBlock existing = adoptReplica(key, request);
    if (existing != null) {
      if (request.durable()
          && hasManyReplicas(key)
          && environment.getActivity(request.lease()) == JobActivity.READING_INPUT) {
        evictFromFastDisk(existing);
      }
      return new StoreOutcome(true, List.of());
    }

    List<String> sources = new ArrayList<>(request.sourceAddresses());
    boolean expectedLocally = sources.remove(environment.getAddress());
    CapShare share = request.share();
    if (share != null) {
      store.getDirectory().getLedger().applyShare(key.jobId(), share);
    }
    Future<StoreOutcome> copy =
        copier.copyBlock(
            request.lease(),
            key.blockId(),
            request.checksum(),
            request.cappedRecords(),
            sources,
            switch (request.priority()) {
              case COMMIT -> StreamPriority.COMMIT;
              case REPAIR -> StreamPriority.REPAIR;
              case BACKGROUND -> StreamPriority.BACKGROUND;
            },
            request.durable() && hasManyReplicas(key));
    awaitDisk(key, copy);
    List<ReplicaFailure> failures = new ArrayList<>(copy.resultNow().replicaFailures());
    StoredBlock block = adoptReplica(key, request);
    if (block == null && expectedLocally) {
      failures.add(new ReplicaFailure(key.blockId(), environment.getAddress(), true));
    } else if (block != null && request.durable() && hasManyReplicas(key)) {
      store.getDirectory().evictBlock(block);
    }
    return new StoreOutcome(block != null, failures, block == null && copy.resultNow().refused());
  }

  private boolean hasManyReplicas(BlockKey key) {
    return store.countReplicas(key.jobId()) > MAX_CACHED_REPLICA_COUNT;
  }

  /**
   * Saves a loading worker the CPU time of fresh pages, if it can read {@code block} again fast.
   */
  private void evictFromFastDisk(StoredBlock block) throws IOException {
    BlockDirectory directory = store.getDirectory();
    long byteCount = block.getInfo().byteCount();
    if (byteCount >= WriteGrant.BLOCK_BYTES / 2
        && readMeter.isFast(
            byteCount,
            () -> {
              directory.evictBlock(block);
              verifier.verifyBlock(block);
            })) {
      block.setEvictedAfterScans(true);
      directory.evictBlock(block);
    }
  }

  /** Returns the intact replica, if there is one, after the fsync that {@code request} asks for. */
  private @Nullable StoredBlock adoptReplica(BlockKey key, StoreBlock request) throws IOException {
    StoredBlock block = store.findBlock(key);
    if (block == null) {
      return null;
    }
    try {
      if (block.isVerified()) {
        store.openBlock(block).file().close();
      } else {
        verifier.verifyBlock(block);
      }
      verifier.confirmBlock(block, request.checksum());
    } catch (MissingBlockException e) {
      return null;
    }
    block.markReplica();
    if (request.durable()) {
      awaitDisk(key, syncer.syncBlock(block));
    }
    if (!block.isVerified()) {
      // The file was rewritten after a failed fsync.
      try {
        verifier.verifyBlock(block);
      } catch (MissingBlockException e) {
        return null;
      }
    }
    return block.equals(store.findBlock(key)) ? block : null;
  }

  private Message putRawBlock(PutRawBlock request) throws IOException {
    environment.checkLease(request.lease());
    try (BufferPool.Buffer buffer = buffers.acquireBuffer();
        BlockWriter writer = store.getOrCreateWriter(request.lease(), request.blockId(), false)) {
      if (writer != null) {
        RawBlocks.writeBlock(new ByteArrayInputStream(request.bytes()), buffer.segment(), writer);
      }
    }
    return new Ack();
  }

  private Message getRawBlock(BlockKey key) throws IOException {
    try (BufferPool.Buffer buffer = buffers.acquireBuffer()) {
      return store.readBlock(
          store.getBlock(key),
          (file, trailer) -> {
            if (trailer.getKind() != BlockKind.RAW
                || trailer.getRecordCount() > MAX_RAW_MESSAGE_BYTES) {
              throw new WinnowException(
                  ErrorCode.INVALID_PARAMETER,
                  "Expected %s to be raw and at most %d bytes"
                      .formatted(key, MAX_RAW_MESSAGE_BYTES));
            }
            byte[] bytes = new byte[(int) trailer.getRecordCount()];
            PageStreams.transferPages(
                key,
                0,
                new FileRangeReader(file, 0, trailer.getPageBytes()),
                buffer.segment(),
                (start, pages) ->
                    RawBlocks.copyPayload(pages, start, MemorySegment.ofArray(bytes), 0));
            return new RawBlock(bytes);
          });
    }
  }

  private static void awaitDisk(BlockKey key, Future<?> operation) throws IOException {
    if (!Waits.awaitCompletion(operation, STORE_TIMEOUT)) {
      throw new IOException("Storing %s took over %d s".formatted(key, STORE_TIMEOUT.toSeconds()));
    }
  }
}
