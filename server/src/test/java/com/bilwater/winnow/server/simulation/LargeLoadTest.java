package com.bilwater.winnow.server.simulation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.TaskMessage;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A load that is long enough for its copies to be deferred. */
class LargeLoadTest extends ScriptedScenario {
  private static final int MACHINE_COUNT = 32;

  /** The fraction gives each machine the headroom of 160 machines at 0.125. */
  @Test
  void writersSpreadTheirCopiesOverThreeSuccessors() {
    startCluster(new SimulatedCluster.Topology(MACHINE_COUNT, 1, 8, 3, LARGE_DISK_BYTES));
    job =
        cluster.submitJob(
            new JobShape(1, 8, 4, 1, false, 8),
            new SimulatedInput(
                cluster, SimulatedInput.Location.SHARED, MACHINE_COUNT * 180_000_000L, 384, 26),
            0.625,
            0);
    waitForAcceptance();

    Map<String, Map<String, Long>> copyCounts =
        sentMessages.stream()
            .filter(
                sent ->
                    sent.message() instanceof TaskMessage.StoreOutput store
                        && store.request().durable()
                        && !sent.source().equals(sent.target()))
            .collect(groupingBy(SentMessage::source, groupingBy(SentMessage::target, counting())));
    assertThat(copyCounts).hasSize(MACHINE_COUNT);
    for (Map<String, Long> counts : copyCounts.values()) {
      assertThat(counts).hasSize(3);
      assertThat(Collections.max(counts.values())).isLessThan(2 * Collections.min(counts.values()));
    }
    assertThat(
            sentMessages.stream()
                .anyMatch(sent -> sent.message() instanceof TaskMessage.GetSaturation))
        .as("copies were deferrable")
        .isTrue();
    assertJobSucceeds();
  }
}
