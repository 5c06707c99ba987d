package com.bilwater.winnow.protocol.transport;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A failed call. Unless the kind says otherwise, the peer may have executed the request. */
public final class TransportException extends IOException {
  private static final long serialVersionUID = 1L;

  /** Why the call failed. */
  public enum Kind {
    /** Nothing listens on the address, or the address cannot be resolved or routed. */
    CONNECTION_REFUSED,
    /** The peer closed or reset the connection. */
    CONNECTION_RESET,
    /** The timeout expired: the peer may be slow, paused or partitioned. */
    TIMEOUT,
    /** The call was cancelled, its thread was interrupted, or the client was closed. */
    CANCELLED,
    /** The peer has another credential or TLS setting. No request was sent. */
    AUTHENTICATION_FAILED,
    /** The peer speaks another protocol version. No request was sent. */
    VERSION_MISMATCH,
    /** A frame is malformed or exceeds a size limit. */
    PROTOCOL_ERROR,
    /** The peer's request handler threw an exception. */
    REMOTE_ERROR
  }

  private final Kind kind;

  /** Creates an exception without a cause. */
  public TransportException(Kind kind, String message) {
    this(kind, message, null);
  }

  TransportException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  static TransportException createProtocolError(String message) {
    return new TransportException(Kind.PROTOCOL_ERROR, message);
  }

  /** Returns {@code cause} if it is of this class, and otherwise wraps it as {@code kind}. */
  static TransportException wrapFailure(Kind kind, Exception cause) {
    return cause instanceof TransportException failure
        ? failure
        : new TransportException(
            kind, cause.getMessage() == null ? cause.toString() : cause.getMessage(), cause);
  }

  static TransportException createTimeout(Duration timeout) {
    return new TransportException(Kind.TIMEOUT, "no reply within " + timeout.toMillis() + " ms");
  }

  /** Returns a copy whose message names the request. */
  TransportException describeCall(String requestName, String address) {
    return new TransportException(
        kind, requestName + " to " + address + " failed: " + getMessage(), getCause());
  }

  public Kind getKind() {
    return kind;
  }

  /**
   * Returns whether the peer's host has answered that nothing listens on the port. An unresolved
   * name, a missing route or a reset does not show that the peer's process has ended.
   */
  public boolean isPortClosed() {
    Throwable cause = getCause();
    // The JDK also reports a timeout of the kernel as a ConnectException.
    return kind == Kind.CONNECTION_REFUSED
        && cause != null
        && String.valueOf(cause.getMessage()).startsWith("Connection refused");
  }

  /** Returns whether the connection was refused or reset, as when the peer's process has ended. */
  public boolean isConnectionFailure() {
    return kind == Kind.CONNECTION_REFUSED || kind == Kind.CONNECTION_RESET;
  }
}
