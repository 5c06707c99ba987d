package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.OptionalLong;

/** The vertex table lacks an id of the input. */
public final class MissingVertexException extends WinnowException {
  private static final long serialVersionUID = 1;

  private final boolean unresolved;
  private final long id;

  /** Creates a refusal whose {@code detail} identifies the vertex. */
  public MissingVertexException(String detail) {
    this(detail, false, 0);
  }

  /** Creates a refusal for a vertex of which only the integer {@code id} of its name is known. */
  public MissingVertexException(long id) {
    this("it lacks one", true, id);
  }

  private MissingVertexException(String detail, boolean unresolved, long id) {
    super(
        ErrorCode.INPUT_INCOMPLETE,
        "--vertex-table must have every id of the input, but " + detail + "; add the missing rows");
    this.unresolved = unresolved;
    this.id = id;
  }

  /** Returns the id whose name the message should have. */
  public OptionalLong findUnresolvedId() {
    return unresolved ? OptionalLong.of(id) : OptionalLong.empty();
  }
}
