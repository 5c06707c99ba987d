package com.bilwater.winnow.client.http;

import com.bilwater.winnow.protocol.api.ApiHeaders;
import java.io.IOException;

/** A reply with the header {@link ApiHeaders#PENDING}. */
final class RequestPendingException extends IOException {
  private static final long serialVersionUID = 1;

  RequestPendingException(String message) {
    super(message);
  }
}
