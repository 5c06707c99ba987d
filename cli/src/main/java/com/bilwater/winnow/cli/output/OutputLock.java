package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A lock among client processes, whose file exists only while it is held or after its holder was
 * killed. The Python client follows the same protocol.
 */
final class OutputLock implements Closeable {
  private final Path file;
  private final FileChannel channel;

  private OutputLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Locks the output directory of a batch, or throws if another batch holds it. */
  static OutputLock lockDirectory(Path directory) throws IOException {
    try {
      return acquireLock(directory.resolve(".winnow-batch.lock"), false);
    } catch (OverlappingFileLockException e) {
      throw new WinnowException(
          ErrorCode.OUTPUT_UNWRITABLE,
          "Another batch is writing to %s; wait until it has ended, or choose another --output"
              .formatted(directory),
          e);
    }
  }

  /** Waits until no other process is renaming the tables of a result in {@code directory}. */
  static OutputLock lockRenames(Path directory) throws IOException {
    return acquireLock(directory.resolve(".winnow-rename.lock"), true);
  }

  private static OutputLock acquireLock(Path file, boolean blocking) throws IOException {
    while (true) {
      FileChannel channel =
          FileChannel.open(
              file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
      try {
        if ((blocking ? channel.lock() : channel.tryLock()) == null) {
          throw new OverlappingFileLockException();
        }
        if (channel.size() == 0) {
          return new OutputLock(file, channel);
        }
      } catch (IOException | OverlappingFileLockException e) {
        channel.close();
        throw e;
      }
      channel.close();
      if (file.toFile().length() > 0) {
        throw new IOException("The lock file " + file + " is not empty; delete it");
      }
    }
  }

  /** The byte tells a process that has opened the deleted file to open its path again. */
  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(file);
      channel.write(ByteBuffer.allocate(1));
    }
  }
}
