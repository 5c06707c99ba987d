package com.bilwater.winnow.server.worker.driverhost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.JobLease;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochFencesTest {
  private final EpochFences fences = new EpochFences();

  @Test
  void rejectsLowerEpochAndNotifiesListeners() {
    List<JobLease> raisedFences = new ArrayList<>();
    fences.addListener((jobId, minEpoch) -> raisedFences.add(new JobLease(jobId, minEpoch)));
    fences.checkLease(new JobLease(7, 1));
    fences.checkLease(new JobLease(7, 3));
    fences.checkLease(new JobLease(7, 3));
    fences.checkLease(new JobLease(8, 1));
    assertStale(new JobLease(7, 2));
    assertThat(raisedFences).containsExactly(new JobLease(7, 3));
  }

  @Test
  void registrationRaisesFencesAndLowersNone() {
    List<JobLease> raisedFences = new ArrayList<>();
    fences.addListener((jobId, minEpoch) -> raisedFences.add(new JobLease(jobId, minEpoch)));
    fences.checkLease(new JobLease(7, 1));
    fences.checkLease(new JobLease(8, 4));

    fences.raiseFences(List.of(new JobLease(7, 2), new JobLease(8, 3), new JobLease(9, 2)));

    assertStale(new JobLease(7, 1));
    assertStale(new JobLease(8, 3));
    assertStale(new JobLease(9, 1));
    assertThat(raisedFences).containsExactly(new JobLease(7, 2));
  }

  @Test
  void acceptsRepairLeaseAfterRetirementAndIgnoresDelayedRetirement() {
    fences.checkLease(new JobLease(7, 1));
    fences.retireJob(7, 1);
    assertStale(new JobLease(7, 1));
    assertThat(fences.getActiveJobIds()).isEmpty();
    fences.checkLease(new JobLease(7, 2));
    fences.retireJob(7, 1);
    assertThat(fences.getActiveJobIds()).containsExactly(7L);
  }

  @Test
  void fencesEveryEpochOfADeletedJob() {
    List<Integer> minEpochs = new ArrayList<>();
    fences.addListener((_, minEpoch) -> minEpochs.add(minEpoch));
    fences.checkLease(new JobLease(7, 2));

    fences.retireJob(7, Integer.MAX_VALUE);
    fences.retireJob(7, Integer.MAX_VALUE);

    assertStale(new JobLease(7, 1));
    assertStale(new JobLease(7, 3));
    assertThat(minEpochs).containsExactly(Integer.MAX_VALUE);
  }

  @Test
  void grantsEachLeaseToOneDriver() {
    JobLease lease = new JobLease(7, 1);
    fences.checkLease(lease);
    assertThat(fences.claimDriverEpoch(lease)).isTrue();
    assertThat(fences.claimDriverEpoch(lease)).isFalse();
  }

  private void assertStale(JobLease lease) {
    assertThatThrownBy(() -> fences.checkLease(lease))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STALE_EPOCH);
  }
}
