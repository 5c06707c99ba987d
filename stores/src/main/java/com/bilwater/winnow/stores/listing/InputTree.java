package com.bilwater.winnow.stores.listing;

import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The store that an {@link InputPattern} lists. Directory locations end in a slash. */
public interface InputTree {
  /** The most names that {@link #listNames} returns. */
  int MAX_NAME_COUNT = 500;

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

  /**
   * Returns the directories that contain {@code location} and may be examined, innermost first. A
   * directory contains itself.
   */
  List<String> listEnclosingDirectories(String location);

  /** Returns whether {@code directory} has the entry {@code name}; false if access is denied. */
  boolean hasEntry(String directory, String name);

  /** Returns whether the names in an existing {@code directory} may not be listed. */
  boolean isDenied(String directory);

  /**
   * Returns the first names in {@code directory} that start with {@code prefix}; none if it is
   * absent or access is denied.
   */
  List<String> listNames(String directory, String prefix);

  /** Opens a file, if it exists and access is not denied. */
  Optional<InputStream> openFile(String location) throws IOException;
}
