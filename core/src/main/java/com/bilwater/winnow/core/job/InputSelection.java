package com.bilwater.winnow.core.job;

import com.bilwater.winnow.core.error.WinnowException;
import java.util.regex.Pattern;

/** Decides by name alone whether an input would read a file or object, which need not exist. */
public final class InputSelection {
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{\\\\]");

  private InputSelection() {}

  /**
   * Returns whether the file, directory or glob {@code input} can select {@code location}. A
   * segment with glob characters is literal if it exists, so both readings count.
   */
  public static boolean canSelect(String input, String location) {
    for (int start = 0; start < input.length() && location.regionMatches(0, input, 0, start); ) {
      int slashIndex = input.indexOf('/', start);
      int end = slashIndex < 0 ? input.length() : slashIndex;
      if (GLOB_CHARACTER.matcher(input).region(start, end).find()
          && matchesGlob(input.substring(0, start), input.substring(start), location)) {
        return true;
      }
      start = end + 1;
    }
    String directory = input.endsWith("/") ? input : input + "/";
    return location.equals(input)
        || (location.startsWith(directory) && matchesGlob(directory, "", location));
  }

  private static boolean matchesGlob(String directory, String glob, String location) {
    GlobState state;
    try {
      state = new InputPattern(directory, glob, Long.MAX_VALUE).getBaseState();
    } catch (WinnowException _) {
      // A job with an invalid glob is refused, and reads nothing.
      return false;
    }
    String[] names = location.substring(directory.length()).split("/+", -1);
    for (int index = 0; index < names.length - 1; index++) {
      state = state.enterDirectory(names[index]);
    }
    return state.selectsFile(names[names.length - 1]);
  }
}
