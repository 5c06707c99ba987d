package com.bilwater.winnow.generator;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.math.BigDecimal;

/** Range checks of generator parameters. */
final class Parameters {
  /** Far above any real input; row numbers times part counts fit in 64 bits. */
  static final long MAX_RECORD_COUNT = 1_000_000_000_000L;

  private Parameters() {}

  static void checkRange(String name, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "%s is %s but must be between %s and %s"
              .formatted(name, formatNumber(value), formatNumber(min), formatNumber(max)));
    }
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
