package com.bilwater.winnow.core.job;

import java.time.Instant;
import java.util.Optional;

/** The store that an {@link InputPattern} lists. Directory locations end in a slash. */
public interface InputTree {
  /**
   * Passes the entries under the pattern's base directory to {@code pattern}. Returns whether one
   * atomic read found all entries there.
   */
  boolean scanEntries(InputPattern pattern);

  /** Returns the modification time of a file, if it exists. */
  Optional<Instant> findFileTime(String location);

  /** Returns when the subdirectory {@code name} of {@code directory} was written, if it exists. */
  Optional<Instant> findSubdirectoryTime(String directory, String name);

  /** Returns whether {@code directory}, which is above the base directory, may be examined. */
  boolean isAccessible(String directory);
}
