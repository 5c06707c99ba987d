package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import java.util.List;

/** Creates the refusals that all stores and formats share. */
public final class InputErrors {
  private static final int MAX_QUOTED_LENGTH = 200;

  private InputErrors() {}

  public static WinnowException createMalformed(String location, String problem) {
    return new WinnowException(ErrorCode.INPUT_MALFORMED, location + ": " + problem);
  }

  public static WinnowException createAmbiguous(String location, String problem) {
    return new WinnowException(ErrorCode.INPUT_AMBIGUOUS, location + ": " + problem);
  }

  public static WinnowException createLimitExceeded(String location, String problem) {
    return new WinnowException(ErrorCode.INPUT_LIMIT_EXCEEDED, location + ": " + problem);
  }

  public static WinnowException createInvalidParameter(String problem) {
    return new WinnowException(ErrorCode.INVALID_PARAMETER, problem);
  }

  public static WinnowException createUnreadable(String location, Exception cause) {
    return new WinnowException(
        ErrorCode.INPUT_UNREADABLE, "Cannot read %s: %s".formatted(location, cause), cause);
  }

  public static WinnowException createChanged(InputFile file) {
    return new WinnowException(
        ErrorCode.INPUT_CHANGED,
        file.location()
            + ": the file was changed or deleted during loading; submit the job again when the"
            + " export is complete");
  }

  public static WinnowException createNotAllowed(String location, List<?> roots) {
    return new WinnowException(
        ErrorCode.INPUT_NOT_ALLOWED,
        "%s is outside the input roots %s; move the input or add a root to the workers' configuration"
            .formatted(location, roots));
  }

  /** Quotes user text for a message: shortened, and with control characters replaced. */
  public static String quoteText(String text) {
    String shortened =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return '"' + shortened.replace("\t", "\\t").replaceAll("\\p{Cc}", "?") + '"';
  }
}
