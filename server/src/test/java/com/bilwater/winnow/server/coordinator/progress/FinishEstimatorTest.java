package com.bilwater.winnow.server.coordinator.progress;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.server.coordinator.progress.BatchExtrapolator.Work;
import com.bilwater.winnow.server.coordinator.progress.FinishEstimator.Timeline;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinishEstimatorTest {
  /** Accepted after 10 s, with commits after 16 and 18 s, and published after 20 s. */
  private static final Timeline PREVIOUS =
      new Timeline(List.of(0L, 10_000L, 16_000L, 18_000L), 20_000, 999, 0);

  @Test
  void followsThePreviousRunFromTheLastMilestone() {
    assertThat(estimateMillis(new Timeline(List.of(0L), 100, 0, 0), 0)).isEqualTo(20_000);
    assertThat(estimateMillis(new Timeline(List.of(0L, 12_000L), 13_000, 999, 0), 0))
        .isEqualTo(22_000);
    assertThat(estimateMillis(new Timeline(List.of(0L, 20_000L), 21_000, 1999, 0), 0))
        .isEqualTo(40_000);
  }

  @Test
  void movesLaterWhileAStepIsOverdue() {
    assertThat(estimateMillis(new Timeline(List.of(0L), 30_000, 0, 0), 0.5)).isEqualTo(45_000);
    assertThat(estimateMillis(new Timeline(List.of(0L, 10_000L), 50_000, 999, 0), 0))
        .isEqualTo(54_000);
  }

  @Test
  void extrapolatesAFirstRunFromTheWorkOfItsBatch() {
    Work queued = new Work(1000, 10_000, 200, 0);
    assertThat(BatchExtrapolator.extrapolateWork(List.of(queued))).isNull();
    assertThat(BatchExtrapolator.extrapolateWork(List.of(queued, new Work(0, 9000, 800, 1))))
        .isEqualTo(12_500);
  }

  @Test
  void ignoresTheWorkBeforeAnIdleTime() {
    List<Work> jobs = List.of(new Work(0, 9000, 800, 1), new Work(60_000, 61_000, 200, 0.25));
    assertThat(BatchExtrapolator.extrapolateWork(jobs)).isEqualTo(64_000);
  }

  @Test
  void isLateOnlyAgainstAPreviousRun() {
    assertThat(FinishEstimator.isLate(new Timeline(List.of(0L), 35_000, 0, 0), PREVIOUS)).isFalse();
    assertThat(FinishEstimator.isLate(new Timeline(List.of(0L), 35_001, 0, 0), PREVIOUS)).isTrue();
    assertThat(FinishEstimator.isLate(new Timeline(List.of(0L), 35_001, 0, 0), null)).isFalse();
  }

  private static Long estimateMillis(Timeline current, double loadedShare) {
    return FinishEstimator.estimateTotalMillis(current, PREVIOUS, loadedShare);
  }
}
