package com.bilwater.winnow.simulation.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.simulation.Seeds;
import com.bilwater.winnow.simulation.Simulation;
import com.bilwater.winnow.simulation.storage.StorageScenario.CheckCounts;
import com.bilwater.winnow.simulation.storage.StorageScenario.Defect;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageSimulationTest {
  private final List<CheckCounts> checkCounts = new ArrayList<>();

  @Test
  void invariantsHoldUnderFaults() {
    Seeds.runSeeds(300, createScenario(Defect.NONE));

    assertThat(checkCounts).anyMatch(counts -> counts.replicaCount() > 0);
    assertThat(checkCounts).anyMatch(counts -> counts.fenceCount() > 0);
  }

  @Test
  void seedsReplayIdentically() {
    Seeds.replaySeeds(40, createScenario(Defect.NONE));
  }

  @Test
  void diskThatIgnoresFsyncIsDetected() {
    assertDetection(Defect.IGNORED_FSYNC, "The durable block");
  }

  @Test
  void missingFenceIsDetected() {
    assertDetection(Defect.NO_FENCING, "after the fence");
  }

  private void assertDetection(Defect defect, String expectedMessage) {
    assertThatThrownBy(
            () -> {
              for (long seed = 0; seed < 20; seed++) {
                Simulation.runSeed(seed, createScenario(defect));
              }
            })
        .hasMessageContaining(expectedMessage);
  }

  private Simulation.Scenario createScenario(Defect defect) {
    return simulation -> checkCounts.add(new StorageScenario(simulation, defect).runScenario());
  }
}
