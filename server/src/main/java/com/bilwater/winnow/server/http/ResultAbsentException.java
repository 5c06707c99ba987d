package com.bilwater.winnow.server.http;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.function.Supplier;

/** The reason why an existing job has no result. Its status is 409, whatever the reason's code. */
public final class ResultAbsentException extends WinnowException {
  private static final long serialVersionUID = 1;

  private ResultAbsentException(WinnowException cause) {
    super(cause.getCode(), cause.getReason().message(), cause);
  }

  /** Returns the result that {@code lookup} gets from the catalog, and classifies its failure. */
  public static <T> T requireResult(Supplier<T> lookup) {
    try {
      return lookup.get();
    } catch (WinnowException failure) {
      boolean jobFound =
          failure.getCode() != ErrorCode.JOB_NOT_FOUND
              && failure.getCode() != ErrorCode.CLUSTER_UNAVAILABLE;
      throw jobFound ? new ResultAbsentException(failure) : failure;
    }
  }
}
