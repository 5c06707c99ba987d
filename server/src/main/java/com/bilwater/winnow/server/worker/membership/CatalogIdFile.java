package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Names the catalog that issued the job ids of all blocks in a worker's data directory. */
public final class CatalogIdFile {
  private static final String FILE_NAME = "catalog-id";

  private final Path directory;
  private volatile long catalogId;

  /** Reads the id. Without a file it is 0, the id of catalogs from before release 3.0.0. */
  public CatalogIdFile(Path directory) throws IOException {
    this.directory = directory;
    Path file = directory.resolve(FILE_NAME);
    try {
      catalogId = Long.parseLong(Files.readString(file).strip(), 16);
    } catch (NoSuchFileException _) {
      catalogId = 0;
    } catch (NumberFormatException exception) {
      throw new IOException(file + " is corrupt; copy it from another worker", exception);
    }
  }

  public long getCatalogId() {
    return catalogId;
  }

  /** Durably replaces the id. The directory must have no blocks. */
  public void writeCatalogId(long newCatalogId) throws IOException {
    DurableFiles.writePrivateFile(directory, FILE_NAME, Long.toHexString(newCatalogId) + "\n");
    catalogId = newCatalogId;
  }
}
