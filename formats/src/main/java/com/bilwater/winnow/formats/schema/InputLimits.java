package com.bilwater.winnow.formats.schema;

/** The limits that apply to every format. */
public final class InputLimits {
  public static final int MAX_FIELD_COUNT = 8192;
  public static final int MAX_DIMENSION_COUNT = 4096;
  public static final int MAX_ID_BYTES = 1024;
  public static final int MAX_SCHEMA_BYTES = 1 << 20;

  private InputLimits() {}
}
