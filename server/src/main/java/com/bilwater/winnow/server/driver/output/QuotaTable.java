package com.bilwater.winnow.server.driver.output;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockQuota;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Holder;
import com.bilwater.winnow.server.driver.cluster.DriverContext;
import com.bilwater.winnow.server.driver.cluster.ReplicaCounts;
import com.bilwater.winnow.server.driver.cluster.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Grants quotas, and turns what writers report into blocks and replicas.
 *
 * <p>A machine is charged for a quota from its grant until the writer has said what it stored
 * there. Without that report, the worker first deletes every block of the quota that the driver
 * does not count.
 */
public final class QuotaTable {
  /** The copies of a closed quota are taken over after this time, in case its report was lost. */
  private static final long REPORT_TIMEOUT_MILLIS = 120_000;

  private final DriverContext context;
  private final BlockTable blocks;

  /** The quotas whose successors are reserved. */
  private final Map<Long, Quota> copyingQuotasById = new LinkedHashMap<>();

  private final Map<WorkerState, Integer> copyingQuotaCounts = new HashMap<>();

  private boolean inputDeferrable;

  /** Input blocks without successors, whose copies the driver orders once the deferral ends. */
  private final List<Block> deferredBlocks = new ArrayList<>();

  private long deferralEndMillis;

  QuotaTable(DriverContext context, BlockTable blocks) {
    this.context = context;
    this.blocks = blocks;
  }

  /** Returns the number of quotas whose copies {@code writer} has yet to report. */
  public int countCopyingQuotas(WorkerState writer) {
    return copyingQuotaCounts.getOrDefault(writer, 0);
  }

  /** Reserves {@code size} on {@code target} and on each of {@code successors}. */
  public BlockQuota grantQuota(
      AttemptOutput output, WorkerState target, List<WorkerState> successors, QuotaSize size) {
    long firstBlockId = context.reserveIds(size.blockCount());
    Function<WorkerState, Reservation> reserve =
        worker ->
            blocks.addReservation(worker, firstBlockId, size.blockCount(), size.recordCount());
    BlockQuota grant =
        new BlockQuota(
            firstBlockId,
            size.blockCount(),
            describeHolder(target),
            size.recordCount(),
            size.maxBlockRecords(),
            size.maxPageRecords(),
            successors.stream().map(QuotaTable::describeHolder).toList(),
            output.durable,
            isDeferrable(output));
    Quota quota =
        new Quota(
            output,
            grant,
            reserve.apply(target),
            new ArrayList<>(successors.stream().map(reserve).toList()));
    output.openQuotas.add(quota);
    if (!successors.isEmpty()) {
      copyingQuotasById.put(firstBlockId, quota);
      copyingQuotaCounts.merge(output.writer, 1, Integer::sum);
    }
    return grant;
  }

  /** Sets whether the copies of the input may wait for idle cores. */
  public void setInputDeferrable(boolean deferrable) {
    inputDeferrable = deferrable;
    deferralEndMillis = context.getTimeMillis() + (deferrable ? BlockQuota.MAX_DEFERRAL_MILLIS : 0);
  }

  public boolean isDeferrable(AttemptOutput output) {
    return output.durable && inputDeferrable;
  }

  private static Holder describeHolder(WorkerState worker) {
    return new Holder(worker.getInfo().address(), worker.getInfo().incarnation());
  }

  /**
   * Returns the block that a writer has reported, and adds its first replica on the first report.
   */
  public Block registerBlock(AttemptOutput output, DriverMessage.WrittenBlock written) {
    Block known = output.blocksById.get(written.info().blockId());
    if (known != null) {
      return known;
    }
    Quota quota = requireNonNull(output.findQuota(written.info().blockId()));
    Block block = blocks.registerBlock(written.info());
    output.blocksById.put(block.getId(), block);
    quota.target.transferCharge(block);
    blocks.addReplica(block, quota.target.worker, Replica.State.PRESENT);
    quota.target.worker.disk.recordWriteSuccess();
    if (!written.kind().isShuffle()) {
      quota.roundBlocks.add(block);
      boolean deferred =
          quota.successors.isEmpty()
              && isDeferrable(output)
              && context.getTimeMillis() < deferralEndMillis;
      block.copiedByWriter = deferred || !quota.successors.isEmpty();
      if (deferred) {
        deferredBlocks.add(block);
      }
      blocks.requireReplicas(block, ReplicaCounts.MIN_DURABLE_REPLICAS, output.durable);
    }
    if (written.kind() == OutputKind.ROUND_RECORDS) {
      output.roundRecordCount += block.info.recordCount();
      output.roundByteCount += block.info.byteCount();
    }
    return block;
  }

  /**
   * Releases the unused part of a quota whose blocks are all registered, unless that was done
   * before.
   */
  public void closeQuota(AttemptOutput output, long quotaId) {
    Optional.ofNullable(output.findQuota(quotaId)).ifPresent(this::closeQuota);
  }

  private void closeQuota(Quota quota) {
    quota.output.openQuotas.remove(quota);
    quota.closedMillis = context.getTimeMillis();
    blocks.releaseReservation(quota.target);
    if (quota.roundBlocks.isEmpty()) {
      endCopies(quota, _ -> true);
    } else if (!quota.successors.isEmpty()) {
      quota.successors.forEach(successor -> successor.limitCharge(quota.roundBlocks));
      quota.output.copyingQuotas.add(quota);
    }
  }

  /** Closes all quotas of an attempt that has succeeded or never ran. */
  public void closeQuotas(AttemptOutput output) {
    List.copyOf(output.openQuotas).forEach(this::closeQuota);
  }

  /** Deletes the reported blocks of an attempt that does not count, and all of its copies. */
  public void discardBlocks(AttemptOutput output) {
    output.blocksById.values().forEach(blocks::retireBlock);
    Stream.concat(output.openQuotas.stream(), output.copyingQuotas.stream())
        .toList()
        .forEach(this::revokeCopies);
  }

  /** Also deletes what the attempt has written or is writing without a report. */
  public void discardOutput(AttemptOutput output) {
    discardBlocks(output);
    output.openQuotas.forEach(quota -> blocks.revokeReservation(quota.target));
    output.openQuotas.clear();
  }

  /** Adds the replicas that a writer reports. Late and repeated reports are ignored. */
  public void applyReport(DriverMessage.QuotaReplicated report) {
    Quota quota = copyingQuotasById.get(report.quotaId());
    if (quota == null) {
      return;
    }
    List<Reservation> reservations =
        Stream.concat(Stream.of(quota.target), quota.successors.stream()).toList();
    Set<String> unconfirmedAddresses = new HashSet<>(report.unconfirmedAddresses());
    for (DriverMessage.ReplicatedBlock replicated : report.blocks()) {
      Block block = registerBlock(quota.output, replicated.block());
      for (Reservation reservation : reservations) {
        String address = reservation.worker.getInfo().address();
        if (replicated.addresses().contains(address)
            && !confirmReplica(quota, block, reservation)) {
          unconfirmedAddresses.add(address);
        }
      }
    }
    for (Reservation reservation : reservations) {
      if (report.slowAddresses().contains(reservation.worker.getInfo().address())) {
        reservation.worker.disk.recordSlowStore(context.getTimeMillis());
      }
    }
    endCopies(
        quota,
        successor ->
            successor.isCurrent()
                && !unconfirmedAddresses.contains(successor.worker.getInfo().address()));
    context.restartWaitTimeout();
  }

  /** Returns false if the replica does not count, and so must be deleted. */
  private boolean confirmReplica(Quota quota, Block block, Reservation reservation) {
    if (block.retired || !reservation.isCurrent()) {
      return false;
    }
    Replica replica = block.findReplica(reservation.worker);
    if (replica == null && !reservation.equals(quota.target)) {
      reservation.transferCharge(block);
      replica = blocks.addReplica(block, reservation.worker, Replica.State.PRESENT);
      reservation.worker.disk.recordWriteSuccess();
    }
    if (replica != null) {
      replica.durable |= quota.grant.durable();
    }
    return true;
  }

  /** Takes over the copies of the writers that are lost. */
  public void checkWriters() {
    if (context.getTimeMillis() >= deferralEndMillis) {
      takeOverCopies(deferredBlocks);
      deferredBlocks.clear();
    }
    for (Quota quota : List.copyOf(copyingQuotasById.values())) {
      if (quota.output.writer.isLost()
          || !quota.target.isCurrent()
          || context.getTimeMillis() - REPORT_TIMEOUT_MILLIS > quota.closedMillis) {
        revokeCopies(quota);
      }
    }
  }

  /**
   * Takes over the copies of all open quotas, whose writers may be waiting for the capacity that
   * those reserve.
   */
  public void revokeOpenCopies() {
    copyingQuotasById.values().stream()
        .filter(quota -> quota.target.state == Reservation.State.HELD)
        .toList()
        .forEach(this::revokeCopies);
  }

  private void revokeCopies(Quota quota) {
    endCopies(quota, _ -> false);
  }

  /** Releases the successors that are {@code accounted} for, and revokes the others. */
  private void endCopies(Quota quota, Predicate<Reservation> accounted) {
    if (copyingQuotasById.remove(quota.grant.firstBlockId()) == null) {
      return;
    }
    copyingQuotaCounts.computeIfPresent(
        quota.output.writer, (_, count) -> count == 1 ? null : count - 1);
    quota.output.copyingQuotas.remove(quota);
    for (Reservation successor : quota.successors) {
      if (accounted.test(successor)) {
        blocks.releaseReservation(successor);
      } else {
        blocks.revokeReservation(successor);
      }
    }
    quota.successors.clear();
    takeOverCopies(quota.roundBlocks);
  }

  private void takeOverCopies(List<Block> uncopiedBlocks) {
    for (Block block : uncopiedBlocks) {
      block.copiedByWriter = false;
      blocks.getChangedBlocks().add(block);
    }
  }
}
