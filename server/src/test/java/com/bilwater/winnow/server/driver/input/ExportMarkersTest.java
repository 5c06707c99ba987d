package com.bilwater.winnow.server.driver.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.protocol.message.InputPolicy;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportMarkersTest {
  private static final MarkerIdentity UNSEALED = new MarkerIdentity("0:1", null, false);

  /** The listing at the deadline follows no probe, so only this check sees the marker. */
  @Test
  void rejectsAConsumedMarkerInAListing() {
    var consumed = new InputPolicy.ConsumedExport(7, new long[] {UNSEALED.computeFingerprint()});
    var markers =
        new ExportMarkers(
            JobSpec.builder("msf", "/edges").build(),
            new InputPolicy(false, true, List.of(consumed), 2));
    markers.addSharedMarker(new MarkerIdentity("0:2", null, false));
    markers.requireUnconsumed();
    markers.addSharedMarker(UNSEALED);

    assertThatThrownBy(markers::requireUnconsumed)
        .hasMessageContainingAll("job 7", "--reuse-input");
  }

  @Test
  void refusesAnOfferWithoutTheRequiredSeal() {
    var markers =
        new ExportMarkers(
            JobSpec.builder("msf", "/edges").inputVersion("9").build(), InputPolicy.DEFAULT);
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
