package com.bilwater.winnow.stores.source;

/**
 * A source that sends a request for each range, so that few, large and concurrent ranges are much
 * faster than many small ones.
 */
public interface RemoteSource extends ByteSource {
  /** A file of up to this size costs less in one request than its ranges in several. */
  int MAX_SMALL_FILE_BYTES = 8 << 20;

  /** Returns another source for the same version of the file, for another thread. Thread-safe. */
  ByteSource openConcurrentSource();
}
