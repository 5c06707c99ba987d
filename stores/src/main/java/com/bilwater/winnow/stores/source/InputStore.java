package com.bilwater.winnow.stores.source;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.stores.listing.ExportStore;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** A file system or object store that holds inputs. Thread-safe. */
public interface InputStore extends ByteSourceOpener, ExportStore {
  /** Where a caller binds it, it runs while a slow call keeps making lookups, on any thread. */
  ScopedValue<Runnable> PROGRESS_LISTENER = ScopedValue.newInstance();

  /** Returns the store's lookups for the table at {@code location}, or refuses the location. */
  default MetadataStore getMetadataStore(String location) {
    throw InputErrors.createInvalidParameter(
        "Input %s cannot be read as a table; put it on shared storage or S3".formatted(location));
  }

  /** Returns the files of a file, directory or glob in name order; there is at least one. */
  default List<InputFile> listFiles(String location) {
    return listFiles(location, Long.MAX_VALUE);
  }

  @Override
  default InputStream openMarker(InputFile file) throws IOException {
    ByteSource source = openFile(file);
    return new FilterInputStream(new SourceInputStream(file, source, 0, file.sizeBytes())) {
      @Override
      public void close() throws IOException {
        source.close();
      }
    };
  }
}
