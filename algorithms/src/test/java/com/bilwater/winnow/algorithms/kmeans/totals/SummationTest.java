package com.bilwater.winnow.algorithms.kmeans.totals;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.algorithms.testing.CheckedTaskMemory;
import java.lang.foreign.Arena;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummationTest {
  private static double addExactly(List<Double> terms) {
    return terms.stream()
        .map(BigDecimal::new)
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .doubleValue();
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 28, BinnedSums.MAX_BIN_BITS})
  void binnedSumsAreAccurateAndIndependentOfOrder(int binBits) {
    Random random = new Random(binBits);
    for (int trial = 0; trial < 300; trial++) {
      int minExponent = random.nextInt(-700, 300);
      int exponentCount = random.nextInt(1, 150);
      List<Double> terms = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        // Powers of two are the boundaries of bins and the ties of rounding.
        double significand =
            random.nextBoolean() ? random.nextInt(-1, 2) : random.nextDouble(-1, 1);
        terms.add(Math.scalb(significand, minExponent + random.nextInt(exponentCount)));
      }
      try (CheckedTaskMemory memory = new CheckedTaskMemory(Arena.ofConfined(), 1024, trial)) {
        BinnedSums sums = new BinnedSums(memory, 2, 1, binBits);
        for (int cell = 0; cell < 2; cell++) {
          for (double term : terms) {
            sums.addRows(
                new int[] {cell}, new double[][] {{term}}, new double[] {Math.abs(term)}, 1);
          }
          terms.sort(Comparator.comparingDouble(Math::abs));
        }
        assertEquals(sums.getSum(0, 0), sums.getSum(1, 0));
        assertEquals(terms.size(), sums.getRowCount(0));
        assertEquals(
            addExactly(terms),
            sums.getSum(0, 0),
            Math.scalb(terms.size() * Math.abs(terms.getLast()), -binBits));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1074, -40, 900})
  void exactSumLosesNoTerm(int minExponent) {
    Random random = new Random(minExponent);
    List<Double> terms = new ArrayList<>();
    List<ExactSum> parts = List.of(new ExactSum(), new ExactSum());
    for (int index = 0; index < 20_000; index++) {
      terms.add(
          Math.scalb(random.nextDouble(1, 2), minExponent + (index == 0 ? 60 : random.nextInt(2))));
      parts.get(index % 2).addProducts(new double[] {terms.getLast()}, new double[] {1}, 1);
    }
    assertEquals(
        addExactly(terms),
        ExactSum.addEncodedSums(parts.stream().map(List::of).map(ExactSum::encodeTotal).toList()));
    assertEquals(addExactly(terms), ExactSum.addEncodedSums(List.of(ExactSum.encodeTotal(parts))));
  }
}
