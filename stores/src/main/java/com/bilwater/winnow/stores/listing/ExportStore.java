package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.input.InputFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The storage that an {@link ExportLister} reads. */
public interface ExportStore {
  /**
   * Returns the files of a file, directory or glob in name order; there is at least one. Throws
   * {@code INPUT_LIMIT_EXCEEDED} as soon as the listing of a directory or glob exceeds {@code
   * maxListingBytes}.
   */
  List<InputFile> listFiles(String location, long maxListingBytes);

  /**
   * Returns the input's marker. Throws {@code INPUT_NOT_READY} if there is none, or if {@code
   * partsCompared} and a part or a running export shows the marker to be stale.
   */
  MarkerFile requireMarker(String location, boolean partsCompared);

  InputStream openMarker(InputFile file) throws IOException;
}
