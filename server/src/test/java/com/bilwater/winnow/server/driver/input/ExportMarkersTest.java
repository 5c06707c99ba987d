package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.JobSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportMarkersTest {
  private static final MarkerIdentity UNSEALED = new MarkerIdentity("0:1", null, false);

  /** The listing at the deadline follows no probe, so only this check sees the marker. */
  @Test
  void holdsAWaitingJobUntilTheLeaderHasLoggedItsMarker() {
    List<Runnable> commits = new ArrayList<>();
    var markers =
        new ExportMarkers(
            JobSpec.builder("msf", "/edges").waitForInput(Duration.ZERO).build(),
            (_, onCommit) -> commits.add(onCommit));
    markers.addSharedMarker(UNSEALED);
    assertThat(markers.ensureConsumed()).isFalse();

    commits.forEach(Runnable::run);
    assertThat(markers.ensureConsumed()).isTrue();
    assertThat(commits).hasSize(1);
  }

  @Test
  void refusesAnOfferWithoutTheRequiredSeal() {
    var markers =
        new ExportMarkers(JobSpec.builder("msf", "/edges").inputVersion("9").build(), (_, _) -> {});
    markers.addClientMarker(createSeal("9"));

    for (MarkerIdentity marker : Arrays.asList(null, UNSEALED, createSeal("8"))) {
      assertThatThrownBy(() -> markers.addClientMarker(marker))
          .hasMessageContaining("without that seal");
    }
  }

  private static MarkerIdentity createSeal(String inputVersion) {
    return new MarkerIdentity("0:1", new SealHeader(inputVersion, 0, 0, 1, 4), false);
  }
}
