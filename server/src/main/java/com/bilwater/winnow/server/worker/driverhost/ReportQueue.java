package com.bilwater.winnow.server.worker.driverhost;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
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
  private final HeapAccount heap;

  ReportQueue(Executor eventLoop, HeapAccount heap) {
    this.eventLoop = eventLoop;
    this.heap = heap;
  }

  void postReport(
      DriverMessage.Report report, int encodedBytes, Consumer<DriverMessage.Report> handler) {
    if (!tryPost(HeapUse.REPORTS, encodedBytes, report, handler)
        && report instanceof DriverMessage.StageReport stageReport) {
      long summaryBytes = SUMMARY_UNIT_BYTES * (1L + stageReport.statuses().size());
      var _ =
          tryPost(HeapUse.REPORT_SUMMARIES, summaryBytes, stageReport.withoutOutputs(), handler);
    }
  }

  private boolean tryPost(
      HeapUse use,
      long byteCount,
      DriverMessage.Report report,
      Consumer<DriverMessage.Report> handler) {
    HeapAccount.Reservation reservation = heap.tryReserve(use, byteCount);
    if (reservation == null) {
      return false;
    }
    eventLoop.execute(
        () -> {
          reservation.close();
          handler.accept(report);
        });
    return true;
  }
}
