package com.bilwater.winnow.cli.console;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Objects;

/** Turns exceptions into messages and exit statuses. */
public final class Failures {
  private Failures() {}

  /**
   * Prints {@code failure}, with a stack trace only if it is a defect, and returns the exit status.
   */
  public static int reportFailure(Exception failure, boolean json) {
    Reason reason = getReason(failure);
    System.err.println("error: " + TextTable.escapeControlCharacters(reason.message()));
    if (!(failure instanceof WinnowException
        || failure instanceof IOException
        || failure instanceof UncheckedIOException)) {
      failure.printStackTrace(System.err);
    }
    if (json) {
      System.out.println(OutputOptions.formatJson(Map.of("reason", reason)));
    }
    return failure instanceof UsageException
        ? ExitStatus.USAGE
        : ExitStatus.fromErrorCode(reason.code());
  }

  public static Reason getReason(Throwable failure) {
    return switch (failure) {
      case WinnowException e -> e.getReason();
      case NoSuchFileException e ->
          new Reason(ErrorCode.INVALID_PARAMETER, e.getFile() + ": no such file or directory");
      case AccessDeniedException e ->
          new Reason(ErrorCode.INVALID_PARAMETER, e.getFile() + ": permission denied");
      case FileAlreadyExistsException e when e.getReason() == null ->
          new Reason(ErrorCode.INVALID_PARAMETER, e.getFile() + ": file exists");
      default ->
          new Reason(
              ErrorCode.INTERNAL_ERROR,
              Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    };
  }
}
