package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.formats.schema.InputFormat;

/** What the first characters of a line show about it. */
enum LineKind {
  BLANK,
  COMMENT,
  /** A comment marker directly followed by text, such as {@code #name}, which may also be an id. */
  POSSIBLE_COMMENT,
  CONTENT;

  /** Returns whether a line that starts with {@code value} may be a comment. */
  static boolean isCommentMarker(byte value) {
    return value == '#' || value == '%' || value == '`' || value == '/';
  }

  static LineKind classifyLine(LineBuffer lines, InputFormat format) {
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
    return second == ' ' || second == '\t' ? COMMENT : POSSIBLE_COMMENT;
  }
}
