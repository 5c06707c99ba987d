package com.bilwater.winnow.core.codec;

/** Thrown when bytes are not a valid {@link RecordCodec} encoding of the requested type. */
public final class MalformedRecordException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  MalformedRecordException(String message) {
    super(message);
  }

  MalformedRecordException(String message, Throwable cause) {
    super(message, cause);
  }
}
