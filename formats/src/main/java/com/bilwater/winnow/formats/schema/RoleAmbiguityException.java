package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.error.WinnowException;

/** A refusal by {@link RoleChecks}, which applies to the whole input whichever part shows it. */
public final class RoleAmbiguityException extends WinnowException {
  private static final long serialVersionUID = 1;

  RoleAmbiguityException(WinnowException refusal) {
    super(refusal.getReason());
  }
}
