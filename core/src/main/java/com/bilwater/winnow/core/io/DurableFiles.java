package com.bilwater.winnow.core.io;

import com.bilwater.winnow.runtime.NodeCounter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations whose effect survives a power loss. */
public final class DurableFiles {
  /** The labels of {@link NodeCounter#FSYNCS}. */
  public enum Purpose {
    BLOCK,
    DIRECTORY,
    CATALOG_POSITION,
    PROBE,
    OTHER
  }

  private DurableFiles() {}

  /** Calls {@link FileChannel#force}, and counts the call. */
  public static void syncChannel(FileChannel channel, boolean withMetadata, Purpose purpose)
      throws IOException {
    NodeCounter.FSYNCS.incrementCount(purpose);
    channel.force(withMetadata);
  }

  /** Syncs the content of a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    syncPath(path, Purpose.OTHER);
  }

  /** Like {@link #syncPath(Path)}, counted under {@code purpose}. */
  public static void syncPath(Path path, Purpose purpose) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      syncChannel(channel, true, purpose);
    }
  }

  /** Atomically writes a file with mode 0600, and creates {@code directory} if it is absent. */
  public static void writePrivateFile(Path directory, String fileName, String content)
      throws IOException {
    Path temporaryFile = Files.createTempFile(Files.createDirectories(directory), fileName, ".tmp");
    try {
      syncPath(Files.writeString(temporaryFile, content));
      Files.move(temporaryFile, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncPath(directory);
    syncPath(directory.resolve(".."));
  }
}
