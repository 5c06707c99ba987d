package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.ReportRequest;
import java.util.List;

/** What a driver has sent to one worker process, and when it expects the next report. */
final class StageChannel {
  /** The sequence number of the last message. */
  long sentSequence;

  long sentMillis;
  int sentDelayMillis;
  int intervalMillis;

  /** Whether a report has confirmed the last message. */
  boolean confirmed = true;

  /** The highest attempt whose start was sent. Attempts are launched in the order of their ids. */
  long lastStartedId;

  /** The located runs in unconfirmed messages. */
  int runCount;

  /** Whether the last message left out attempts, which wait for its confirmation. */
  boolean startsDeferred;

  /** Whether a message or report is known to be missing. */
  boolean callRequired;

  long reportDueMillis = Long.MAX_VALUE;
  long lastReportMillis;
  long reportIncarnation;
  long reportSequence;

  /** The relays through which the worker reports. */
  List<String> relayAddresses = List.of();

  void recordMessage(ReportRequest request, long nowMillis) {
    sentSequence = request.sequence();
    sentMillis = nowMillis;
    sentDelayMillis = request.delayMillis();
    intervalMillis = request.intervalMillis();
    confirmed = false;
    relayAddresses = List.of();
    reportDueMillis = Math.min(reportDueMillis, nowMillis + sentDelayMillis);
  }

  /** Returns false if a later report has overtaken {@code report}. */
  boolean recordReport(DriverMessage.StageReport report, long nowMillis) {
    if (report.incarnation() == reportIncarnation && report.sequence() <= reportSequence) {
      return false;
    }
    reportIncarnation = report.incarnation();
    reportSequence = report.sequence();
    lastReportMillis = nowMillis;
    if (report.appliedSequence() < sentSequence) {
      reportDueMillis = sentMillis + sentDelayMillis;
    } else {
      clearExpectations();
      reportDueMillis = nowMillis + intervalMillis;
      relayAddresses = report.relayAddresses();
    }
    return true;
  }

  /** Expects no report until the next message. */
  void clearExpectations() {
    confirmed = true;
    runCount = 0;
    startsDeferred = false;
    reportDueMillis = Long.MAX_VALUE;
    relayAddresses = List.of();
  }
}
