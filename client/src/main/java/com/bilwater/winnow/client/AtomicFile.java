package com.bilwater.winnow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A file that appears complete and durable, or not at all.
 *
 * <p>Write failures are unchecked, so that retry loops do not mistake a full disk for a network
 * error.
 */
public final class AtomicFile implements AutoCloseable {
  private final Path target;
  private final Path temporaryFile;
  private final FileChannel channel;

  AtomicFile(Path path) throws IOException {
    target = resolveTarget(path);
    temporaryFile =
        target.resolveSibling(
            ".winnow-" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".tmp");
    channel =
        FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    temporaryFile.toFile().deleteOnExit();
  }

  /** Creates the parent directories of {@code path} and returns the file that a write replaces. */
  public static Path resolveTarget(Path path) throws IOException {
    if (!Files.exists(path)) {
      Files.createDirectories(Objects.requireNonNull(path.toAbsolutePath().getParent()));
      return path.toAbsolutePath();
    }
    if (!Files.isRegularFile(path)) {
      throw new IOException("Output " + path + " exists and is not a regular file");
    }
    return path.toRealPath();
  }

  /** Atomically creates or replaces {@code path}. */
  public static void writeString(Path path, String content) throws IOException {
    try (AtomicFile file = new AtomicFile(path)) {
      file.writeBytes(UTF_8.encode(content));
      file.commit();
    }
  }

  void writeBytes(ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  /** Starts on the work of {@link #commit} while more bytes are written. */
  void flushBytes() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw createWriteFailure(e);
    }
  }

  private UncheckedIOException createWriteFailure(IOException cause) {
    return new UncheckedIOException("Cannot write " + target + ": " + cause.getMessage(), cause);
  }

  Path getTemporaryFile() {
    return temporaryFile;
  }

  void truncate() throws IOException {
    channel.truncate(0);
  }

  void commit() throws IOException {
    channel.force(true);
    Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(Objects.requireNonNull(target.getParent()));
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(temporaryFile);
  }
}
