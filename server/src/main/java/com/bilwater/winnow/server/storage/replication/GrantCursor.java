package com.bilwater.winnow.server.storage.replication;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.WriteGrant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives out the block ids and targets of one attempt's grants, and has each finished block
 * replicated. Not thread-safe.
 */
public final class GrantCursor {
  /**
   * The next block of a stream, if its target admits it. The writer ends it with its reservation or
   * at about {@link WriteGrant#BLOCK_BYTES}, and never leaves it empty.
   */
  public record Allocation(WriteGrant grant, int rangeIndex, long blockId, OutputKind kind) {
    public WriteGrant.Range getRange() {
      return grant.ranges().get(rangeIndex);
    }

    public String getAddress() {
      return getRange().target().getAddress();
    }

    public long getMaxRecords() {
      return kind.isCapped() ? grant.maxBlockRecords() : Long.MAX_VALUE;
    }

    public BlockMessage.OpenWrite createRequest(JobLease lease) {
      WriteGrant.Target target = getRange().target();
      return new BlockMessage.OpenWrite(
          lease,
          target.holder().incarnation(),
          blockId,
          target.share(),
          kind.isCapped() ? grant.minBlockRecords() : 0,
          getMaxRecords(),
          0);
    }
  }

  private final AttemptOwner owner;
  private final long attemptId;
  private final OutputReplicator replicator;
  private final Map<OutputKind, Allocation> openBlocks = new EnumMap<>(OutputKind.class);
  private final List<WriteGrant> openGrants = new ArrayList<>();
  private final Map<Long, AttemptOwner.Driver> issuersByGrantId = new HashMap<>();
  private final Set<String> refusingAddresses = new HashSet<>();
  private final List<DriverMessage.WrittenBlock> unreportedBlocks = new ArrayList<>();
  private final List<Long> unreportedGrantIds = new ArrayList<>();
  private final List<Long> refusedBlockIds = new ArrayList<>();

  /** The only grant in which blocks may be opened. */
  private @Nullable WriteGrant currentGrant;

  private int[] usedCountsByRange = {};
  private volatile long writeBufferRecords;
  private int requestCount;

  /**
   * Starts with {@code grant}, unless {@code freeDiskBytes} shows that the driver has overestimated
   * the local disk.
   */
  public GrantCursor(
      AttemptOwner owner,
      long attemptId,
      @Nullable WriteGrant grant,
      long freeDiskBytes,
      OutputReplicator replicator) {
    this.owner = owner;
    this.attemptId = attemptId;
    this.replicator = replicator;
    if (grant != null && !grant.ranges().isEmpty()) {
      startGrant(owner.getFirstDriver(), grant);
      if (freeDiskBytes < grant.ranges().getFirst().blockCount() * WriteGrant.BLOCK_BYTES) {
        currentGrant = null;
      }
    }
  }

  /** Returns the most capped records of all streams that may wait for a remote write. */
  public long getWriteBufferRecords() {
    return writeBufferRecords;
  }

  /** Returns the block to try next, or null if that requires a {@link #createRequest}. */
  public @Nullable Allocation findAllocation(OutputKind kind) {
    WriteGrant grant = currentGrant;
    for (int index = 0; grant != null && index < grant.ranges().size(); index++) {
      WriteGrant.Range range = grant.ranges().get(index);
      if (usedCountsByRange[index] < range.blockCount()
          && !refusingAddresses.contains(range.target().getAddress())) {
        long blockId = range.firstBlockId() + usedCountsByRange[index];
        owner.recordBlockId(blockId);
        return new Allocation(grant, index, blockId, kind);
      }
    }
    return null;
  }

  /** Skips the target of {@code allocation} until the next grant. */
  public void recordRefusal(Allocation allocation) {
    refusingAddresses.add(allocation.getAddress());
    refusedBlockIds.add(allocation.blockId());
  }

  /** Records that the target of {@code allocation} has admitted it. */
  public void openBlock(Allocation allocation) {
    usedCountsByRange[allocation.rangeIndex()]++;
    openBlocks.put(allocation.kind(), allocation);
  }

  /** Records that the open block of {@code kind} is complete. */
  public void finishBlock(OutputKind kind, BlockInfo info) {
    Allocation allocation = requireNonNull(openBlocks.remove(kind));
    DriverMessage.WrittenBlock written = new DriverMessage.WrittenBlock(kind, info);
    unreportedBlocks.add(written);
    // A successor orders the copies of its predecessor's grants itself.
    AttemptOwner.Driver issuer = getIssuer(allocation.grant());
    if (!kind.isShuffle()
        && !allocation.getRange().copyTargets().isEmpty()
        && issuer.equals(owner.getDriver())) {
      replicator.replicateBlock(
          issuer.lease(), issuer.address(), allocation.grant(), allocation.getRange(), written);
    }
    closeUnusedGrants();
  }

  /** Gives up the current grant, and returns the request for another from {@code driver}. */
  public DriverMessage.RequestGrant createRequest(AttemptOwner.Driver driver, OutputKind kind) {
    currentGrant = null;
    closeUnusedGrants();
    return new DriverMessage.RequestGrant(
        driver.lease(),
        attemptId,
        kind,
        requestCount,
        List.copyOf(unreportedBlocks),
        List.copyOf(unreportedGrantIds),
        List.copyOf(refusedBlockIds));
  }

  /**
   * Applies the reply of {@code issuer} to the last request, unless the attempt has a new driver.
   */
  public void addGrant(AttemptOwner.Driver issuer, WriteGrant grant) {
    if (!owner.acceptGrant(issuer, grant)) {
      return;
    }
    requestCount++;
    unreportedBlocks.clear();
    unreportedGrantIds.clear();
    refusedBlockIds.clear();
    refusingAddresses.clear();
    startGrant(issuer, grant);
  }

  /** Ends a successful attempt, whose blocks are all finished. Their copies continue. */
  public void finishOutput() {
    currentGrant = null;
    closeUnusedGrants();
  }

  /** Stops the copies of the grants that are not closed; the driver deletes them. */
  public void abortOutput() {
    openGrants.forEach(grant -> replicator.cancelGrant(getIssuer(grant).lease(), grant));
    openGrants.clear();
  }

  /** Returns whether a successor driver can take the attempt over. */
  public boolean isTransferable() {
    return owner.isTransferable();
  }

  public AttemptOwner.Driver getDriver() {
    return owner.getDriver();
  }

  private AttemptOwner.Driver getIssuer(WriteGrant grant) {
    return requireNonNull(issuersByGrantId.get(grant.grantId()));
  }

  private void startGrant(AttemptOwner.Driver issuer, WriteGrant grant) {
    issuersByGrantId.put(grant.grantId(), issuer);
    currentGrant = grant;
    openGrants.add(grant);
    usedCountsByRange = new int[grant.ranges().size()];
    writeBufferRecords = grant.writeBufferRecords();
  }

  private void closeUnusedGrants() {
    for (WriteGrant grant : List.copyOf(openGrants)) {
      long grantId = grant.grantId();
      if ((currentGrant == null || currentGrant.grantId() != grantId)
          && openBlocks.values().stream().noneMatch(block -> block.grant().grantId() == grantId)) {
        openGrants.remove(grant);
        unreportedGrantIds.add(grantId);
        replicator.closeGrant(getIssuer(grant).lease(), grant);
      }
    }
  }
}
