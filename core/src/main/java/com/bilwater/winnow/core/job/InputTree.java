package com.bilwater.winnow.core.job;

/** The store that an {@link InputPattern} lists. Directory locations end in a slash. */
public interface InputTree {
  /** Passes the entries under the pattern's base directory to {@code pattern}. */
  void scanEntries(InputPattern pattern);

  boolean hasFile(String location);

  /** Returns whether {@code directory} has the subdirectory {@code name}. */
  boolean hasSubdirectory(String directory, String name);

  /** Returns whether {@code directory}, which is above the base directory, may be examined. */
  boolean isAccessible(String directory);
}
