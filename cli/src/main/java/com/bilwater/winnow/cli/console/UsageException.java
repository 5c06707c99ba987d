package com.bilwater.winnow.cli.console;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import org.jspecify.annotations.Nullable;

/** An invalid option, manifest or configuration file. */
public final class UsageException extends WinnowException {
  public UsageException(String message) {
    this(message, null);
  }

  public UsageException(String message, @Nullable Throwable cause) {
    super(ErrorCode.INVALID_PARAMETER, message, cause);
  }

  /** Refuses a {@code value} of {@code option} outside an inclusive range. */
  public static void requireRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new UsageException(
          "%s is %d but must be from %d to %d".formatted(option, value, minimum, maximum));
    }
  }
}
