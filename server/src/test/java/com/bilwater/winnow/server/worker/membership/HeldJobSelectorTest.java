package com.bilwater.winnow.server.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.BlockIdSet;
import com.bilwater.winnow.protocol.message.MembershipMessage;
import com.bilwater.winnow.protocol.message.MembershipMessage.HeldJob;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeldJobSelectorTest {
  private final List<Long> activeJobIds = new ArrayList<>();
  private final List<Long> storedJobIds = new ArrayList<>();
  private final HeldJobSelector selector =
      new HeldJobSelector(() -> activeJobIds, () -> storedJobIds, _ -> 2);

  @Test
  void selectsActiveJobsAlwaysAndStoredJobsInRotation() {
    activeJobIds.add(1_000L);
    LongStream.range(0, 3 * HeldJobSelector.MAX_STORED_JOBS).forEach(storedJobIds::add);

    Set<Long> selectedIds = new HashSet<>();
    for (int count = 0; count < 3; count++) {
      List<HeldJob> jobs = selector.selectJobs();
      assertThat(jobs)
          .hasSize(HeldJobSelector.MAX_STORED_JOBS + 1)
          .contains(new HeldJob(1_000, -1, 2));
      jobs.forEach(job -> selectedIds.add(job.jobId()));
    }
    assertThat(selectedIds).containsAll(storedJobIds);
  }

  @Test
  void reportsTheCollectedEpochUntilTheJobIsActiveAgain() {
    storedJobIds.add(1L);
    selector.recordCollection(new MembershipMessage.RetiredJob(1, 3, BlockIdSet.EMPTY));
    assertThat(selector.selectJobs()).containsExactly(new HeldJob(1, 3, 2));

    activeJobIds.add(1L);
    assertThat(selector.selectJobs()).containsExactly(new HeldJob(1, -1, 2));
  }
}
