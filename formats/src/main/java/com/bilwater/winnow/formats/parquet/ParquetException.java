package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;

/** A defect of a Parquet file. The caller adds the file name. */
final class ParquetException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ParquetException(String problem) {
    super(problem);
  }

  ParquetException(Exception cause) {
    super(cause.getMessage(), cause);
  }

  static void checkFormat(boolean condition, String problem) {
    if (!condition) {
      throw new ParquetException(problem);
    }
  }

  WinnowException toRefusal(String location) {
    return new WinnowException(
        ErrorCode.INPUT_MALFORMED,
        "%s: the Parquet file is corrupt or unsupported: %s; export it again"
            .formatted(location, getMessage()),
        this);
  }
}
