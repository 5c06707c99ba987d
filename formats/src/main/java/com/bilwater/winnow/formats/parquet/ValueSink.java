package com.bilwater.winnow.formats.parquet;

/** Receives the decoded values of a {@link ColumnReader}. */
interface ValueSink {
  /** Returns whether a null is passed to {@link #storeNull} instead of being refused. */
  boolean acceptsNulls();

  void storeNull(int row);

  /**
   * Stores {@code words[0, count)} from {@code startRow}; returns the count before an invalid one.
   */
  int storeWords(long[] words, int count, int startRow);

  /** Stores a byte array in {@code row}; returns false if it is invalid. */
  boolean storeBinary(byte[] bytes, int length, int row);

  /** Explains why {@link #storeWords} has not stored {@code word}. */
  default String describeInvalidWord(long word) {
    return "the value is invalid";
  }

  /** Explains why {@link #storeBinary} has not stored a value. */
  default String describeInvalidBinary(byte[] bytes, int length) {
    return "the value is invalid";
  }
}
