package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.error.WinnowException;

/** A part's columns cannot be resolved, but those of a part with more types or columns may be. */
public final class InconclusivePartException extends WinnowException {
  private static final long serialVersionUID = 1;

  InconclusivePartException(WinnowException cause) {
    super(cause.getCode(), String.valueOf(cause.getMessage()), cause);
  }
}
