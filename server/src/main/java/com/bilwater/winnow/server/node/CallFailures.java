package com.bilwater.winnow.server.node;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.TransportException;

/** Turns the failure of a call into the reply that a state machine receives instead. */
public final class CallFailures {
  private CallFailures() {}

  /**
   * Like {@link #convertFailure}, but reports every failure that a live peer can cause as a
   * timeout. A caller may take the other {@link Message.Unreachable} for the peer's exit.
   */
  public static Message convertFailureStrictly(Throwable failure) {
    return failure instanceof TransportException exception && exception.isConnectionFailure()
        ? new Message.Unreachable(!exception.isPortClosed())
        : convertFailure(failure);
  }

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
