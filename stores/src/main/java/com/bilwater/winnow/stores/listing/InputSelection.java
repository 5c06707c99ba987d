package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.WinnowException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Decides by name alone whether an input would read a file or object, which need not exist. */
public final class InputSelection {
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{\\\\]");

  private final String input;

  /** A batch asks for thousands of files in one directory, and parsing a glob is slow. */
  private final Map<String, GlobState> statesByDirectory = new ConcurrentHashMap<>();

  private final Map<String, GlobState> statesByGlob = new ConcurrentHashMap<>();

  /** {@code input} is a file, directory or glob. */
  public InputSelection(String input) {
    this.input = input;
  }

  public static boolean canSelect(String input, String location) {
    return new InputSelection(input).canSelect(location);
  }

  public boolean canSelect(String location) {
    int nameIndex = location.lastIndexOf('/') + 1;
    return location.equals(input)
        || statesByDirectory
            .computeIfAbsent(location.substring(0, nameIndex), this::computeState)
            .selectsFile(location.substring(nameIndex));
  }

  /** A segment with glob characters is literal if it exists, so both readings count. */
  private GlobState computeState(String directory) {
    Set<GlobState.Segment> segments = new HashSet<>();
    for (int start = 0; start < input.length() && directory.regionMatches(0, input, 0, start); ) {
      int slashIndex = input.indexOf('/', start);
      int end = slashIndex < 0 ? input.length() : slashIndex;
      if (GLOB_CHARACTER.matcher(input).region(start, end).find()) {
        segments.addAll(findSegments(input.substring(start), directory.substring(start)));
      }
      start = end + 1;
    }
    String inputDirectory = input.endsWith("/") ? input : input + "/";
    if (directory.startsWith(inputDirectory)) {
      segments.addAll(findSegments("", directory.substring(inputDirectory.length())));
    }
    return new GlobState(segments);
  }

  private static GlobState parseGlob(String glob) {
    try {
      return new InputPattern("/", glob, Long.MAX_VALUE).getBaseState();
    } catch (WinnowException _) {
      // A job with an invalid glob is refused, and reads nothing.
      return new GlobState(Set.of());
    }
  }

  private Set<GlobState.Segment> findSegments(String glob, String relativeDirectory) {
    GlobState state = statesByGlob.computeIfAbsent(glob, InputSelection::parseGlob);
    String[] names = relativeDirectory.split("/+", -1);
    for (int index = 0; index < names.length - 1; index++) {
      state = state.enterDirectory(names[index]);
    }
    return state.segments();
  }
}
