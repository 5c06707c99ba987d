package com.bilwater.winnow.reference;

import java.io.IOException;

/**
 * An input that can be streamed split by split, from files or straight from a generator.
 *
 * @param <C> the record callback, {@link EdgeConsumer} or {@link PointConsumer}
 */
public interface RecordSource<C> {
  int getSplitCount();

  /**
   * Passes each record of one split to {@code consumer}. Different splits are read concurrently.
   */
  void readSplit(int splitIndex, C consumer) throws IOException;
}
