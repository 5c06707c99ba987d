package com.bilwater.winnow.server.node;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exclusive use of a node's data directory. Its identity file names the format version, the cluster
 * and the node, so that a node never serves or deletes data that is not its own.
 */
public final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
  private static final int MAX_WRITE_ATTEMPTS = 60;
  private static final Duration WRITE_RETRY_INTERVAL = Duration.ofSeconds(1);
  static final String IDENTITY_FILE_NAME = "identity";
  private static final String FORMAT_LINE = "format version 4";
  private static final String DIRECTORY_ID_PREFIX = "directory ";

  /** Converted on opening, so that earlier releases refuse data that they would misread. */
  private static final List<String> PREVIOUS_FORMAT_LINES =
      List.of("format version 1", "format version 2", "format version 3");

  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private final FileChannel lockFile;

  private DataDirectory(FileChannel lockFile) {
    this.lockFile = lockFile;
  }

  /**
   * Locks {@code directory}, and creates it and its identity if they are absent.
   *
   * @throws WinnowException if it is in use, or has another format version, cluster or node id
   */
  public static DataDirectory open(Path directory, String clusterId, String nodeId)
      throws IOException {
    Path lockPath = Files.createDirectories(directory).resolve(IDENTITY_FILE_NAME + ".lock");
    FileChannel lockFile =
        FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock(lockFile)) {
        throw new WinnowException(
            ErrorCode.INVALID_PARAMETER,
            "Data directory " + directory + " is in use; stop its node or choose another");
      }
      checkIdentity(directory, List.of(FORMAT_LINE, "cluster " + clusterId, "node " + nodeId));
      restrictAccess(directory);
      syncEntries(directory);
      return new DataDirectory(lockFile);
    } catch (IOException | RuntimeException e) {
      lockFile.close();
      throw e;
    }
  }

  /** Returns a value that tells an open {@code directory} from others with the same identity. */
  public static long readDirectoryId(Path directory) throws IOException {
    Path path = directory.resolve(IDENTITY_FILE_NAME);
    String line = Files.readAllLines(path).getLast();
    try {
      return Long.parseLong(line.replace(DIRECTORY_ID_PREFIX, ""));
    } catch (NumberFormatException e) {
      throw new IOException("The last line of %s is no directory id: %s".formatted(path, line), e);
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  /**
   * An earlier process may have ended before it synced the identity's entry and the directory's
   * own. Nothing here created an entry in an unreadable parent, or in that of a mount point.
   */
  private static void syncEntries(Path directory) throws IOException {
    DurableFiles.syncPath(directory);
    Path parent = directory.resolve("..");
    if (Files.isReadable(parent)
        && Files.getAttribute(parent, "unix:dev")
            .equals(Files.getAttribute(directory, "unix:dev"))) {
      DurableFiles.syncPath(parent);
    }
  }

  /** Blocks and logs have the ids of inputs, which other local users may not be allowed to read. */
  private static void restrictAccess(Path directory) {
    PosixFileAttributeView view =
        Files.getFileAttributeView(directory, PosixFileAttributeView.class);
    try {
      if (view != null && !OWNER_ONLY.containsAll(view.readAttributes().permissions())) {
        view.setPermissions(OWNER_ONLY);
      }
    } catch (IOException e) {
      LOG.warn(
          "Other users may read data directory {}; set its mode to 0700: {}",
          directory,
          e.toString());
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  /** Retries a failed write, because a full disk may be temporary. */
  private static void writeIdentity(Path directory, String identity) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        storeIdentity(directory, identity);
        return;
      } catch (IOException e) {
        String message =
            "Cannot initialize data directory %s (attempt %d of %d): %s"
                .formatted(directory, attempt, MAX_WRITE_ATTEMPTS, e);
        if (attempt == MAX_WRITE_ATTEMPTS) {
          throw new IOException(message, e);
        }
        LOG.warn("{}", message);
        NodeRuntime.getCurrent().parkNanos(WRITE_RETRY_INTERVAL.toNanos());
      }
    }
  }

  /**
   * Converts an existing file in place if a full disk has no block for a new one. The file fits one
   * sector, and gets its directory id before its new format version, which requires that id.
   */
  private static void storeIdentity(Path directory, String identity) throws IOException {
    try {
      DurableFiles.writePrivateFile(directory, IDENTITY_FILE_NAME, identity);
    } catch (IOException e) {
      Path path = directory.resolve(IDENTITY_FILE_NAME);
      byte[] content = identity.getBytes(StandardCharsets.UTF_8);
      if (!Files.exists(path) || Files.size(path) > content.length) {
        throw e;
      }
      Files.write(
          path,
          Arrays.copyOfRange(content, (int) Files.size(path), content.length),
          StandardOpenOption.APPEND);
      DurableFiles.syncPath(path);
      DurableFiles.syncPath(Files.write(path, content, StandardOpenOption.WRITE));
    }
  }

  private static String formatIdentity(List<String> lines, long directoryId) {
    return String.join("\n", lines) + "\n" + DIRECTORY_ID_PREFIX + directoryId + "\n";
  }

  private static void checkIdentity(Path directory, List<String> expectedLines) throws IOException {
    Path path = directory.resolve(IDENTITY_FILE_NAME);
    if (Files.notExists(path)) {
      long directoryId = NodeRuntime.getCurrent().getSecureRandom().nextLong(1, Long.MAX_VALUE);
      writeIdentity(directory, formatIdentity(expectedLines, directoryId));
    }
    List<String> lines =
        Files.readAllLines(path).stream()
            .filter(line -> !line.startsWith(DIRECTORY_ID_PREFIX))
            .toList();
    boolean previousFormat = !lines.isEmpty() && PREVIOUS_FORMAT_LINES.contains(lines.getFirst());
    if (previousFormat
        && lines.subList(1, lines.size()).equals(expectedLines.subList(1, expectedLines.size()))) {
      // Release 3.0.0 has stored no id, and has registered this time instead.
      long directoryId =
          Files.readAllLines(path).size() > lines.size()
              ? readDirectoryId(directory)
              : Files.getLastModifiedTime(path).toMillis();
      writeIdentity(directory, formatIdentity(expectedLines, directoryId));
    } else if (!lines.equals(expectedLines)) {
      throw new ConfigurationRejectedException(
          previousFormat || lines.contains(FORMAT_LINE)
              ? ErrorCode.INVALID_PARAMETER
              : ErrorCode.INCOMPATIBLE_VERSION,
          ("Data directory %s belongs to %s but this node is %s; use the matching release,"
                  + " credentials and id, or an empty directory")
              .formatted(directory, lines, expectedLines));
    }
  }
}
