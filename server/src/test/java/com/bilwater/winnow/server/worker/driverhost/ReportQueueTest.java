package com.bilwater.winnow.server.worker.driverhost;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.protocol.message.AttemptStatus;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.TaskOutput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ReportQueueTest {
  private static final int REPORT_BYTES = 2 * ReportQueue.SUMMARY_UNIT_BYTES;

  private final Queue<Runnable> pendingActions = new ArrayDeque<>();
  private final ReportQueue queue =
      new ReportQueue(pendingActions::add, new HeapAccount(12 * 2 * REPORT_BYTES + 12));
  private final List<String> events = new ArrayList<>();

  @Test
  void dropsOutputsAndThenReportsWhileTheDriverIsBusy() {
    for (int attemptId = 0; attemptId < 6; attemptId++) {
      postReport(attemptId);
    }
    runActions();
    postReport(6);
    runActions();

    assertThat(events)
        .containsExactly("output 0", "output 1", "summary 2", "summary 3", "output 6");
  }

  private void runActions() {
    while (!pendingActions.isEmpty()) {
      pendingActions.remove().run();
    }
  }

  private void postReport(int attemptId) {
    TaskOutput output = new TaskOutput(List.of(), new byte[REPORT_BYTES], 0);
    AttemptStatus status =
        new AttemptStatus(attemptId, AttemptStatus.State.SUCCEEDED, 1, 0, output, null, List.of());
    queue.postReport(
        new DriverMessage.StageReport(
            new JobLease(1, 1), "worker", 1, attemptId, 1, 0, List.of(), List.of(status), 0, false),
        REPORT_BYTES,
        report -> {
          AttemptStatus received = ((DriverMessage.StageReport) report).statuses().getFirst();
          events.add((received.output() == null ? "summary " : "output ") + received.attemptId());
        });
  }
}
