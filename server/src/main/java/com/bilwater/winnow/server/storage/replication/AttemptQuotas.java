package com.bilwater.winnow.server.storage.replication;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives out the block ids and records of one attempt's quotas, and has each finished block
 * replicated. Not thread-safe.
 */
public final class AttemptQuotas {
  /** A smaller share of a quota's first block is not worth a file. */
  private static final int MIN_BLOCK_DIVISOR = 4;

  /**
   * The next block of a stream. The writer ends it at {@code maxRecords} or at about {@link
   * BlockQuota#BLOCK_BYTES}, and never leaves it empty.
   *
   * @param writeBufferRecords the most capped records that may wait for a remote write
   */
  public record Allocation(
      long blockId, String address, long maxRecords, int maxPageRecords, long writeBufferRecords) {}

  private static final class Usage {
    final BlockQuota quota;
    final @Nullable OutputKind kind;
    final long writeBufferRecords;
    int blockCount;
    long freeRecords;
    int openBlockCount;

    /** Whether no further block may be opened. */
    boolean sealed;

    /** Creates the usage of a quota for the stream of {@code kind}, or for all if it is null. */
    Usage(BlockQuota quota, @Nullable OutputKind kind, long writeBufferRecords) {
      this.quota = quota;
      this.kind = kind;
      this.writeBufferRecords = writeBufferRecords;
      freeRecords = quota.recordCount();
    }

    boolean canOpenBlock(OutputKind blockKind) {
      long minRecords = Math.min(quota.recordCount(), quota.maxBlockRecords()) / MIN_BLOCK_DIVISOR;
      return !sealed
          && (kind == null || kind == blockKind)
          && blockCount < quota.blockCount()
          && (!blockKind.isCapped() || freeRecords > minRecords);
    }
  }

  private record OpenBlock(Usage usage, long reservedRecords) {}

  private final JobLease lease;
  private final String driverAddress;
  private final long attemptId;
  private final OutputReplicator replicator;
  private final List<Usage> usages = new ArrayList<>();
  private final Map<OutputKind, OpenBlock> openBlocks = new EnumMap<>(OutputKind.class);
  private final List<DriverMessage.WrittenBlock> unreportedBlocks = new ArrayList<>();
  private final List<Long> unreportedQuotaIds = new ArrayList<>();
  private int requestCount;

  /**
   * Starts with {@code quota}, unless {@code freeDiskBytes} shows that the driver has overestimated
   * the local disk.
   */
  public AttemptQuotas(
      JobLease lease,
      String driverAddress,
      long attemptId,
      @Nullable BlockQuota quota,
      long freeDiskBytes,
      OutputReplicator replicator) {
    this.lease = lease;
    this.driverAddress = driverAddress;
    this.attemptId = attemptId;
    this.replicator = replicator;
    if (quota != null) {
      usages.add(new Usage(quota, null, 0));
      usages.getFirst().sealed = freeDiskBytes < quota.blockCount() * BlockQuota.BLOCK_BYTES;
    }
  }

  /**
   * Opens the next block of a stream, or returns null if that requires a {@link #createRequest}.
   */
  public @Nullable Allocation openBlock(OutputKind kind) {
    for (Usage usage : usages) {
      if (usage.canOpenBlock(kind)) {
        BlockQuota quota = usage.quota;
        long reservedRecords =
            kind.isCapped() ? Math.min(usage.freeRecords, quota.maxBlockRecords()) : 0;
        usage.freeRecords -= reservedRecords;
        usage.openBlockCount++;
        openBlocks.put(kind, new OpenBlock(usage, reservedRecords));
        return new Allocation(
            quota.firstBlockId() + usage.blockCount++,
            quota.target().address(),
            kind.isCapped() ? reservedRecords : Long.MAX_VALUE,
            kind.isCapped()
                ? Math.clamp(reservedRecords, 1, quota.maxPageRecords())
                : Integer.MAX_VALUE,
            usage.writeBufferRecords);
      }
    }
    return null;
  }

  /** Records that the open block of {@code kind} is complete. */
  public void finishBlock(OutputKind kind, BlockInfo info) {
    OpenBlock block = requireNonNull(openBlocks.remove(kind));
    Usage usage = block.usage();
    usage.openBlockCount--;
    usage.freeRecords += kind.isCapped() ? block.reservedRecords() - info.recordCount() : 0;
    DriverMessage.WrittenBlock written = new DriverMessage.WrittenBlock(kind, info);
    unreportedBlocks.add(written);
    if (!kind.isShuffle() && !usage.quota.successors().isEmpty()) {
      replicator.replicateBlock(lease, driverAddress, usage.quota, written);
    }
    closeQuotas(_ -> false);
  }

  /** Gives up the quotas that {@code kind} has exhausted, and returns the request for more. */
  public DriverMessage.RequestQuota createRequest(OutputKind kind) {
    closeQuotas(usage -> usage.kind == null || usage.kind == kind);
    return new DriverMessage.RequestQuota(
        lease,
        attemptId,
        kind,
        requestCount,
        List.copyOf(unreportedBlocks),
        List.copyOf(unreportedQuotaIds));
  }

  /** Applies the reply to the last request. */
  public void addGrant(OutputKind kind, DriverMessage.QuotaGrant grant) {
    requestCount++;
    unreportedBlocks.clear();
    unreportedQuotaIds.clear();
    grant.quotas().forEach(quota -> usages.add(new Usage(quota, kind, grant.writeBufferRecords())));
  }

  /** Ends a successful attempt, whose blocks are all finished. Their copies continue. */
  public void finishOutput() {
    closeQuotas(_ -> true);
  }

  /** Stops the copies of the quotas that are not closed; the driver deletes them. */
  public void abortOutput() {
    usages.forEach(usage -> replicator.cancelQuota(lease, usage.quota));
    usages.clear();
  }

  /**
   * Seals the quotas that match {@code filter}, and closes the sealed ones without an open block.
   */
  private void closeQuotas(Predicate<Usage> filter) {
    for (Usage usage : List.copyOf(usages)) {
      usage.sealed |= filter.test(usage);
      if (usage.sealed && usage.openBlockCount == 0) {
        usages.remove(usage);
        unreportedQuotaIds.add(usage.quota.firstBlockId());
        replicator.closeQuota(lease, usage.quota);
      }
    }
  }
}
