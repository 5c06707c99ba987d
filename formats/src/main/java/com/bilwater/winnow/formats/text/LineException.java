package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.ErrorCode;

/** A defect of a line. {@link TextFile} adds the file name and the line number. */
final class LineException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final long CURRENT_LINE = -1;

  private final ErrorCode code;
  private final long lineOffset;

  LineException(String problem) {
    this(ErrorCode.INPUT_MALFORMED, problem);
  }

  LineException(ErrorCode code, String problem) {
    this(code, problem, CURRENT_LINE);
  }

  /** Creates the defect of the earlier line at {@code lineOffset}. */
  LineException(ErrorCode code, String problem, long lineOffset) {
    super(problem, null, false, false);
    this.code = code;
    this.lineOffset = lineOffset;
  }

  long getLineOffset(LineBuffer lines) {
    return lineOffset == CURRENT_LINE ? lines.getLineOffset() : lineOffset;
  }

  ErrorCode getCode() {
    return code;
  }
}
