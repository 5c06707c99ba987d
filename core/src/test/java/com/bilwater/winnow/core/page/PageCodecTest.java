package com.bilwater.winnow.core.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.TaskContext;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class PageCodecTest {
  private static final int SALT = 0x1234;
  private static final int ROW_COUNT = 4096;
  private static final double[] SPECIAL_DOUBLES = {
    0.0,
    -0.0,
    Double.NaN,
    Double.longBitsToDouble(0xfff8000000000123L),
    Double.POSITIVE_INFINITY,
    Double.NEGATIVE_INFINITY,
    Double.MIN_VALUE,
    -Double.MAX_VALUE,
    Math.PI,
    0x1p51,
    -0x1p53,
    1e22
  };

  private final PageEncoder encoder = new PageEncoder();
  private final PageDecoder decoder = new PageDecoder();

  @Test
  void decodesAnyRangeOfAnyPageExactly() {
    for (int seed = 0; seed < 3000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      RecordBatch batch = createRandomBatch(random);
      int pageStart = random.nextBoolean() ? 0 : random.nextInt(batch.getRowCount());
      int pageRows = PageEncoder.getPageRowCount(batch, pageStart, Long.MAX_VALUE);
      MemorySegment page = encodePage(batch, pageStart, pageRows);
      assertThat(PageFormat.isValidPage(page, 0, SALT)).as("seed %d", seed).isTrue();
      if (!batch.getTypes().contains(ColumnType.STRING)) {
        assertThat(page.byteSize())
            .isLessThanOrEqualTo(TaskContext.getMaxPageBytes(pageRows, batch.getTypes().size()));
      }

      int firstRow = random.nextBoolean() ? 0 : random.nextInt(pageRows);
      int rowCount =
          random.nextBoolean() ? pageRows - firstRow : random.nextInt(pageRows - firstRow) + 1;
      RecordBatch part = new RecordBatch(batch.getTypes(), drawLogUniform(random, 2 * ROW_COUNT));
      List<Object> decoded = new ArrayList<>();
      decoder.openPage(page, firstRow, rowCount);
      while (decoder.hasRemainingRows()) {
        decoder.decodeRows(part);
        decoded.addAll(listValues(part, 0, part.getRowCount()));
      }
      assertThat(decoded)
          .as("seed %d", seed)
          .isEqualTo(listValues(batch, pageStart + firstRow, rowCount));
    }
  }

  @Test
  void decodesIntegersAsAddressesIntoAStringColumn() {
    RecordBatch batch = new RecordBatch(List.of(ColumnType.INT64), 99);
    Arrays.setAll(batch.getLongs(0), row -> 0xc0a80000L + row);
    batch.setRowCount(99);
    RecordBatch addresses = new RecordBatch(List.of(ColumnType.STRING), 2);
    decoder.openPage(encodePage(batch, 0, 99), 9, 2);
    decoder.decodeRows(addresses);
    StringColumn text = addresses.getStrings(0);
    assertThat(new String(text.getBytes(), 0, text.getOffset(2), StandardCharsets.UTF_8))
        .isEqualTo("192.168.0.9192.168.0.10");
  }

  @Test
  void decodesValuesAtTheLimitsOfIntArithmetic() {
    RecordBatch batch = new RecordBatch(List.of(ColumnType.INT64, ColumnType.FLOAT64), 99);
    RecordBatch decoded = new RecordBatch(batch.getTypes());
    batch.setRowCount(99);
    for (long first : new long[] {0, Long.MAX_VALUE}) {
      for (long step : new long[] {(1 << 30) - 1, 1 << 30, Integer.MAX_VALUE, 1L << 31, 1L << 32}) {
        Arrays.setAll(batch.getLongs(0), row -> first + ((row + 1) % 3 - 1) * step);
        Arrays.setAll(batch.getDoubles(1), row -> (double) (batch.getLongs(0)[row] - first) / 10);

        decoder.openPage(encodePage(batch, 0, 99), 0, 99);
        decoder.decodeRows(decoded);

        assertThat(listValues(decoded, 0, 99)).isEqualTo(listValues(batch, 0, 99));
      }
    }
  }

  @Test
  void storesIntegersInTheBitsOfTheirRangeOrDifferences() {
    SplittableRandom random = new SplittableRandom(1);
    assertThat(measureLongBits(_ -> 42)).isZero();
    assertThat(measureLongBits(row -> 1000 - 7L * row)).isZero();
    assertThat(measureLongBits(row -> 5_000_000_000L + row / 3)).isEqualTo(1);
    assertThat(measureLongBits(_ -> Long.MIN_VALUE + random.nextInt(1_000_000))).isEqualTo(20);
    assertThat(measureLongBits(_ -> (long) random.nextInt(1_000_000) << 32)).isEqualTo(20);
    assertThat(measureLongBits(_ -> random.nextLong())).isEqualTo(64);
  }

  @Test
  void storesDecimalsInTheBitsOfTheirDigits() {
    SplittableRandom random = new SplittableRandom(2);
    IntToDoubleFunction latency = _ -> Double.parseDouble(random.nextInt(250_000) + "e-3");
    assertThat(measureDoubleBits(latency)).isEqualTo(18);
    assertThat(measureDoubleBits(row -> row % 1000 == 0 ? Double.NaN : latency.applyAsDouble(row)))
        .isEqualTo(18);
    assertThat(measureDoubleBits(_ -> 1 + random.nextFloat(0.99f))).isEqualTo(23);
  }

  @Test
  void rejectsEveryFlippedBitTruncationAndOtherSalt() {
    RecordBatch batch = new RecordBatch(List.of(ColumnType.INT64), 40);
    Arrays.setAll(batch.getLongs(0), row -> (long) row * row);
    batch.setRowCount(40);
    MemorySegment page = encodePage(batch, 0, 40);

    assertThat(PageFormat.isValidPage(page, 0, SALT + 1)).isFalse();
    for (int offset = 0; offset < page.byteSize(); offset++) {
      assertThat(PageFormat.isValidPage(page.asSlice(0, offset), 0, SALT)).isFalse();
      byte original = page.get(ValueLayout.JAVA_BYTE, offset);
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        page.set(ValueLayout.JAVA_BYTE, offset, (byte) (original ^ (1 << bit)));
        assertThat(PageFormat.isValidPage(page, 0, SALT)).isFalse();
      }
      page.set(ValueLayout.JAVA_BYTE, offset, original);
    }
  }

  @Test
  void splitsLongStringsAndRefusesOneBeyondThePageLimit() {
    RecordBatch batch = new RecordBatch(List.of(ColumnType.STRING), 5);
    byte[] text = new byte[PageFormat.MAX_PAGE_BYTES];
    for (int row = 0; row < 5; row++) {
      batch.getStrings(0).setValue(row, text, 0, row < 4 ? 100_000 : text.length);
    }
    batch.setRowCount(5);

    assertThat(PageEncoder.getPageRowCount(batch, 0, 5)).isEqualTo(2);
    assertThatThrownBy(() -> PageEncoder.getPageRowCount(batch, 4, 5))
        .isInstanceOf(WinnowException.class)
        .hasMessageContaining("page limit is 262144");
  }

  @Test
  void rejectsABatchOfOtherTypes() {
    RecordBatch batch = new RecordBatch(List.of(ColumnType.INT64), 1);
    batch.setRowCount(1);
    decoder.openPage(encodePage(batch, 0, 1), 0, 1);

    assertThatThrownBy(() -> decoder.decodeRows(new RecordBatch(List.of(ColumnType.FLOAT64))))
        .hasMessage("Column 0 has type FLOAT64 in the batch but INT64 in the page");
  }

  private long measureLongBits(IntToLongFunction values) {
    RecordBatch batch = new RecordBatch(List.of(ColumnType.INT64), ROW_COUNT);
    Arrays.setAll(batch.getLongs(0), values);
    return measureBitsPerRow(batch);
  }

  private long measureDoubleBits(IntToDoubleFunction values) {
    RecordBatch batch = new RecordBatch(List.of(ColumnType.FLOAT64), ROW_COUNT);
    Arrays.setAll(batch.getDoubles(0), values);
    return measureBitsPerRow(batch);
  }

  private long measureBitsPerRow(RecordBatch batch) {
    batch.setRowCount(ROW_COUNT);
    return encodePage(batch, 0, ROW_COUNT).byteSize() * Byte.SIZE / ROW_COUNT;
  }

  /** Encodes into a dirty buffer of exactly the documented bound. */
  private MemorySegment encodePage(RecordBatch batch, int firstRow, int rowCount) {
    byte[] bytes = new byte[(int) PageEncoder.getMaxByteCount(batch, firstRow, rowCount)];
    MemorySegment target = MemorySegment.ofArray(bytes).fill((byte) -1);
    return target.asSlice(0, encoder.encodePage(batch, firstRow, rowCount, target, SALT));
  }

  private static List<Object> listValues(RecordBatch batch, int firstRow, int rowCount) {
    List<Object> values = new ArrayList<>();
    for (int row = firstRow; row < firstRow + rowCount; row++) {
      for (int column = 0; column < batch.getTypes().size(); column++) {
        values.add(
            switch (batch.getTypes().get(column)) {
              case INT64 -> batch.getLongs(column)[row];
              case FLOAT64 -> Double.doubleToRawLongBits(batch.getDoubles(column)[row]);
              case STRING -> {
                StringColumn strings = batch.getStrings(column);
                yield ByteBuffer.wrap(
                    Arrays.copyOfRange(
                        strings.getBytes(), strings.getOffset(row), strings.getOffset(row + 1)));
              }
            });
      }
    }
    return values;
  }

  private static RecordBatch createRandomBatch(SplittableRandom random) {
    List<ColumnType> types =
        random
            .ints(random.nextInt(1, 7), 0, 5)
            .mapToObj(draw -> ColumnType.values()[draw / 2])
            .toList();
    int rowCount = random.nextInt(8) == 0 ? ROW_COUNT : drawLogUniform(random, 5000);
    RecordBatch batch = new RecordBatch(types, rowCount);
    batch.setRowCount(rowCount);
    for (int column = 0; column < types.size(); column++) {
      switch (types.get(column)) {
        case INT64 ->
            System.arraycopy(createLongs(random, rowCount), 0, batch.getLongs(column), 0, rowCount);
        case FLOAT64 -> fillDoubles(random, batch.getDoubles(column));
        case STRING -> {
          byte[] text = new byte[drawLogUniform(random, 300)];
          for (int row = 0; row < rowCount; row++) {
            random.nextBytes(text);
            batch.getStrings(column).setValue(row, text, 0, random.nextInt(text.length));
          }
        }
      }
    }
    return batch;
  }

  /** Draws a width, shift and base, and optionally accumulates or repeats values. */
  private static long[] createLongs(SplittableRandom random, int count) {
    int width = random.nextInt(65);
    int shift = random.nextBoolean() ? 0 : random.nextInt(64);
    long base = random.nextBoolean() ? 0 : random.nextLong() >> random.nextInt(64);
    boolean accumulated = random.nextInt(3) == 0;
    int meanRunLength = random.nextInt(3) == 0 ? drawLogUniform(random, 1000) : 1;
    long[] values = new long[count];
    for (int row = 0; row < count; row++) {
      long previous = row == 0 ? 0 : values[row - 1];
      long value = base + ((width == 0 ? 0 : random.nextLong() >>> (64 - width)) << shift);
      values[row] =
          random.nextInt(meanRunLength) > 0 ? previous : value + (accumulated ? previous : 0);
    }
    return values;
  }

  private static void fillDoubles(SplittableRandom random, double[] values) {
    long[] integers = createLongs(random, values.length);
    boolean decimal = random.nextInt(4) > 0;
    double scale = Math.pow(10, random.nextInt(21));
    double specialFraction = random.nextBoolean() ? 0 : Math.pow(random.nextDouble(), 4);
    for (int row = 0; row < values.length; row++) {
      values[row] = decimal ? integers[row] / scale : Double.longBitsToDouble(integers[row]);
      if (random.nextDouble() < specialFraction) {
        values[row] = SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)];
      }
    }
  }

  private static int drawLogUniform(SplittableRandom random, int max) {
    return (int) Math.pow(max + 1, random.nextDouble());
  }
}
