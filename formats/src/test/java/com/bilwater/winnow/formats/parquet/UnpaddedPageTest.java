package com.bilwater.winnow.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that end with their last bit-packed value, as those of fastparquet do. */
class UnpaddedPageTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAPartialGroupOfIndexes(boolean streamed) {
    // The header of one bit-packed group, and three of its values.
    byte[] page = {3, 7, 0, 0, 1, 9, 0};
    assertExactValues(new RunLengthDecoder(openPage(page, streamed), 16), 7, 256, 9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAPartialMiniblockOfDeltas(boolean streamed) {
    // Block size 128, 4 miniblocks, 4 values, first value 5, minimum delta 1, bit widths, 2 deltas.
    byte[] page = {(byte) 0x80, 1, 4, 4, 10, 2, 8, 0, 0, 0, 0, 100};
    assertExactValues(new DeltaDecoder(openPage(page, streamed)), 5, 6, 107);
  }

  private static PageInput openPage(byte[] page, boolean streamed) {
    return new PageInput(
        MemorySegment.ofArray(streamed ? new byte[PageInput.BUFFER_BYTES] : page),
        streamed ? new ByteArrayInputStream(page) : null,
        new byte[PageInput.BUFFER_BYTES]);
  }

  private static void assertExactValues(ValueDecoder.Words decoder, long... expected) {
    long[] actual = new long[expected.length];
    decoder.readWords(actual, actual.length);
    assertThat(actual).containsExactly(expected);
    assertThatThrownBy(() -> decoder.readWords(actual, 1)).hasMessageContaining("fewer bytes");
  }
}
