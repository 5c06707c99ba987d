package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;

/** An inspection must be repeated with {@link ParquetReader#WORKSPACE_BYTES} to decode a page. */
public final class WorkspaceExceededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private WorkspaceExceededException(WinnowException cause) {
    super(cause.getMessage(), cause);
  }

  /** Returns {@code failure}, unless more than {@code workspaceBytes} may avoid it. */
  public static RuntimeException convertFailure(WinnowException failure, long workspaceBytes) {
    return failure.getCode() == ErrorCode.INPUT_LIMIT_EXCEEDED
            && workspaceBytes < ParquetReader.WORKSPACE_BYTES
        ? new WorkspaceExceededException(failure)
        : failure;
  }
}
