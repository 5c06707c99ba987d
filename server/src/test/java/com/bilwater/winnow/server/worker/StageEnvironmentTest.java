package com.bilwater.winnow.server.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.ReportRequest;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageEnvironmentTest {
  @Test
  void appliesNoStageBeforeTheWorkerHasRegistered() {
    TaskMessage.RunStage request =
        new TaskMessage.RunStage(
            new JobLease(1, 1),
            1,
            "",
            List.of(),
            List.of(1L),
            List.of(),
            List.of(),
            new ReportRequest(0, 1, 0, 1000));

    try (StageEnvironment environment =
        new StageEnvironment(null, null, new MembershipAgent(null), 1)) {
      assertThatThrownBy(() -> environment.updateAttempts(request))
          .hasFieldOrPropertyWithValue("code", ErrorCode.CLUSTER_UNAVAILABLE);
    }
  }
}
