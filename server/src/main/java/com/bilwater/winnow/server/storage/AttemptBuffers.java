package com.bilwater.winnow.server.storage;

import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.storage.store.CapLedger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The capped records that a running attempt may hold. Its driver has charged them, except for those
 * that its readers borrow from the worker's share for blocks.
 */
public final class AttemptBuffers implements AutoCloseable {
  private final CapLedger ledger;
  private final long jobId;
  private final long taskRecords;
  private final long prefetchRecords;
  private final LongSupplier writeBufferRecords;
  private final Consumer<AttemptBuffers> onClosed;

  /** Borrows as much of the attempt's {@code prefetchRecords} as is free. */
  public AttemptBuffers(
      CapLedger ledger,
      long jobId,
      Attempt attempt,
      LongSupplier writeBufferRecords,
      Consumer<AttemptBuffers> onClosed) {
    this.ledger = ledger;
    this.jobId = jobId;
    this.writeBufferRecords = writeBufferRecords;
    this.onClosed = onClosed;
    taskRecords = attempt.bufferedRecords();
    WriteGrant grant = attempt.grant();
    if (grant != null && attempt.prefetchRecords() > 0) {
      ledger.applyShare(jobId, grant.share());
    }
    prefetchRecords = ledger.reserveRecords(jobId, this, 1, attempt.prefetchRecords());
  }

  long getJobId() {
    return jobId;
  }

  public long getPrefetchRecords() {
    return prefetchRecords;
  }

  long countRecords() {
    return taskRecords + prefetchRecords + writeBufferRecords.getAsLong();
  }

  @Override
  public void close() {
    onClosed.accept(this);
    ledger.setCharge(jobId, this, 0);
  }
}
