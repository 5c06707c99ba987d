package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.input.InputFile;

/**
 * A {@link SuccessMarker} that exists.
 *
 * @param version differs each time that the marker is written
 * @param glob selects the input's parts below the marker's directory; empty for all of them
 * @param realLocation the location with its links resolved
 */
public record MarkerFile(
    InputFile file, String version, String glob, String realLocation, long modificationMillis) {
  /** Returns the marker's directory with a trailing slash. */
  String getDirectory() {
    return file.location().substring(0, file.location().length() - SuccessMarker.NAME.length());
  }
}
