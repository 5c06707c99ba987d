package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.stores.source.InputErrors;

/** The column names of a part do not match those of the input's first part. */
public final class ColumnMismatchException extends Exception {
  private static final long serialVersionUID = 1;

  private final String problem;

  ColumnMismatchException(String problem) {
    super(problem, null, false, false);
    this.problem = problem;
  }

  public WinnowException toRefusal(String location) {
    return InputErrors.createMalformed(location, problem);
  }
}
