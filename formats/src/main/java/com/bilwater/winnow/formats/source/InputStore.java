package com.bilwater.winnow.formats.source;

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

  /** Throws {@code INPUT_NOT_READY} unless the input has its {@link SuccessMarker}. */
  void requireMarker(String location);
}
