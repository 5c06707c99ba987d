package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.message.Attempt;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.coordinator.catalog.JobEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A side input has its own options, work keys and failures. */
class SideInputScenarioTest {
  private static final JobShape SHAPE = new JobShape(2, 8, 4, 30, false, 8);
  private static final String MAIN = "input";

  private final EventLoop loop = new EventLoop(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new SimulatedCluster.Topology(8, 1, 0, 1, 1L << 40));

  /** The latest inspection of each input, by name. */
  private final Map<String, Attempt> inspections = new LinkedHashMap<>();

  @BeforeEach
  void recordInspections() {
    // The model has no summary for the load of a side input, so none may end during a test.
    cluster.attemptDelayMillis = attempt -> attempt.work() instanceof TaskWork.LoadInput ? 1000 : 0;
    cluster.launchListener =
        (_, attempt) -> {
          if (attempt.work() instanceof TaskWork.InspectInput work) {
            inspections.put(work.side() == null ? MAIN : work.side().name(), attempt);
          }
        };
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker:///centers", "worker:///input"})
  void readsOneCopyOfASideInputBesideDistinctParts(String sideLocation) {
    SimulatedInput input = new SimulatedInput(cluster, SimulatedInput.Location.WORKERS, 1000, 1);
    input.setHolders(cluster.addresses.subList(0, 3));
    input.workerPartMode = "distinct";
    input.sideInput = sideLocation;
    cluster.submitJob(SHAPE, input, 1, 0);

    assertThat(loop.runUntil(() -> inspections.size() == 2, 60_000)).isTrue();
    assertThat(getInspection(MAIN).files()).hasSize(3);
    assertThat(getInspection("initial_centers").files()).hasSize(1);
  }

  @Test
  void inspectsOneFileUnderAKeyForEachSideInput() {
    SimulatedInput input = new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 1000, 1);
    SimulatedJob job = cluster.submitJob(SHAPE, input, 1, 0);
    job.spec =
        job.spec.toBuilder()
            .sideInput("candidates", "/sites")
            .sideInput("previous", "/sites")
            .build();

    assertThat(loop.runUntil(() -> inspections.size() == 3, 60_000)).isTrue();
    assertThat(inspections.values())
        .extracting(attempt -> attempt.provenance().identity().key())
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesAMissingSideInputWithoutUploadingTheMainInput() {
    SimulatedInput input = new SimulatedInput(cluster, SimulatedInput.Location.SHARED, 1000, 1, 8);
    SimulatedJob job = cluster.submitJob(SHAPE, input, 1, 0);
    job.offer =
        new SimulatedInput(cluster, SimulatedInput.Location.CLIENT, 1000, 1, 8).createUploadOffer();
    job.missingLocation = "/previous";
    job.spec =
        job.spec.toBuilder()
            .sideInput("candidates", "/sites")
            .sideInput("previous", job.missingLocation)
            .build();
    job.allowedRefusals.add(ErrorCode.INPUT_NOT_FOUND);

    // The simulated client uploads no shared file, so a job that asks for one does not end.
    assertThat(
            loop.runUntil(
                () -> cluster.catalog.getJobs().stream().anyMatch(JobEntry::isFinished), 20_000))
        .isTrue();
    assertThat(cluster.catalog.getJobs().iterator().next().getReason().message())
        .contains(job.missingLocation);
  }

  private TaskWork.InspectInput getInspection(String name) {
    return (TaskWork.InspectInput) inspections.get(name).work();
  }
}
