package com.bilwater.winnow.formats.schema;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How {@code --where} reads a {@linkplain IdForms#isNullMarker spelling of null} in delimited text
 * or in a directory name, which have no types.
 */
public enum NullMarkers {
  /** Those that are also regions, countries and states are ambiguous, and the others are nulls. */
  DETECT,
  NULL,
  TEXT;

  private static final Set<String> AMBIGUOUS_MARKERS = Set.of("NA", "N/A", "None");

  /** Parses a valid value of {@code --null-markers}. */
  public static NullMarkers parseOption(@Nullable String value) {
    return value == null ? DETECT : valueOf(value.toUpperCase(Locale.ROOT));
  }

  /** Returns how a field that is not empty is read: as {@link #DETECT} if it is ambiguous. */
  public NullMarkers classifyField(byte[] bytes, int start, int end) {
    if (this == TEXT || !IdForms.isNullMarker(bytes, start, end)) {
      return TEXT;
    }
    return this == DETECT
            && AMBIGUOUS_MARKERS.contains(
                new String(bytes, start, end - start, StandardCharsets.US_ASCII))
        ? DETECT
        : NULL;
  }
}
