package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;

/** A page has a list of another length than the selected one, in a row that may be rejected. */
final class ListLengthException extends WinnowException {
  private static final long serialVersionUID = 1;

  ListLengthException(String location, String problem) {
    super(ErrorCode.INPUT_MALFORMED, location + ": " + problem);
  }
}
