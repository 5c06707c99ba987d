package com.bilwater.winnow.server.driver.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.policy.WorkerHealth;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A driver ignores a list of suspects that is so long that the leader has truncated it. */
class MassSuspicionTest {
  private static final int WORKER_COUNT = 2048;

  @ParameterizedTest
  @CsvSource({"255, 255", "256, 0"})
  void ignoresATruncatedListOfSuspects(int suspectCount, int expectedLateCount) {
    WorkerTable workers = new WorkerTable(WorkerFixtures.createContext(createView(suspectCount)));

    workers.refreshWorkers();

    assertThat(workers.getRing())
        .hasSize(WORKER_COUNT)
        .filteredOn(worker -> worker.getHealth() == WorkerHealth.LATE)
        .hasSize(expectedLateCount);
  }

  private static ClusterView createView(int suspectCount) {
    List<String> ids = IntStream.range(0, WORKER_COUNT).mapToObj(index -> "w" + index).toList();
    return new ClusterView(
        ids.stream().collect(Collectors.toMap(id -> id, MassSuspicionTest::createInfo)),
        Set.copyOf(ids.subList(0, suspectCount)),
        Set.of(),
        Set.of(),
        List.of(),
        false,
        1,
        DiskView.EMPTY,
        Long.MAX_VALUE);
  }

  private static WorkerInfo createInfo(String id) {
    return new WorkerInfo(id, 1, id + ":1", "", id, "", 1, 1, 1, WorkerInfo.State.UP);
  }
}
