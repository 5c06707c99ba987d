package com.bilwater.winnow.server.driver.phase;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.protocol.message.ManifestPointer;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestPartCheckTest {
  private static final byte[] PART = {1, 2};
  private static final byte[] FOREIGN_PART = {1, 3};
  private static final List<String> HOLDER_IDS = List.of("a", "b");

  @Test
  void acceptsOnlyThePartWithTheLoggedChecksum() {
    int checksum = PageFormat.computeChecksum(MemorySegment.ofArray(PART));
    var check =
        new ManifestPartCheck(new ManifestPointer.Stored(List.of(1L, 2L), List.of(0, checksum)), 1);

    assertThat(check.acceptPart("a", FOREIGN_PART, List.of("a"))).isFalse();
    assertThat(check.acceptPart("b", PART, HOLDER_IDS)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsThePartOfAnEarlierReleaseOnlyIfAllHoldersAgree(boolean agreeing) {
    var check = new ManifestPartCheck(new ManifestPointer.Stored(List.of(1L)), 0);

    assertThat(check.acceptPart("a", PART, HOLDER_IDS)).isFalse();
    assertThat(check.acceptPart("b", agreeing ? PART : FOREIGN_PART, HOLDER_IDS))
        .isEqualTo(agreeing);
  }
}
