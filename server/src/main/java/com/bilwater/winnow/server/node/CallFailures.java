package com.bilwater.winnow.server.node;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.TransportException;

/** Turns the failure of a call into the reply that a state machine receives instead. */
public final class CallFailures {
  private CallFailures() {}

  public static Message convertFailure(Throwable failure) {
    if (failure instanceof TransportException exception
        && (exception.isConnectionFailure()
            || exception.getKind() == TransportException.Kind.TIMEOUT
            || exception.getKind() == TransportException.Kind.CANCELLED)) {
      return new Message.Unreachable(!exception.isConnectionFailure());
    }
    return new Message.Failure(new Reason(ErrorCode.INTERNAL_ERROR, failure.toString()));
  }
}
