package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.statistics.InputSchema;

/** A job's input as splits of record batches, from files or straight from a generator. */
public interface BatchInput {
  InputSchema getSchema();

  int getSplitCount();

  /** Passes the records of one split to {@code writer}. Different splits are read concurrently. */
  void readSplit(int splitIndex, RecordWriter writer);
}
