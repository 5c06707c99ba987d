package com.bilwater.winnow.client.http;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;

/** Status 401. It may be retried, because the node's own credentials may be outdated. */
final class TokenRejectedException extends IOException {
  private static final long serialVersionUID = 1;

  TokenRejectedException(String message) {
    super(message);
  }

  WinnowException createRefusal() {
    return new WinnowException(ErrorCode.UNAUTHENTICATED, String.valueOf(getMessage()), this);
  }
}
