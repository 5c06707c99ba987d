package com.bilwater.winnow.formats.schema;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;

/** Recognizes the ids whose meaning depends on {@code --id-type}. */
public final class IdForms {
  private static final int MAX_NULL_MARKER_BYTES = 4;

  /** What databases, pandas, R, Python and spreadsheets write for a null. */
  private static final byte[][] NULL_MARKERS =
      Stream.of("\\N", "NULL", "null", "NaN", "nan", "NA", "N/A", "None", "<NA>", "#N/A")
          .map(marker -> marker.getBytes(StandardCharsets.US_ASCII))
          .toArray(byte[][]::new);

  private IdForms() {}

  /** Returns whether a number starts with a zero that an integer id would lose. */
  public static boolean hasLeadingZero(byte[] bytes, int start, int end) {
    int first = start < end && (bytes[start] == '-' || bytes[start] == '+') ? start + 1 : start;
    return first + 1 < end
        && bytes[first] == '0'
        && bytes[first + 1] >= '0'
        && bytes[first + 1] <= '9';
  }

  /** Returns whether a field that is not empty is a common spelling of null. */
  public static boolean isNullMarker(byte[] bytes, int start, int end) {
    if (end - start > MAX_NULL_MARKER_BYTES) {
      return false;
    }
    byte first = bytes[start];
    if ((first | ' ') != 'n' && first != '\\' && first != '<' && first != '#') {
      return false;
    }
    for (byte[] marker : NULL_MARKERS) {
      if (Arrays.equals(bytes, start, end, marker, 0, marker.length)) {
        return true;
      }
    }
    return false;
  }
}
