package com.bilwater.winnow.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.protocol.api.JobState;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that keep their size and modification time, but not their change time. */
class ChangeTimeScenarioTest {
  private final EventLoop loop = new EventLoop(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(loop, new SimulatedCluster.Topology(8, 1, 0, 1, 1L << 40));
  private final Set<String> comparingAddresses = new HashSet<>();
  private Runnable loadListener = () -> {};
  private Consumer<SimulatedWorker> firstComparisonListener = _ -> {};

  @ParameterizedTest
  @CsvSource({"SHARED, false", "SHARED, true", "WORKERS, false", "WORKERS, true"})
  void refusesOnlyOtherRecordsAfterAChangeDuringLoading(
      SimulatedInput.Location location, boolean rewritten) {
    SimulatedInput input = createInput(location);
    loadListener = () -> input.changeTimeByAddress = _ -> 8;
    if (rewritten) {
      firstComparisonListener = _ -> input.rewrittenAddresses.addAll(cluster.addresses);
    }

    assertOutcome(input, rewritten);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOnlyDifferentCopiesAtAPlainPath(boolean different) {
    SimulatedInput input = createCopies();
    if (different) {
      input.rewrittenAddresses.addAll(cluster.addresses.subList(4, 8));
    }

    assertOutcome(input, different);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "unmount", "hang"})
  void comparesOnAnotherWorkerAfterAFault(String fault) {
    SimulatedInput input = createCopies();
    firstComparisonListener =
        switch (fault) {
          case "kill" -> SimulatedWorker::killProcess;
          case "unmount" -> worker -> input.blindAddresses.add(worker.address);
          default -> worker -> input.hungAddresses.add(worker.address);
        };

    assertOutcome(input, false);
    assertThat(comparingAddresses).hasSizeGreaterThan(1);
  }

  private SimulatedInput createCopies() {
    SimulatedInput input = createInput(SimulatedInput.Location.SHARED);
    input.changeTimeByAddress = cluster.addresses::indexOf;
    return input;
  }

  private SimulatedInput createInput(SimulatedInput.Location location) {
    return new SimulatedInput(cluster, location, 1_000_000, 8, 32);
  }

  private void assertOutcome(SimulatedInput input, boolean refusalExpected) {
    input.loadListener =
        (address, load) -> {
          if (load.skippedRanges().isEmpty()) {
            loadListener.run();
          } else if (comparingAddresses.add(address) && comparingAddresses.size() == 1) {
            firstComparisonListener.accept(cluster.getWorker(address));
          }
        };
    cluster
        .submitJob(new JobShape(2, 8, 4, 30, false, 8), input, 1, 0)
        .allowedRefusals
        .add(ErrorCode.INPUT_CHANGED);

    assertThat(loop.runUntil(cluster::isQuiescent, 120_000)).isTrue();

    assertThat(cluster.catalog.getJobs().iterator().next().getState())
        .isEqualTo(refusalExpected ? JobState.REFUSED : JobState.SUCCEEDED);
    assertThat(comparingAddresses).isNotEmpty();
  }
}
