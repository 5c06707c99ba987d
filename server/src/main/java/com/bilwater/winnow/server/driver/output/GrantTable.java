package com.bilwater.winnow.server.driver.output;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.CapShare;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import com.bilwater.winnow.server.policy.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Records the grants of attempts, and turns what writers report into blocks and replicas.
 *
 * <p>The targets of a grant enforce the cap themselves. If a writer does not report what it has
 * stored on one, that worker deletes every block of the grant that the driver does not count.
 */
public final class GrantTable {

  private final DriverContext context;
  private final BlockTable blocks;
  private final Placement placement;

  /** The grants whose copy targets may hold unreported blocks. */
  private final Map<Long, Grant> copyingGrantsById = new LinkedHashMap<>();

  private final Map<WorkerState, Integer> copyingGrantCounts = new HashMap<>();
  private long nextCheckMillis;

  /**
   * The ids of a range, and what it is expected to store.
   *
   * @param minRecords the capped records that each of its targets must be able to admit
   */
  public record RangeSize(
      int blockCount, int plannedBlockCount, long plannedRecords, long minRecords) {}

  GrantTable(DriverContext context, BlockTable blocks, Placement placement) {
    this.context = context;
    this.blocks = blocks;
    this.placement = placement;
  }

  /** Returns the number of grants whose copies {@code writer} has yet to report. */
  public int countCopyingGrants(WorkerState writer) {
    return copyingGrantCounts.getOrDefault(writer, 0);
  }

  /** Returns a new grant without ranges. */
  public Grant openGrant(AttemptOutput output) {
    Grant grant = new Grant(context.createId(), output);
    output.openGrants.add(grant);
    return grant;
  }

  /**
   * Appends a range on {@code target} to {@code grant}, and returns whether the share of {@code
   * target} has room for its planned records.
   *
   * @param copiesExpected whether the blocks are expected to be round output, which {@code
   *     copyTargets} share
   */
  public boolean addRange(
      Grant grant,
      WorkerState target,
      List<WorkerState> copyTargets,
      RangeSize size,
      boolean copiesExpected) {
    long firstBlockId = context.reserveIds(size.blockCount());
    long copiedRecords =
        copiesExpected ? Math.ceilDiv(size.plannedRecords(), Math.max(1, copyTargets.size())) : 0;
    List<WriteTarget> copies = new ArrayList<>(copyTargets.size());
    for (WorkerState worker : copyTargets) {
      copies.add(addTarget(worker, firstBlockId, size, copiedRecords));
    }
    WriteTarget first = addTarget(target, firstBlockId, size, size.plannedRecords());
    grant.ranges.add(new Grant.Range(first, copies, new ArrayList<>(0)));
    if (!copies.isEmpty() && copyingGrantsById.put(grant.id, grant) == null) {
      copyingGrantCounts.merge(grant.output.writer, 1, Integer::sum);
    }
    return first.share.storedRecords() - ShareIssuer.getKnownRecords(target)
        >= size.plannedRecords();
  }

  /** Appends a range that an earlier driver has granted on {@code target}. */
  public void inheritRange(Grant grant, WorkerState target, WriteGrant.Range range) {
    WriteTarget writeTarget =
        new WriteTarget(target, range.firstBlockId(), range.blockCount(), range.target().share());
    blocks.addWriteTarget(writeTarget);
    grant.ranges.add(new Grant.Range(writeTarget, new ArrayList<>(0), new ArrayList<>(0)));
  }

  private WriteTarget addTarget(
      WorkerState worker, long firstBlockId, RangeSize size, long plannedRecords) {
    CapShare share = placement.issueShare(worker, Math.max(size.minRecords(), plannedRecords));
    WriteTarget target = new WriteTarget(worker, firstBlockId, size.blockCount(), share);
    target.setPlan(size.plannedBlockCount(), plannedRecords);
    blocks.addWriteTarget(target);
    return target;
  }

  /** Applies what {@code request} reports. Repeating that has no effect. */
  public void applyRequest(
      AttemptOutput output, DriverMessage.RequestGrant request, long minBlockRecords) {
    request.writtenBlocks().forEach(block -> registerBlock(output, block));
    for (long blockId : request.refusedBlockIds()) {
      Grant.Range range = output.findRange(blockId);
      if (range != null) {
        placement.recordRefusal(range.target().worker, range.target().share, minBlockRecords);
      }
    }
    for (Grant grant : List.copyOf(output.openGrants)) {
      if (request.closedGrantIds().contains(grant.id) || grant.ranges.isEmpty()) {
        closeGrant(grant);
      }
    }
  }

  /**
   * Returns the block that a writer has reported, and adds its first replica on the first report.
   */
  public Block registerBlock(AttemptOutput output, DriverMessage.WrittenBlock written) {
    Block known = output.blocksById.get(written.info().blockId());
    if (known != null) {
      return known;
    }
    Grant.Range range = requireNonNull(output.findRange(written.info().blockId()));
    Block block = blocks.registerBlock(written.info());
    output.blocksById.put(block.getId(), block);
    // An inventory may have listed the block of an inherited attempt.
    if (block.findReplica(range.target().worker) == null) {
      Replica replica = addReplica(block, range.target());
      if (!range.target().isCurrent()) {
        // The restarted worker's inventory omits granted blocks. Its reply restores an intact one.
        blocks.deleteReplica(block, replica);
      }
    }
    if (!written.kind().isShuffle()) {
      block.copiedByWriter = !range.copyTargets().isEmpty();
      if (block.copiedByWriter) {
        range.copiedBlocks().add(block);
      }
      blocks.requireReplicas(block, ReplicaCounts.MIN_DURABLE_REPLICAS, output.durable);
    }
    if (written.kind() == OutputKind.ROUND_RECORDS) {
      output.roundRecordCount += block.info.recordCount();
      output.roundByteCount += block.info.byteCount();
    }
    return block;
  }

  private Replica addReplica(Block block, WriteTarget target) {
    target.recordStoredBlock(block);
    target.worker.disk.recordWriteSuccess();
    if (block.getCappedRecords() > 0) {
      target
          .worker
          .getMachine()
          .recordAdmission(
              block.getCappedRecords(),
              Math.max(target.share.storedRecords(), placement.getCap().storedRecords()));
    }
    return blocks.addReplica(block, target.worker, Replica.State.PRESENT);
  }

  /** Closes all grants of an attempt that has succeeded or never ran. */
  public void closeGrants(AttemptOutput output) {
    List.copyOf(output.openGrants).forEach(this::closeGrant);
  }

  /** Releases what a grant whose blocks are all registered has not used. */
  private void closeGrant(Grant grant) {
    grant.output.openGrants.remove(grant);
    grant.closedMillis = context.getTimeMillis();
    grant.ranges.forEach(range -> blocks.releaseWriteTarget(range.target()));
    for (Grant.Range range : grant.ranges) {
      List<Block> copied = range.copiedBlocks();
      if (copied.isEmpty()) {
        range.copyTargets().forEach(blocks::releaseWriteTarget);
        range.copyTargets().clear();
      }
      long recordCount = copied.stream().mapToLong(Block::getCappedRecords).sum();
      range
          .copyTargets()
          .forEach(
              target -> target.setPlan(copied.size(), recordCount / range.copyTargets().size()));
    }
    if (grant.ranges.stream().allMatch(range -> range.copyTargets().isEmpty())) {
      endCopies(grant, _ -> true);
    } else {
      grant.output.copyingGrants.add(grant);
    }
  }

  /**
   * Deletes the reported blocks of an attempt that does not count, and its closed grants' copies.
   */
  public void discardBlocks(AttemptOutput output) {
    output.blocksById.values().forEach(blocks::retireBlock);
    List.copyOf(output.copyingGrants).forEach(this::revokeCopies);
  }

  /**
   * Also deletes what the attempt has written or is writing without a report. The targets of ranges
   * above {@code lastBlockId} have nothing, and get no request.
   */
  public void discardOutput(AttemptOutput output, long lastBlockId) {
    discardBlocks(output);
    Predicate<WriteTarget> unused = target -> target.firstBlockId > lastBlockId;
    for (Grant grant : output.openGrants) {
      endCopies(grant, unused);
      grant.ranges.forEach(range -> endTarget(range.target(), unused));
    }
    output.openGrants.clear();
  }

  /** Adds the replicas that a writer reports. Late and repeated reports are ignored. */
  public void applyReport(DriverMessage.CopyReport report) {
    Grant grant = copyingGrantsById.get(report.grantId());
    if (grant == null) {
      return;
    }
    Set<String> unconfirmedAddresses = new HashSet<>(report.unconfirmedAddresses());
    for (DriverMessage.ReplicatedBlock replicated : report.blocks()) {
      Block block = registerBlock(grant.output, replicated.block());
      Grant.Range range = requireNonNull(grant.findRange(block.getId()));
      for (WriteTarget target : listTargets(range)) {
        if (replicated.addresses().contains(target.getAddress())
            && !confirmReplica(grant, range, block, target)) {
          unconfirmedAddresses.add(target.getAddress());
        }
      }
    }
    for (Grant.Range range : grant.ranges) {
      for (WriteTarget target : listTargets(range)) {
        if (report.slowAddresses().contains(target.getAddress())) {
          target.worker.disk.recordSlowStore(context.getTimeMillis());
        }
      }
    }
    endCopies(
        grant, target -> target.isCurrent() && !unconfirmedAddresses.contains(target.getAddress()));
    context.restartWaitTimeout();
  }

  private static List<WriteTarget> listTargets(Grant.Range range) {
    return Stream.concat(Stream.of(range.target()), range.copyTargets().stream()).toList();
  }

  /** Returns false if the replica does not count, and so must be deleted. */
  private boolean confirmReplica(Grant grant, Grant.Range range, Block block, WriteTarget target) {
    if (block.retired || !target.isCurrent()) {
      return false;
    }
    Replica replica = block.findReplica(target.worker);
    if (replica == null && !target.equals(range.target())) {
      replica = addReplica(block, target);
    }
    if (replica != null) {
      replica.durable |= grant.output.durable;
    }
    return true;
  }

  /** Takes over the copies of the writers that are lost. */
  public void checkWriters() {
    if (context.getTimeMillis() < nextCheckMillis) {
      return;
    }
    nextCheckMillis = context.getTimeMillis() + DriverContext.TICK_MILLIS;
    for (Grant grant : List.copyOf(copyingGrantsById.values())) {
      WorkerState writer = grant.output.writer;
      if (writer.isLost()
          || writer.getInfo().incarnation() != grant.writerIncarnation
          || context.getTimeMillis() - Timeouts.COPY_REPORT_MILLIS > grant.closedMillis) {
        revokeCopies(grant);
      }
    }
  }

  private void revokeCopies(Grant grant) {
    endCopies(grant, _ -> false);
  }

  private void endTarget(WriteTarget target, Predicate<WriteTarget> accounted) {
    if (accounted.test(target)) {
      blocks.releaseWriteTarget(target);
    } else {
      blocks.revokeWriteTarget(target);
    }
  }

  /** Releases the copy targets that are {@code accounted} for, and revokes the others. */
  private void endCopies(Grant grant, Predicate<WriteTarget> accounted) {
    if (copyingGrantsById.remove(grant.id) == null) {
      return;
    }
    copyingGrantCounts.computeIfPresent(
        grant.output.writer, (_, count) -> count == 1 ? null : count - 1);
    grant.output.copyingGrants.remove(grant);
    for (Grant.Range range : grant.ranges) {
      range.copyTargets().forEach(target -> endTarget(target, accounted));
      range.copyTargets().clear();
      for (Block block : range.copiedBlocks()) {
        block.copiedByWriter = false;
        blocks.getChangedBlocks().add(block);
      }
    }
  }
}
