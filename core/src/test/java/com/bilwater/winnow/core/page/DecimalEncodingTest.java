package com.bilwater.winnow.core.page;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DecimalEncodingTest {
  /** Stored pages define a value as the quotient, whichever way a decoder computes it. */
  @Test
  void decodesSignificandsAsCorrectlyRoundedQuotients() {
    SplittableRandom random = new SplittableRandom(0);
    long[] significands = new long[20_000];
    double[] values = new double[significands.length];
    for (int exponent = 0; exponent <= 18; exponent++) {
      Arrays.setAll(significands, _ -> random.nextInt() >> random.nextInt(1, Integer.SIZE));
      DecimalEncoding.decodeValues(significands, significands.length, true, exponent, values);
      double scale = Double.parseDouble("1e" + exponent);
      assertArrayEquals(
          Arrays.stream(significands).mapToDouble(significand -> significand / scale).toArray(),
          values);
    }
  }
}
