package com.bilwater.winnow.server.worker.driverhost;

import com.bilwater.winnow.core.memory.MemoryAccount;
import com.bilwater.winnow.protocol.message.DriverMessage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Bounds the heap of the reports that wait for the drivers' thread. Beyond the limit a report loses
 * its outputs, or is dropped, and its driver calls for them at its own pace. Thread-safe.
 */
final class ReportQueue {
  /** An estimate for a report without outputs, and for each of its statuses. */
  static final int SUMMARY_UNIT_BYTES = 128;

  private final Executor eventLoop;
  private final MemoryAccount reportAccount;
  private final MemoryAccount summaryAccount;

  /** Allows {@code maxBytes} of complete reports, and as much again without outputs. */
  ReportQueue(Executor eventLoop, long maxBytes) {
    this.eventLoop = eventLoop;
    reportAccount = new MemoryAccount("driver reports", maxBytes);
    summaryAccount = new MemoryAccount("driver report summaries", maxBytes);
  }

  void postReport(
      DriverMessage.Report report, int encodedBytes, Consumer<DriverMessage.Report> handler) {
    if (!tryPost(reportAccount, encodedBytes, report, handler)
        && report instanceof DriverMessage.StageReport stageReport) {
      long summaryBytes = SUMMARY_UNIT_BYTES * (1L + stageReport.statuses().size());
      var _ = tryPost(summaryAccount, summaryBytes, stageReport.withoutOutputs(), handler);
    }
  }

  private boolean tryPost(
      MemoryAccount account,
      long byteCount,
      DriverMessage.Report report,
      Consumer<DriverMessage.Report> handler) {
    if (!account.tryReserve(byteCount)) {
      return false;
    }
    eventLoop.execute(
        () -> {
          account.releaseBytes(byteCount);
          handler.accept(report);
        });
    return true;
  }
}
