package com.bilwater.winnow.formats.text;

/**
 * The checks of a text file that depend on who wrote it.
 *
 * @param requiresTerminators whether a last line without a terminator is refused
 * @param refusesRepeatedHeaders whether an edge whose ids equal the column names is refused
 */
public record TextChecks(boolean requiresTerminators, boolean refusesRepeatedHeaders) {
  public static final TextChecks DEFAULTS = new TextChecks(false, true);
}
