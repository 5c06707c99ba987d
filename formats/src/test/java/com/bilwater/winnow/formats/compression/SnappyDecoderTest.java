package com.bilwater.winnow.formats.compression;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnappyDecoderTest {
  private static final int GUARD_BYTES = 32;

  private final Random random = new Random(17);

  @Test
  void restoresLiteralsAndCopiesOfAllLengthsAndDistances() {
    for (int trial = 0; trial < 300; trial++) {
      byte[] expected = generateBytes(random.nextInt(1 << random.nextInt(18)));

      assertThat(Arrays.mismatch(decodeBlock(compressBytes(expected), expected.length), expected))
          .isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 17, 27, 40, 48})
  void restoresAColumnOfNumbersWhoseWidthIs(int bitCount) {
    for (int trial = 0; trial < 20; trial++) {
      byte[] expected = generateNumbers(random.nextInt(1 << random.nextInt(15)), bitCount);

      assertThat(Arrays.mismatch(decodeBlock(compressBytes(expected), expected.length), expected))
          .isEqualTo(-1);
    }
  }

  @Test
  void decodesACopyWithADistanceOfFourBytes() {
    byte[] block = HexFormat.of().parseHex("07" + "046162" + "1302000000");

    assertThat(new String(decodeBlock(block, 7), US_ASCII)).isEqualTo("abababa");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "04", "050061", "040c6162", "04106162636465", "0400610a0000", "0400610a0200"})
  void refusesAMalformedBlock(String hex) {
    assertThatThrownBy(() -> decodeBlock(HexFormat.of().parseHex(hex), 4))
        .isInstanceOf(MalformedInputException.class);
  }

  @Test
  void refusesADamagedBlockOrAgreesWithTheLibrary() {
    int refusedCount = 0;
    for (int trial = 0; trial < 4000; trial++) {
      byte[] expected = trial < 2000 ? generateBytes(600) : generateNumbers(200, 1 + trial % 27);
      byte[] block = compressBytes(expected);
      block[random.nextInt(block.length)] = (byte) random.nextInt();
      byte[] actual;
      try {
        actual = decodeBlock(block, expected.length);
      } catch (MalformedInputException _) {
        refusedCount++;
        continue;
      }
      new SnappyJavaDecompressor().decompress(block, 0, block.length, expected, 0, expected.length);
      assertThat(actual).isEqualTo(expected);
    }
    assertThat(refusedCount).isBetween(200, 3800);
  }

  private byte[] generateNumbers(int count, int bitCount) {
    long[] numbers = random.longs(count, 0, 1L << bitCount).toArray();
    return MemorySegment.ofArray(numbers).toArray(JAVA_BYTE);
  }

  private byte[] generateBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    int maxLength = 4 << random.nextInt(7);
    for (int index = 1; index < count; index += random.nextInt(maxLength)) {
      int distance = 1 + random.nextInt(Math.min(index, 1 << random.nextInt(16)));
      for (int end = Math.min(count, index + random.nextInt(2 * maxLength)); index < end; index++) {
        bytes[index] = bytes[index - distance];
      }
    }
    return bytes;
  }

  private static byte[] compressBytes(byte[] bytes) {
    SnappyJavaCompressor compressor = new SnappyJavaCompressor();
    byte[] block = new byte[compressor.maxCompressedLength(bytes.length)];
    return Arrays.copyOf(
        block, compressor.compress(bytes, 0, bytes.length, block, 0, block.length));
  }

  /** Also checks that the bytes around the output stay 0. */
  private static byte[] decodeBlock(byte[] block, int outputBytes) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment memory = arena.allocate(2L * GUARD_BYTES + outputBytes + block.length);
      MemorySegment output = memory.asSlice(GUARD_BYTES, outputBytes);
      MemorySegment input = memory.asSlice(2L * GUARD_BYTES + outputBytes);
      input.copyFrom(MemorySegment.ofArray(block));
      try {
        SnappyDecoder.decodeBlock(memory, input, output);
      } finally {
        assertThat(memory.asSlice(0, GUARD_BYTES).toArray(JAVA_BYTE)).containsOnly(0);
        assertThat(memory.asSlice((long) GUARD_BYTES + outputBytes, GUARD_BYTES).toArray(JAVA_BYTE))
            .containsOnly(0);
      }
      return output.toArray(JAVA_BYTE);
    }
  }
}
