package com.bilwater.winnow.server.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.server.coordinator.CoordinatorCluster;
import com.bilwater.winnow.server.coordinator.CoordinatorFixtures;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The routes that send long lists share one heap budget. */
@Timeout(120)
class ListingRoutesTest {
  private static final int ITEM_COUNT = 8;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"/v1/jobs", "/v1/batches", "/v1/cluster"})
  void waitsWhileOtherListsHoldTheHeap(String path) throws Exception {
    try (var cluster = new CoordinatorCluster(directory, 1, false)) {
      for (int index = 0; index < ITEM_COUNT; index++) {
        addItems(cluster, "item-" + index);
      }
      assertThat(cluster.callApi("GET", path, "", 200).body()).contains("item-0");
      var request = new FutureTask<>(() -> cluster.callApi("GET", path, "", 200).body());

      // One reservation cannot take the whole capacity.
      long halfCapacityBytes = Runtime.getRuntime().maxMemory() / 16;
      try (var _ =
              new RequestHeap(HeapUse.API_LISTINGS)
                  .reserveValue(Object::new, _ -> halfCapacityBytes);
          var _ =
              new RequestHeap(HeapUse.API_LISTINGS)
                  .reserveValue(Object::new, _ -> halfCapacityBytes)) {
        Thread.startVirtualThread(request);
        assertThatThrownBy(() -> request.get(1, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
      }

      assertThat(request.get()).contains("item-0");
    }
  }

  /** Adds a job, a batch and a worker with the id {@code id}. */
  private static void addItems(CoordinatorCluster cluster, String id) throws Exception {
    cluster.callApi("POST", "/v1/jobs", CoordinatorFixtures.createSubmissionJson(id, ""), 200);
    String batch =
        "{\"batch_id\": \"%s\", \"run_id\": \"run\", \"job_names\": [\"x\"]}".formatted(id);
    cluster.callApi("POST", "/v1/batches", batch, 204);
    cluster.sendAcknowledged(CoordinatorFixtures.createRegistration(id, 1, cluster.workerAddress));
  }
}
