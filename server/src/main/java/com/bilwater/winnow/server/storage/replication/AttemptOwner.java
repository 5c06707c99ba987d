package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.AdoptionMessage;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Provenance;
import com.bilwater.winnow.protocol.message.WriteGrant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The driver that an attempt works for, which changes when a successor takes the attempt over, and
 * what its drivers have granted. Thread-safe.
 */
public final class AttemptOwner {
  /** One driver of the job. */
  public record Driver(JobLease lease, String address) {}

  private final List<WriteGrant.Range> ranges = new ArrayList<>(1);
  private final Driver firstDriver;
  private final boolean transferable;
  private volatile Driver driver;
  private long writeBufferRecords;
  private int requestedGrantCount;
  private long lastBlockId;

  public AttemptOwner(JobLease lease, String driverAddress, Attempt attempt) {
    this(
        lease,
        driverAddress,
        attempt.grant(),
        attempt.provenance() != null && attempt.provenance().identity() != null);
  }

  /** Creates the owner of a writer that no successor can take over. */
  public static AttemptOwner createFixed(
      JobLease lease, String driverAddress, @Nullable WriteGrant initialGrant) {
    return new AttemptOwner(lease, driverAddress, initialGrant, false);
  }

  private AttemptOwner(
      JobLease lease,
      String driverAddress,
      @Nullable WriteGrant initialGrant,
      boolean transferable) {
    this.transferable = transferable;
    firstDriver = new Driver(lease, driverAddress);
    driver = firstDriver;
    if (initialGrant != null) {
      recordGrant(initialGrant);
    }
  }

  boolean isTransferable() {
    return transferable;
  }

  Driver getFirstDriver() {
    return firstDriver;
  }

  public Driver getDriver() {
    return driver;
  }

  /** Returns false if {@code issuer} has been replaced, whose successor lacks {@code grant}. */
  synchronized boolean acceptGrant(Driver issuer, WriteGrant grant) {
    if (!issuer.equals(driver)) {
      return false;
    }
    recordGrant(grant);
    requestedGrantCount++;
    return true;
  }

  private void recordGrant(WriteGrant grant) {
    for (WriteGrant.Range range : grant.ranges()) {
      ranges.add(
          new WriteGrant.Range(
              range.firstBlockId(), range.blockCount(), range.target(), List.of()));
    }
    writeBufferRecords = grant.writeBufferRecords();
  }

  /**
   * Makes the running {@code attempt} work for {@code successor}, and returns all that it may hold
   * or write without another grant. It returns null, and changes nothing, unless an earlier driver
   * started the attempt and any driver may adopt its output.
   */
  public synchronized AdoptionMessage.@Nullable RunningAttempt transferAttempt(
      Attempt attempt, Driver successor) {
    Provenance provenance = attempt.provenance();
    if (provenance == null
        || provenance.identity() == null
        || !successor.lease().isIssuedByPredecessor(attempt.attemptId())) {
      return null;
    }
    driver = successor;
    return new AdoptionMessage.RunningAttempt(
        attempt.attemptId(),
        provenance.identity(),
        attempt.bufferedRecords(),
        writeBufferRecords,
        attempt.prefetchRecords(),
        attempt.maxThreadCount(),
        provenance.maxBufferedRecords(),
        requestedGrantCount,
        List.copyOf(ranges));
  }

  synchronized void recordBlockId(long blockId) {
    lastBlockId = Math.max(lastBlockId, blockId);
  }

  /** Returns the highest id of a block that the attempt has tried to open, or 0. */
  public synchronized long getLastBlockId() {
    return lastBlockId;
  }
}
