package com.bilwater.winnow.server.driver.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.message.DiskView;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferCostTest {
  private static final int WORKER_COUNT = 16;

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, true, 2, 7, 2000",
    "127.0.0.1, true, 2, 8, 10",
    "127.0.0.1, true, 1, 0, 10",
    "127.0.0.1, false, 2, 0, 10",
    "10.0.0.1, true, 2, 0, 250",
    "10.0.0.1, false, 1, 16, 250"
  })
  void onlyJobsThatShareTheCoresOfOneHostMakeATransferCostly(
      String host, boolean busy, int jobCount, int idleCount, long expectedMillis) {
    List<String> ids = IntStream.range(0, WORKER_COUNT).mapToObj(index -> "w" + index).toList();
    Map<String, WorkerInfo> infos =
        ids.stream()
            .collect(
                Collectors.toMap(
                    id -> id,
                    id ->
                        new WorkerInfo(
                            id, 1, host + ":1", "", id, "", 1, 1, 1, WorkerInfo.State.UP)));
    ClusterView view =
        new ClusterView(
            infos,
            Set.of(),
            Set.of(),
            Set.of(),
            ids.subList(0, idleCount),
            busy,
            jobCount,
            DiskView.EMPTY,
            Long.MAX_VALUE);
    WorkerTable workers = new WorkerTable(WorkerFixtures.createContext(view));
    workers.refreshWorkers();

    assertThat(workers.estimateTransferMillis(workers.getRing().getFirst(), 20_000_000))
        .isEqualTo(expectedMillis);
  }
}
