package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.InputFormat;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** What the first characters of a line show about it. */
public enum LineKind {
  BLANK,
  COMMENT,
  /** A comment marker directly followed by text, such as {@code #name}, which may also be an id. */
  POSSIBLE_COMMENT,
  CONTENT;

  private static final int MAX_ERROR_CELL_BYTES = 16;

  /** A failed spreadsheet formula, such as #N/A or #DIV/0!, which is a malformed value. */
  private static final Pattern ERROR_CELL = Pattern.compile("#(N/?[ADV]\\b|[A-Z][A-Z0-9/]+[!?])");

  /** Returns whether a line that starts with {@code value} may be a comment. */
  static boolean isCommentMarker(byte value) {
    return value == '#' || value == '%' || value == '`' || value == '/';
  }

  public static LineKind classifyLine(LineBuffer lines, InputFormat format) {
    byte[] bytes = lines.getBytes();
    int start = lines.getLineStart();
    int end = lines.getLineEnd();
    while (start < end && (bytes[start] == ' ' || bytes[start] == '\t')) {
      start++;
    }
    if (start == end) {
      return BLANK;
    }
    byte first = bytes[start];
    if (format == InputFormat.DIMACS && first == 'c') {
      return COMMENT;
    }
    if (!isCommentMarker(first) || format == InputFormat.RFC4180) {
      return CONTENT;
    }
    byte second = start + 1 < end ? bytes[start + 1] : (byte) ' ';
    if (first == '`' || first == '/') {
      // A Markdown code fence or a C++ comment.
      return second == first ? POSSIBLE_COMMENT : CONTENT;
    }
    if (second >= 'A'
        && second <= 'Z'
        && ERROR_CELL
            .matcher(
                new String(
                    bytes,
                    start,
                    Math.min(end - start, MAX_ERROR_CELL_BYTES),
                    StandardCharsets.ISO_8859_1))
            .lookingAt()) {
      return CONTENT;
    }
    return second == ' ' || second == '\t' ? COMMENT : POSSIBLE_COMMENT;
  }
}
