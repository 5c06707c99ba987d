package com.bilwater.winnow.server.coordinator.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.message.CatalogMessage;
import com.bilwater.winnow.protocol.message.CatalogMessage.JobWork;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness;
import java.util.List;
import org.junit.jupiter.api.Test;

class CrashCounterTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c");

  private void reportCrash(long incarnation, JobWork... work) {
    cluster.sendAcknowledged(new CatalogMessage.ReportCrash(incarnation, List.of(work)));
    cluster.advanceTime(100);
  }

  private long acceptJob(String members) {
    long jobId = cluster.submitJob(members);
    cluster.sendAcknowledged(CoordinatorFixtures.createAcceptance(cluster.getLease(jobId)));
    return jobId;
  }

  @Test
  void endsOnlyOneOfTheJobsThatWerePresentAtEveryCrash() {
    JobWork loading = new JobWork(cluster.submitJob(""), 1);
    JobWork accepted = new JobWork(acceptJob(""), 1);

    reportCrash(1, loading, accepted);
    reportCrash(2, loading, accepted);
    reportCrash(2, loading, accepted);
    assertThat(cluster.getStatus(loading.jobId()).state()).isEqualTo(JobState.LOADING);
    for (long incarnation = 3; incarnation < 9; incarnation++) {
      reportCrash(incarnation, loading, accepted);
    }
    reportCrash(9, accepted);

    assertThat(cluster.getStatus(loading.jobId()).reason().code()).isEqualTo(ErrorCode.TASK_FAILED);
    assertThat(cluster.getStatus(accepted.jobId()).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void countsNeitherDifferentTasksNorRestarts() {
    long jobId = acceptJob("");

    for (int index = 0; index < 6; index++) {
      cluster.startWorker(cluster.getDriverHost(jobId).info.id());
      reportCrash(index, new JobWork(jobId, index));
    }

    assertThat(cluster.getLease(jobId).epoch()).isEqualTo(7);
    assertThat(cluster.getStatus(jobId).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void endsAnExportAndKeepsItsResult() {
    long jobId = acceptJob("'output': 's3://bucket/result.csv',");
    cluster.sendAcknowledged(
        CoordinatorFixtures.createPublication(cluster.getLease(jobId), "a", "b", "c"));
    assertThat(cluster.getStatus(jobId).state()).isEqualTo(JobState.EXPORTING);

    for (long incarnation = 0; incarnation < CrashCounter.MAX_CRASH_COUNT; incarnation++) {
      reportCrash(incarnation, new JobWork(jobId, 1));
    }

    assertThat(cluster.getStatus(jobId).state()).isEqualTo(JobState.FAILED);
    assertThat(cluster.getStatus(jobId).result()).isNotNull();
  }
}
