package com.bilwater.winnow.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCodecTest {
  private enum Color {
    RED,
    GREEN
  }

  private enum ExtendedColor {
    BLUE,
    GREEN,
    RED
  }

  private sealed interface Expression {
    record Constant(long value) implements Expression {}

    sealed interface Compound extends Expression {}

    record Sum(List<Expression> terms) implements Compound {}
  }

  private record Sample(
      boolean flag,
      int count,
      long id,
      double weight,
      Long boxed,
      Boolean absent,
      String text,
      Color color,
      byte[] bytes,
      int[] ints,
      long[] longs,
      double[] doubles,
      Map<String, List<Double>> lists,
      Set<Color> colors,
      Expression expression) {}

  private record OldVersion(int count) {}

  private record NewVersion(int count, long total, String name, List<String> tags) {}

  private record OldContainer(OldVersion element, String suffix) {}

  private record NewContainer(NewVersion element, String suffix) {}

  private record Counts(Map<String, Integer> values) {}

  private record Positive(int count) {
    Positive {
      if (count < 1) {
        throw new IllegalArgumentException("count must be positive");
      }
    }
  }

  private static Sample createSample(int textLength) {
    return new Sample(
        true,
        Integer.MIN_VALUE,
        Long.MIN_VALUE,
        -0.0,
        Long.MAX_VALUE,
        null,
        "é😀" + "x".repeat(textLength),
        Color.GREEN,
        new byte[] {-1, 0},
        new int[] {Integer.MAX_VALUE},
        new long[] {-1, 1L << 40},
        new double[] {Double.MIN_VALUE},
        Map.of("a", Arrays.asList(1.5, null), "b", List.of()),
        Set.of(Color.RED, Color.GREEN),
        new Expression.Sum(List.of(new Expression.Constant(7), new Expression.Sum(List.of()))));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 127, 16_384, 2_100_000})
  void roundTripsEverySupportedType(int textLength) {
    Sample expected = createSample(textLength);
    Sample decoded = RecordCodec.decode(Sample.class, RecordCodec.encode(Sample.class, expected));
    assertThat(decoded).usingRecursiveComparison().isEqualTo(expected);
  }

  @Test
  void roundTripsAtEveryLengthPrefixBoundary() {
    for (int length = 0; length < 16_500; length++) {
      OldContainer expected = new OldContainer(null, "x".repeat(length));
      assertThat(convertValue(OldContainer.class, expected, OldContainer.class))
          .isEqualTo(expected);
    }
  }

  @Test
  void encodesEqualMapsIdentically() {
    SequencedMap<String, Integer> values = new TreeMap<>(Map.of("a", 1, "b", 2, "c", 3));
    assertThat(RecordCodec.encode(Counts.class, new Counts(values)))
        .isEqualTo(RecordCodec.encode(Counts.class, new Counts(values.reversed())));
  }

  @Test
  void toleratesAppendedComponentsInBothDirections() {
    OldContainer older = new OldContainer(new OldVersion(3), "end");
    NewContainer newer = new NewContainer(new NewVersion(3, 9, "name", List.of("tag")), "end");
    assertThat(convertValue(NewContainer.class, newer, OldContainer.class)).isEqualTo(older);
    assertThat(convertValue(OldContainer.class, older, NewContainer.class))
        .isEqualTo(new NewContainer(new NewVersion(3, 0, null, List.of()), "end"));
  }

  @Test
  void identifiesEnumConstantsByName() {
    assertThat(convertValue(Color.class, Color.RED, ExtendedColor.class))
        .isEqualTo(ExtendedColor.RED);
    assertThatThrownBy(() -> convertValue(ExtendedColor.class, ExtendedColor.BLUE, Color.class))
        .hasMessageContaining("not a known variant of Color");
  }

  @Test
  void keepsTheStoredFormat() {
    assertThat(RecordCodec.encode(OldContainer.class, new OldContainer(new OldVersion(-2), "a")))
        .containsExactly(5, 2, 3, 2, 'a');
  }

  @Test
  void rejectsEveryTruncationAndTrailingBytes() {
    byte[] bytes = RecordCodec.encode(Sample.class, createSample(3));
    for (int length = 0; length <= bytes.length + 1; length++) {
      byte[] resized = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertThatThrownBy(() -> RecordCodec.decode(Sample.class, resized))
            .isInstanceOf(MalformedRecordException.class);
      }
    }
  }

  @Test
  void reportsCorruptionOnlyAsMalformedRecord() {
    byte[] bytes = RecordCodec.encode(Sample.class, createSample(3));
    Random random = new Random(1);
    int rejectedCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] corrupted = bytes.clone();
      for (int count = 0; count <= trial % 4; count++) {
        corrupted[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        RecordCodec.decode(Sample.class, corrupted);
      } catch (MalformedRecordException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(5_000);
  }

  @Test
  void rejectsHugeLengthBeforeAllocating() {
    byte[] bytes = {7, 0, -1, -1, -1, -1, 7};
    assertThatThrownBy(() -> RecordCodec.decode(OldContainer.class, bytes))
        .hasMessageContaining("length 2147483646 exceeds");
  }

  @Test
  void rejectsDeepNesting() {
    Expression expression = new Expression.Constant(0);
    for (int depth = 0; depth < 100; depth++) {
      expression = new Expression.Sum(List.of(expression));
    }
    byte[] bytes = RecordCodec.encode(Expression.class, expression);
    assertThatThrownBy(() -> RecordCodec.decode(Expression.class, bytes))
        .hasMessageContaining("nested deeper");
  }

  @Test
  void reportsConstructorValidation() {
    assertThatThrownBy(() -> convertValue(OldVersion.class, new OldVersion(0), Positive.class))
        .isInstanceOf(MalformedRecordException.class)
        .hasMessageContaining("count must be positive");
  }

  private static <S, T> T convertValue(Class<S> sourceType, S value, Class<T> targetType) {
    return RecordCodec.decode(targetType, RecordCodec.encode(sourceType, value));
  }
}
