package com.bilwater.winnow.client.download;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.io.DirectIo;
import com.bilwater.winnow.core.io.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file that appears complete and durable, or not at all.
 *
 * <p>Write failures are unchecked, so that retry loops do not mistake a full disk for a network
 * error.
 */
public final class AtomicFile implements AutoCloseable {
  static final int ALIGNMENT_BYTES = 64 * 1024;

  /** One slash is enough, because path libraries collapse the two of a URL. */
  private static final Pattern URL_PREFIX = Pattern.compile("([A-Za-z][A-Za-z0-9+.-]*):/");

  private final Path target;
  private final Path temporaryFile;
  private final FileChannel channel;
  private volatile boolean directWritesEnabled = true;

  public AtomicFile(Path path) throws IOException {
    target = resolveTarget(path);
    temporaryFile =
        target.resolveSibling(
            ".winnow-" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + ".tmp");
    channel =
        FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    temporaryFile.toFile().deleteOnExit();
  }

  /** Rejects a URL, which would otherwise name a local directory. */
  public static void requireLocalPath(String path) {
    Matcher matcher = URL_PREFIX.matcher(path);
    if (matcher.lookingAt()) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "'%s' has the scheme %s, but this must be a local path; for a directory of that name, write ./%s"
              .formatted(path, matcher.group(1), path));
    }
  }

  /** Creates the parent directories of {@code path} and returns the file that a write replaces. */
  public static Path resolveTarget(Path path) throws IOException {
    requireLocalPath(path.toString());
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
      file.writeBytes(UTF_8.encode(content), 0);
      file.commit();
    }
  }

  public void writeBytes(ByteBuffer bytes, long offset) {
    try {
      writeFully(channel, bytes, offset);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + target + ": " + e.getMessage(), e);
    }
  }

  /**
   * Writes past the page cache where the file system allows it. On a virtual machine, filling fresh
   * cache pages can take several times as long as the disk; see journal/parallel-results.md.
   * Thread-safe.
   *
   * @param bytes a direct buffer; its address, its size and {@code offset} are multiples of {@link
   *     #ALIGNMENT_BYTES}
   */
  void writeAlignedBytes(ByteBuffer bytes, long offset) {
    if (!directWritesEnabled || !DirectIo.tryWrite(temporaryFile, bytes, offset)) {
      directWritesEnabled = false;
      writeBytes(bytes, offset);
    }
  }

  private static void writeFully(FileChannel channel, ByteBuffer bytes, long offset)
      throws IOException {
    for (ByteBuffer remainder = bytes.slice(); remainder.hasRemaining(); ) {
      channel.write(remainder, offset + remainder.position());
    }
  }

  /** Makes the file readable by its owner only, where the file system has POSIX permissions. */
  public void restrictToOwner() throws IOException {
    PosixFileAttributeView view =
        Files.getFileAttributeView(temporaryFile, PosixFileAttributeView.class);
    if (view != null) {
      view.setPermissions(PosixFilePermissions.fromString("rw-------"));
    }
  }

  public Path getTemporaryFile() {
    return temporaryFile;
  }

  /**
   * Extends the empty file to {@code byteCount} bytes. Direct writes within its length take a fifth
   * less time than those that extend it; see journal/msf-pruned-reads.md.
   */
  void extendFile(long byteCount) {
    writeBytes(ByteBuffer.allocate(1), byteCount - 1);
  }

  public void truncate() throws IOException {
    channel.truncate(0);
  }

  public void commit() throws IOException {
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
