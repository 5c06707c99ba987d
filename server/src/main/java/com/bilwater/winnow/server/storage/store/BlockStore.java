package com.bilwater.winnow.server.storage.store;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.io.DiskPermit;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks of one worker, complete or being written. A block becomes visible when its writer
 * finishes, and disappears when it is deleted or found corrupt.
 *
 * <p>The store keeps about 150 bytes of heap per block and no open file. It never accesses the disk
 * while it holds its lock.
 */
public final class BlockStore {
  private static final Logger LOG = LoggerFactory.getLogger(BlockStore.class);

  private final BlockDirectory directory;
  private final StorageEnvironment environment;
  private final Map<Long, JobBlocks> jobs = new HashMap<>();
  private final Set<Long> damagedJobIds = new TreeSet<>();
  private long damageCount;

  private static final class JobBlocks {
    final Map<Long, StoredBlock> blocks = new TreeMap<>();
    final Map<Long, BlockWriter> writers = new HashMap<>();
    final BlockRequestOrder requestOrder = new BlockRequestOrder();

    /**
     * Files that are no replicas, but may be the last durable ones: those that were absent or
     * unreadable, and the older files of a block. They stay and are read again.
     */
    final Map<Long, StoredBlock> unreadableBlocksByFileNumber = new HashMap<>();

    /** The epoch of the last driver that listed the blocks. */
    int listedEpoch;
  }

  /** Reads an open block file. */
  @FunctionalInterface
  public interface FileOperation<T> {
    T applyTo(FileChannel file, BlockTrailer trailer) throws IOException;
  }

  /** An open block file, which the caller closes, and its verified trailer. */
  public record OpenBlock(FileChannel file, BlockTrailer trailer) {}

  public BlockStore(BlockDirectory directory, StorageEnvironment environment) throws IOException {
    this.directory = directory;
    this.environment = environment;
    for (StoredBlock block : directory.recoverBlocks(this::addUnreadableBlock)) {
      BlockKey key = block.getKey();
      Map<Long, StoredBlock> blocks = getJob(key.jobId()).blocks;
      StoredBlock duplicate = blocks.put(key.blockId(), block);
      if (duplicate != null) {
        // Either file may be the only intact or fsynced one, until the newer one has proven both.
        boolean newer = block.getSequenceNumber() > duplicate.getSequenceNumber();
        blocks.put(key.blockId(), newer ? block : duplicate);
        StoredBlock older = newer ? duplicate : block;
        getJob(key.jobId()).unreadableBlocksByFileNumber.put(older.getFileNumber(), older);
      }
    }
  }

  private synchronized void addUnreadableBlock(StoredBlock block) {
    getJob(block.getKey().jobId()).unreadableBlocksByFileNumber.put(block.getFileNumber(), block);
    reportDamage(block.getKey().jobId());
  }

  private synchronized void reportDamage(long jobId) {
    damagedJobIds.add(jobId);
    damageCount++;
  }

  /** Makes the drivers list the blocks again, so that they stop charging an unusable file. */
  synchronized void reportReleasedFile() {
    damageCount++;
  }

  /** Returns how often a replica was discarded, or an unusable file was restored or released. */
  public synchronized long getDamageCount() {
    return damageCount;
  }

  synchronized List<StoredBlock> getUnreadableBlocks() {
    return jobs.values().stream()
        .flatMap(job -> job.unreadableBlocksByFileNumber.values().stream())
        .toList();
  }

  /**
   * Replaces {@code unreadableBlock} with {@code verifiedBlock}, unless the store has a newer file.
   */
  synchronized void restoreBlock(StoredBlock unreadableBlock, StoredBlock verifiedBlock) {
    BlockKey key = verifiedBlock.getKey();
    JobBlocks job = jobs.get(key.jobId());
    if (job != null
        && !job.blocks.containsKey(key.blockId())
        && !job.writers.containsKey(key.blockId())
        && job.unreadableBlocksByFileNumber.remove(
            unreadableBlock.getFileNumber(), unreadableBlock)) {
      job.blocks.put(key.blockId(), verifiedBlock);
      directory.chargeFile(verifiedBlock);
      directory.addUsedBytes(
          verifiedBlock.getInfo().byteCount() - unreadableBlock.getInfo().byteCount());
      reportDamage(key.jobId());
    }
  }

  /** Stops charging the size of an absent file, which is still looked for. */
  synchronized void releaseAbsentFile(StoredBlock block) {
    BlockKey key = block.getKey();
    JobBlocks job = jobs.get(key.jobId());
    long fileNumber = block.getFileNumber();
    StoredBlock emptyBlock =
        new StoredBlock(
            key.jobId(), new BlockInfo(key.blockId(), 0, 0, false), fileNumber, false, false);
    if (job != null && job.unreadableBlocksByFileNumber.replace(fileNumber, block, emptyBlock)) {
      directory.addUsedBytes(-block.getInfo().byteCount());
      directory.chargeFile(emptyBlock);
      if (block.getInfo().byteCount() > 0) {
        reportReleasedFile();
      }
    }
  }

  void deleteUnreadableBlock(StoredBlock block) {
    synchronized (this) {
      JobBlocks job = jobs.get(block.getKey().jobId());
      if (job == null || !job.unreadableBlocksByFileNumber.remove(block.getFileNumber(), block)) {
        return;
      }
    }
    deleteOrQuarantineFile(block);
    reportReleasedFile();
  }

  public BlockDirectory getDirectory() {
    return directory;
  }

  public synchronized @Nullable StoredBlock findBlock(BlockKey key) {
    JobBlocks job = jobs.get(key.jobId());
    return job == null ? null : job.blocks.get(key.blockId());
  }

  public StoredBlock getBlock(BlockKey key) throws MissingBlockException {
    StoredBlock block = findBlock(key);
    if (block == null) {
      throw new MissingBlockException(key);
    }
    return block;
  }

  /**
   * Opens a block's file. One that is absent, unreadable, truncated or of another block is
   * discarded.
   */
  public OpenBlock openBlock(StoredBlock block) throws IOException {
    try {
      return openFile(block);
    } catch (UnreadableBlockException | CorruptBlockException | NoSuchFileException e) {
      throw discardBlock(block, e);
    } catch (IOException e) {
      // bin/winnow selects the untranslated messages of the C library.
      if (Thread.currentThread().isInterrupted()
          || e instanceof InterruptedIOException
          || String.valueOf(e.getMessage()).contains("Too many open files")) {
        throw e;
      }
      throw discardBlock(block, new UnreadableBlockException(e));
    }
  }

  /** Opens a block's file and verifies its trailer, without discarding it on failure. */
  OpenBlock openFile(StoredBlock block) throws IOException {
    FileChannel file;
    try (DiskPermit _ = DiskPermit.acquirePermit()) {
      file = directory.openFile(directory.getFilePath(block));
    }
    try {
      BlockTrailer trailer = BlockTrailer.readFrom(file);
      if (!trailer.getKey().equals(block.getKey())) {
        throw new CorruptBlockException("The file holds " + trailer.getKey());
      }
      return new OpenBlock(file, trailer);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Applies {@code operation} to a block, and discards the block if that finds it corrupt. */
  public <T> T readBlock(StoredBlock block, FileOperation<T> operation) throws IOException {
    OpenBlock open = openBlock(block);
    try (FileChannel file = open.file()) {
      return operation.applyTo(file, open.trailer());
    } catch (UnreadableBlockException | CorruptBlockException e) {
      throw discardBlock(block, e);
    }
  }

  /**
   * Reports a damaged block, deletes it unless it may be durable and is only absent or unreadable,
   * and returns the exception to throw.
   */
  public MissingBlockException discardBlock(StoredBlock block, IOException cause) {
    BlockKey key = block.getKey();
    boolean unreadable =
        (cause instanceof UnreadableBlockException || cause instanceof NoSuchFileException)
            && block.isPossiblyDurable();
    synchronized (this) {
      JobBlocks job = jobs.get(key.jobId());
      if (job == null || !job.blocks.remove(key.blockId(), block)) {
        return new MissingBlockException(key);
      }
      reportDamage(key.jobId());
      if (unreadable) {
        addUnreadableBlock(block);
      }
    }
    LOG.warn("Discarding damaged {}: {}", key, cause.toString());
    if (!unreadable) {
      directory.deleteFile(block);
    }
    return new MissingBlockException(key);
  }

  /** Starts writing a block, and aborts any earlier writer of it. */
  public BlockWriter createWriter(JobLease lease, long blockId) {
    BlockWriter writer = new BlockWriter(this, lease, blockId, false);
    BlockWriter previous;
    synchronized (this) {
      getJob(lease.jobId()).requestOrder.requireWritable(blockId);
      previous = getJob(lease.jobId()).writers.put(blockId, writer);
    }
    if (previous != null) {
      previous.close();
    }
    return checkLease(writer, lease);
  }

  /** Returns the current or a new writer of a block, or null if the block is complete. */
  public @Nullable BlockWriter getOrCreateWriter(JobLease lease, long blockId, boolean cacheOnly) {
    BlockWriter writer;
    synchronized (this) {
      JobBlocks job = getJob(lease.jobId());
      if (job.blocks.containsKey(blockId)) {
        return null;
      }
      writer = job.writers.get(blockId);
      if (writer != null) {
        return writer;
      }
      if (!cacheOnly) {
        job.requestOrder.requireWritable(blockId);
      }
      writer = new BlockWriter(this, lease, blockId, cacheOnly);
      job.writers.put(blockId, writer);
    }
    return checkLease(writer, lease);
  }

  /**
   * Returns the writer of the block of {@code request}, with a reservation of up to {@code
   * maxRecords}, or null if the share has no room for it.
   */
  public @Nullable BlockWriter tryOpenWriter(BlockMessage.OpenWrite request, long maxRecords) {
    BlockWriter writer = getOrCreateWriter(request.lease(), request.blockId(), false);
    directory.getLedger().applyShare(request.lease().jobId(), request.share());
    if (writer != null
        && request.minRecords() > 0
        && writer.reserveRecords(request.minRecords(), maxRecords) == 0) {
      writer.close();
      return null;
    }
    return writer;
  }

  /** Makes the block of {@code writer} visible, unless it was deleted while being written. */
  boolean publishBlock(BlockWriter writer, StoredBlock block) {
    StoredBlock previous;
    synchronized (this) {
      if (!removeWriter(writer)) {
        return false;
      }
      previous = getJob(block.getKey().jobId()).blocks.put(block.getKey().blockId(), block);
    }
    if (previous != null) {
      deleteOrQuarantineFile(previous);
    }
    return true;
  }

  synchronized boolean removeWriter(BlockWriter writer) {
    JobBlocks job = jobs.get(writer.getKey().jobId());
    return job != null && job.writers.remove(writer.getKey().blockId(), writer);
  }

  /**
   * Gives the open blocks among {@code blockCount} consecutive ids to the epoch of {@code lease}.
   */
  public synchronized void transferWriters(JobLease lease, long firstBlockId, int blockCount) {
    LongStream.range(firstBlockId, firstBlockId + blockCount)
        .mapToObj(getJob(lease.jobId()).writers::get)
        .filter(Objects::nonNull)
        .forEach(writer -> writer.raiseEpoch(lease.epoch()));
  }

  /** Returns a job's replicas. Afterwards no lower epoch can add or delete one. */
  public BlockMessage.BlockList listBlocks(JobLease lease) {
    List<BlockWriter> staleWriters;
    List<StoredBlock> replicas;
    Set<Long> unreadableIds;
    synchronized (this) {
      JobBlocks job = getJob(lease.jobId());
      job.listedEpoch = Math.max(job.listedEpoch, lease.epoch());
      staleWriters = removeValues(job.writers, writer -> writer.getEpoch() < lease.epoch());
      replicas = job.blocks.values().stream().filter(block -> !block.isCacheOnly()).toList();
      // A file whose absence is confirmed has no bytes.
      unreadableIds =
          job.unreadableBlocksByFileNumber.values().stream()
              .filter(block -> block.getInfo().byteCount() > 0)
              .map(block -> block.getKey().blockId())
              .collect(Collectors.toSet());
    }
    staleWriters.forEach(BlockWriter::close);
    return describeBlocks(
        lease.jobId(), replicas, unreadableIds, countUnusableRecords(lease.jobId(), _ -> true));
  }

  /** Returns {@link BlockMessage.BlockList#unusableRecordsByBlockId} for {@code blockIds}. */
  private synchronized Map<Long, Long> countUnusableRecords(long jobId, LongPredicate blockIds) {
    return Stream.concat(
            Stream.ofNullable(jobs.get(jobId))
                .flatMap(job -> job.unreadableBlocksByFileNumber.values().stream()),
            directory.listUndeletedBlocks(jobId).stream())
        .map(StoredBlock::getInfo)
        // An absent file has no bytes, and one that was unreadable at start has no record count.
        .filter(info -> info.byteCount() > 0 && (info.capped() || info.recordCount() == 0))
        .filter(info -> blockIds.test(info.blockId()))
        .collect(Collectors.toMap(BlockInfo::blockId, BlockInfo::recordCount, Long::sum));
  }

  private BlockMessage.BlockList describeBlocks(
      long jobId,
      List<StoredBlock> replicas,
      Set<Long> unreadableIds,
      Map<Long, Long> unusableRecords) {
    return new BlockMessage.BlockList(
        replicas.stream().map(this::describeBlock).toList(),
        replicas.stream()
            .filter(block -> block.isDurable() && directory.getTags().isOwned(block))
            .map(block -> block.getInfo().blockId())
            .collect(Collectors.toSet()),
        unreadableIds,
        unusableRecords,
        directory
            .getQuarantine()
            .streamBlocks()
            .map(StoredBlock::getKey)
            .filter(key -> key.jobId() == jobId && unusableRecords.containsKey(key.blockId()))
            .map(BlockKey::blockId)
            .collect(Collectors.toSet()));
  }

  /** Omits the checksum of a file that is not owned, so that the catalog has to name it. */
  private BlockInfo describeBlock(StoredBlock block) {
    return directory.getTags().isOwned(block)
        ? block.getInfo()
        : block.getInfo().withChecksum(BlockInfo.UNKNOWN_CHECKSUM);
  }

  public synchronized void recordStoreRequest(BlockKey key, long sequence) {
    getJob(key.jobId()).requestOrder.recordStore(key.blockId(), sequence);
  }

  /** Returns the replicas that are kept because {@code request} lists them as irreplaceable. */
  public BlockMessage.BlockList deleteBlocks(BlockMessage.DeleteBlocks request) {
    JobLease lease = request.lease();
    Set<Long> blockIds = new HashSet<>(request.blockIds());
    List<StoredBlock> keptBlocks = new ArrayList<>();
    BlockRequestOrder order;
    synchronized (this) {
      JobBlocks job = getJob(lease.jobId());
      order = job.requestOrder;
      for (long blockId : request.irreplaceableIds()) {
        StoredBlock block = job.blocks.get(blockId);
        if (block != null && !block.isCacheOnly()) {
          keptBlocks.add(block);
          blockIds.remove(blockId);
          order.recordStore(blockId, request.sequence());
        }
      }
      order.recordDeletions(blockIds, request.sequence());
    }
    removeMatching(
            lease,
            blockId -> blockIds.contains(blockId) && order.isDeleted(blockId),
            Set.copyOf(request.irreplaceableIds()),
            false)
        .forEach(this::deleteOrQuarantineFile);
    return describeBlocks(
        lease.jobId(),
        keptBlocks,
        Set.of(),
        countUnusableRecords(lease.jobId(), Set.copyOf(request.blockIds())::contains));
  }

  /** Deletes everything of a job except the replicas of the ascending {@code retainedBlockIds}. */
  public void retireJob(long jobId, List<Long> retainedBlockIds) {
    directory.getLedger().removeShare(jobId);
    removeMatching(
            new JobLease(jobId, Integer.MAX_VALUE),
            id -> Collections.binarySearch(retainedBlockIds, id) < 0,
            Set.of(),
            true)
        .forEach(this::deleteOrQuarantineFile);
  }

  private void deleteOrQuarantineFile(StoredBlock block) {
    if (directory.getTags().isOwned(block)) {
      directory.deleteFile(block);
    } else {
      directory.quarantineFile(block);
    }
  }

  /**
   * Quarantines a file that lacks {@code expectedChecksum}. It may have displaced the expected one,
   * so the block's other quarantined files return.
   */
  void rejectBlock(StoredBlock block, int expectedChecksum) {
    BlockKey key = block.getKey();
    synchronized (this) {
      JobBlocks job = jobs.get(key.jobId());
      if (job == null || !job.blocks.remove(key.blockId(), block)) {
        return;
      }
    }
    LOG.warn(
        "Quarantining {}, whose checksum is not the catalog's; check this worker's mount", key);
    directory.quarantineFile(block);
    releaseQuarantinedFiles(
        other ->
            other.getKey().equals(key)
                && (!other.getInfo().hasChecksum()
                    || other.getInfo().checksum() == expectedChecksum));
    reportDamage(key.jobId());
  }

  /** Tags new files for a catalog that may be another one, and offers it the quarantined files. */
  public void attachCatalog(long upgradeId) {
    if (directory.getTags().setUpgradeId(upgradeId)) {
      Stream.concat(getBlocks().stream(), getUnreadableBlocks().stream())
          .forEach(block -> block.setConfirmed(false));
    }
    releaseQuarantinedFiles(_ -> true);
    removeDisplacingFiles().forEach(directory::quarantineFile);
  }

  /**
   * Removes the files that another catalog wrote beside a file of the same block. They would hide
   * that file from a catalog that does not know the block's checksum yet.
   */
  private synchronized List<StoredBlock> removeDisplacingFiles() {
    CatalogTags tags = directory.getTags();
    Set<BlockKey> displacedKeys =
        getUnreadableBlocks().stream()
            .filter(block -> !tags.isForeign(block))
            .map(StoredBlock::getKey)
            .collect(Collectors.toSet());
    List<StoredBlock> displacingBlocks =
        Stream.concat(getBlocks().stream(), getUnreadableBlocks().stream())
            .filter(block -> tags.isForeign(block) && displacedKeys.contains(block.getKey()))
            .toList();
    for (StoredBlock block : displacingBlocks) {
      JobBlocks job = getJob(block.getKey().jobId());
      job.blocks.remove(block.getKey().blockId(), block);
      job.unreadableBlocksByFileNumber.remove(block.getFileNumber(), block);
    }
    return displacingBlocks;
  }

  /** Leaves the files to the next {@link FileScanner} pass. */
  private void releaseQuarantinedFiles(Predicate<StoredBlock> filter) {
    for (StoredBlock block : directory.getQuarantine().releaseFiles(filter)) {
      block.setConfirmed(false);
      directory.addUsedBytes(block.getInfo().byteCount());
      addUnreadableBlock(block);
    }
  }

  public BlockMessage.QuarantinePurged purgeQuarantine() throws IOException {
    BlockMessage.QuarantinePurged purged = directory.getQuarantine().deleteFiles();
    if (purged.fileCount() > 0) {
      reportReleasedFile();
    }
    return purged;
  }

  public synchronized Set<Long> getJobIds() {
    return new TreeSet<>(jobs.keySet());
  }

  public synchronized int countReplicas(long jobId) {
    JobBlocks job = jobs.get(jobId);
    return job == null
        ? 0
        : (int) job.blocks.values().stream().filter(block -> !block.isCacheOnly()).count();
  }

  public synchronized List<StoredBlock> getBlocks() {
    return jobs.values().stream().flatMap(job -> job.blocks.values().stream()).toList();
  }

  /** Returns the job's possibly durable replicas with ids below {@code blockIdLimit}, in order. */
  synchronized List<StoredBlock> getDurableReplicas(long jobId, long blockIdLimit) {
    JobBlocks job = jobs.get(jobId);
    return job == null
        ? List.of()
        : job.blocks.values().stream()
            .filter(block -> block.getInfo().blockId() < blockIdLimit && block.isPossiblyDurable())
            .toList();
  }

  public synchronized List<BlockWriter> getWriters() {
    return jobs.values().stream().flatMap(job -> job.writers.values().stream()).toList();
  }

  public synchronized List<Long> getDamagedJobIds() {
    return List.copyOf(damagedJobIds);
  }

  public synchronized void clearDamagedJobIds(List<Long> jobIds) {
    jobIds.forEach(damagedJobIds::remove);
  }

  /** The check follows the registration, so a concurrent fence cannot miss the writer. */
  private BlockWriter checkLease(BlockWriter writer, JobLease lease) {
    try {
      environment.checkLease(lease);
      return writer;
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  /** Aborts the matching writers, and returns the matching blocks, whose files remain. */
  private List<StoredBlock> removeMatching(
      JobLease lease, LongPredicate blockIds, Set<Long> irreplaceableIds, boolean retiring) {
    List<BlockWriter> writers;
    List<StoredBlock> blocks;
    synchronized (this) {
      JobBlocks job = jobs.get(lease.jobId());
      if (job == null) {
        return List.of();
      }
      if (lease.epoch() < job.listedEpoch) {
        throw new WinnowException(
            ErrorCode.STALE_EPOCH, lease + " is superseded by epoch " + job.listedEpoch);
      }
      writers = removeValues(job.writers, writer -> blockIds.test(writer.getKey().blockId()));
      Predicate<StoredBlock> deletable =
          block ->
              blockIds.test(block.getKey().blockId())
                  && !(irreplaceableIds.contains(block.getKey().blockId())
                      && block.isPossiblyDurable());
      blocks = removeValues(job.blocks, deletable.or(block -> retiring && block.isCacheOnly()));
      blocks.addAll(removeValues(job.unreadableBlocksByFileNumber, deletable));
      if (retiring
          && job.blocks.isEmpty()
          && job.unreadableBlocksByFileNumber.isEmpty()
          && job.writers.isEmpty()) {
        jobs.remove(lease.jobId());
      }
    }
    writers.forEach(BlockWriter::close);
    return blocks;
  }

  private JobBlocks getJob(long jobId) {
    return jobs.computeIfAbsent(jobId, _ -> new JobBlocks());
  }

  private static <V> List<V> removeValues(Map<Long, V> map, Predicate<V> condition) {
    List<V> removed = new ArrayList<>();
    map.values().removeIf(value -> condition.test(value) && removed.add(value));
    return removed;
  }
}
