package com.bilwater.winnow.formats.source;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.SuccessMarker;
import java.util.List;

/** A file system or object store that holds inputs. Thread-safe. */
public interface InputStore extends ByteSourceOpener {
  /** Returns the files of a file, directory or glob in name order; there is at least one. */
  default List<InputFile> listFiles(String location) {
    return listFiles(location, Long.MAX_VALUE);
  }

  /**
   * As {@link #listFiles(String)}, but throws {@code INPUT_LIMIT_EXCEEDED} as soon as the listing
   * of a directory or glob exceeds {@code maxListingBytes}.
   */
  List<InputFile> listFiles(String location, long maxListingBytes);

  /**
   * As {@link #listFiles(String, long)}. With {@code markerRequired}, the marker must exist both
   * before and after the listing, because an export that starts again removes it first.
   */
  default List<InputFile> listFiles(String location, long maxListingBytes, boolean markerRequired) {
    if (!markerRequired) {
      return listFiles(location, maxListingBytes);
    }
    requireMarker(location, 0);
    List<InputFile> files;
    try {
      files = listFiles(location, maxListingBytes);
    } catch (WinnowException failure) {
      // An export that appends leaves the marker of the previous one.
      requireMarker(location, failure.getCode() == ErrorCode.INPUT_INCOMPLETE ? Long.MAX_VALUE : 0);
      throw failure.getCode() == ErrorCode.INPUT_NOT_FOUND && SuccessMarker.requiresParts(location)
          ? SuccessMarker.createMissingParts(location)
          : failure;
    }
    requireMarker(location, Long.MAX_VALUE);
    return files;
  }

  /**
   * Throws {@code INPUT_NOT_READY} if the input lacks its {@link SuccessMarker}, or if a part among
   * about the first {@code maxEntryCount} entries shows the marker to be stale.
   */
  void requireMarker(String location, long maxEntryCount);

  /**
   * Returns whether a part of an existing input has more than 0 bytes, or the search for one timed
   * out.
   */
  default boolean hasData(String location) {
    return listFiles(location).stream().anyMatch(file -> file.sizeBytes() > 0);
  }
}
