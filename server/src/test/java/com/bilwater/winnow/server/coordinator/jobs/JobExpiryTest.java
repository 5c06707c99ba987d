package com.bilwater.winnow.server.coordinator.jobs;

import static com.bilwater.winnow.server.coordinator.CoordinatorFixtures.createAcceptance;
import static com.bilwater.winnow.server.coordinator.CoordinatorFixtures.createPublication;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import com.bilwater.winnow.server.coordinator.leader.LeaderHarness;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JobExpiryTest {
  private final LeaderHarness cluster = new LeaderHarness("a", "b", "c", "d");

  @Test
  void evictsResultsInTheOrderOfTheirPublication() {
    var longJob = cluster.getLease(cluster.submitJob(""));
    cluster.sendAcknowledged(createAcceptance(longJob));
    IntStream.range(0, 2).forEach(_ -> cluster.runJob("a", "b", "c"));
    cluster.advanceTime(1_000);
    cluster.sendAcknowledged(createPublication(longJob, "a", "b", "c"));
    cluster.advanceTime(61_000);

    cluster.runJob("a", "b", "c");
    cluster.advanceTime(5_000);

    assertThat(cluster.catalog.getJobs()).extracting(JobEntry::id).containsExactly(1L, 3L, 4L);
  }
}
