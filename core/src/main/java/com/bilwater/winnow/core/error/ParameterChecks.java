package com.bilwater.winnow.core.error;

import org.jspecify.annotations.Nullable;

/** Rejects invalid parameters with a uniform message. */
public final class ParameterChecks {
  private ParameterChecks() {}

  /** Throws "NAME is VALUE but must be EXPECTED" unless {@code valid}. */
  public static void requireValid(
      boolean valid, String name, @Nullable Object value, String expected) {
    if (!valid) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER, "%s is %s but must be %s".formatted(name, value, expected));
    }
  }
}
