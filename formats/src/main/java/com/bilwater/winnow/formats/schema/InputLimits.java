package com.bilwater.winnow.formats.schema;

import java.nio.charset.StandardCharsets;

/** The limits that apply to every format. */
public final class InputLimits {
  public static final int MAX_FIELD_COUNT = 8192;
  public static final int MAX_DIMENSION_COUNT = 4096;
  public static final int MAX_ID_BYTES = 1024;
  public static final int MAX_SCHEMA_BYTES = 1 << 20;

  private InputLimits() {}

  /** Returns what {@code name} counts toward {@link #MAX_SCHEMA_BYTES}. */
  public static int countNameBytes(String name) {
    return name.getBytes(StandardCharsets.UTF_8).length;
  }
}
