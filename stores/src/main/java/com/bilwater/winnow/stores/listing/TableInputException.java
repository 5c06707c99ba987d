package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;

/**
 * The refusal to list the root or a metadata file of a table as files. Workers read its metadata
 * instead.
 */
public final class TableInputException extends WinnowException {
  private static final long serialVersionUID = 1;

  TableInputException(String location, String evidence) {
    super(
        ErrorCode.INPUT_AMBIGUOUS,
        "Input %s is a Delta or Iceberg table, as %s shows. Every worker must be able to read it, so it can be neither uploaded nor on the workers' own disks"
            .formatted(location, evidence));
  }
}
