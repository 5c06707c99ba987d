package com.bilwater.winnow.formats.parquet;

/** Decodes the values of one page, in order. */
sealed interface ValueDecoder {
  /** Decodes values of 2, 4 or 8 bytes. The bits above a shorter value are unspecified. */
  @FunctionalInterface
  non-sealed interface Words extends ValueDecoder {
    int MAX_COUNT = 512;

    /**
     * Stores the bits of the next values in {@code target[0, count)}; at most {@link #MAX_COUNT}.
     */
    void readWords(long[] target, int count);
  }

  /** Decodes byte arrays. */
  @FunctionalInterface
  non-sealed interface Binaries extends ValueDecoder {
    /** Returns the length of the next value, and stores the value unless it exceeds the target. */
    long readBinary(byte[] target);
  }
}
