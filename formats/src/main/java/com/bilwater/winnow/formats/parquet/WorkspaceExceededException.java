package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.error.WinnowException;

/** An inspection must be repeated with {@link ParquetReader#WORKSPACE_BYTES} to decode a page. */
public final class WorkspaceExceededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  WorkspaceExceededException(WinnowException cause) {
    super(cause.getMessage(), cause);
  }
}
