package com.bilwater.winnow.algorithms.graph;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.StringColumn;

/** A reader that replaces string vertex ids with integers. */
public interface NamedRecordReader extends RecordReader {
  /** Returns the string ids that {@code column} of the last batch replaces. */
  StringColumn getNames(int column);
}
