package com.bilwater.winnow.formats.text;

/**
 * The checks of a text file that depend on who wrote it.
 *
 * @param requiresTerminators whether a last line without a terminator is refused
 * @param unterminatedLineListener otherwise runs for such a line
 * @param isResult whether the file is a result, in which an id may equal a column name or start
 *     with a byte order mark
 */
public record TextChecks(
    boolean requiresTerminators, boolean isResult, Runnable unterminatedLineListener) {
  public static final TextChecks DEFAULTS = new TextChecks(false, false, () -> {});
}
