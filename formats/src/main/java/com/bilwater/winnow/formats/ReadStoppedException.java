package com.bilwater.winnow.formats;

/** Thrown by a record writer to end a read early. */
final class ReadStoppedException extends RuntimeException {
  ReadStoppedException() {
    super(null, null, false, false);
  }
}
