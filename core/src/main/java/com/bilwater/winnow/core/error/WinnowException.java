package com.bilwater.winnow.core.error;

import org.jspecify.annotations.Nullable;

/** A refusal or failure with a stable reason code. */
public class WinnowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public WinnowException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public WinnowException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public WinnowException(Reason reason) {
    this(reason.code(), reason.message());
  }

  public ErrorCode getCode() {
    return code;
  }

  public Reason getReason() {
    return new Reason(code, String.valueOf(getMessage()));
  }
}
