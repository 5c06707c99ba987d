package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.ErrorCode;

/** A defect of the current line. {@link TextFile} adds the file name and the line number. */
final class LineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  LineException(String problem) {
    this(ErrorCode.INPUT_MALFORMED, problem);
  }

  LineException(ErrorCode code, String problem) {
    super(problem, null, false, false);
    this.code = code;
  }

  ErrorCode getCode() {
    return code;
  }
}
