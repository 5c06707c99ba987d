package com.bilwater.winnow.server.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.server.coordinator.catalog.CatalogHistory;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord.ResumeCatalog.Cause;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A catalog that resumes from an earlier state issues nothing that the lost entries have issued.
 */
class CatalogRollbackTest {
  private final LeaderHarness lost = new LeaderHarness("a", "b", "c");
  private final LeaderHarness resumed = new LeaderHarness("a", "b", "c");

  @Test
  void skipsJobIdsOnACopyOfRelease1AndNeverCallsThemDeleted() throws IOException {
    lost.submitJob("");
    resumed.submitJob("");
    restartCoordinators(lost, 1_000_000);
    long lostJobId = lost.submitJob("");

    restartCoordinators(resumed, 1_010_000);

    assertThat(resumed.submitJob("")).isGreaterThan(lostJobId);
    assertThat(resumed.findRetirement(lostJobId)).isNull();
  }

  @Test
  void distinguishesTwoUpgradedCatalogsBeforeTheirFirstChange() throws IOException {
    restartCoordinators(lost, 1_000_000);
    restartCoordinators(resumed, 1_010_000);

    assertThat(lost.catalog.getHistory().catalogId())
        .isEqualTo(resumed.catalog.getHistory().catalogId());
    assertThat(lost.catalog.getUpgradeId()).isNotEqualTo(resumed.catalog.getUpgradeId());
    var earlier = lost.catalog.getVersions();
    var later = resumed.catalog.getVersions();
    assertThat(later.isLost(earlier.lastVersion())).isTrue();
    assertThat(earlier.isLost(later.lastVersion())).isTrue();
  }

  @Test
  void countsANewWorkerAsAChangeButNoRestart() throws IOException {
    restartCoordinators(lost, 1_000_000);
    restartCoordinators(resumed, 1_000_000);
    restartCoordinators(resumed, 1_010_000);
    var versions = resumed.catalog.getVersions();

    lost.startWorker("a");
    assertThat(versions.isLost(lost.catalog.getVersions().lastVersion())).isFalse();
    lost.startWorker("d");
    assertThat(versions.isLost(lost.catalog.getVersions().lastVersion())).isTrue();
  }

  @Test
  void skipsDriverEpochsAndMembershipVersions() throws IOException {
    long jobId = lost.submitJob("");
    resumed.submitJob("");
    restartDriverHost(lost, jobId);
    assertThat(lost.getLease(jobId).epoch()).isEqualTo(2);

    restartCoordinators(resumed, 10_000);
    restartDriverHost(resumed, jobId);

    assertThat(resumed.getLease(jobId).epoch()).isGreaterThan(2);
    assertThat(resumed.catalog.getWorkers().getVersion())
        .isGreaterThan(lost.catalog.getWorkers().getVersion());
  }

  @Test
  void repairsWithAnEpochAboveTheFencesOfLostRepairs() throws IOException {
    long jobId = lost.runJob("a", "b", "c");
    resumed.runJob("a", "b", "c");
    for (int count = 0; count < 30; count++) {
      repairResult(lost, jobId);
    }
    assertThat(lost.getLease(jobId).epoch()).isGreaterThan(30);

    restartCoordinators(resumed, lost.timeMillis + 1_000);
    repairResult(resumed, jobId);

    assertThat(resumed.getLease(jobId).epoch()).isGreaterThan(lost.getLease(jobId).epoch());
  }

  private static void repairResult(LeaderHarness cluster, long jobId) {
    cluster.commitRecord(new CatalogRecord.RequestRepair(List.of(jobId)));
    cluster.advanceTime(1_500);
  }

  private static void restartDriverHost(LeaderHarness cluster, long jobId) {
    cluster.startWorker(cluster.getDriverHost(jobId).info.id());
    cluster.advanceTime(1_000);
  }

  private static void restartCoordinators(LeaderHarness cluster, long wallClockOffsetMillis)
      throws IOException {
    cluster.wallClockOffsetMillis = wallClockOffsetMillis;
    cluster.commitRecord(
        new CatalogRecord.ResumeCatalog(
            List.of(1L), Cause.MAJORITY_RESTART, 0, new CatalogHistory.Update(0, 0, List.of(), 0)));
    cluster.failOver();
  }
}
