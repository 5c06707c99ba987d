package com.bilwater.winnow.server.worker.membership;

import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.runtime.ScopedLock;
import com.bilwater.winnow.server.node.DirectoryGuard;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the catalog that issued the job ids of all blocks in a worker's data directory, and the
 * latest version of that catalog which the worker has seen. Only the heartbeat thread changes them.
 */
public final class CatalogPositionFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogPositionFile.class);
  private static final String FILE_NAME = "catalog-id";
  private static final Duration MIN_WRITE_INTERVAL = Duration.ofMillis(500);

  /** How long a version that is not required may stay in memory. */
  private static final Duration MAX_WRITE_DELAY = Duration.ofSeconds(30);

  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(1);

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Path file;
  private final DirectoryGuard guard;
  private final Semaphore writeRequests = new Semaphore(0);
  private final Semaphore urgentRequests = new Semaphore(0);
  private final Duration maxWriteDelay;
  private final ScopedLock lock = new ScopedLock();
  private final Thread writer;
  private volatile long catalogId;
  private volatile long version;
  private volatile long storedVersion;
  private volatile long upgradeId;
  private volatile boolean closed;
  private volatile CountDownLatch nextAdvance = new CountDownLatch(1);
  private long firstSeenVersion;

  /** The length of the file if this process has synced its directory entry, and otherwise 0. */
  private int syncedLength;

  /** Reads the file. Without one the id is 0, that of the catalogs from before release 3.0.0. */
  public CatalogPositionFile(Path directory) throws IOException {
    this(directory, MAX_WRITE_DELAY);
  }

  CatalogPositionFile(Path directory, Duration maxWriteDelay) throws IOException {
    this.maxWriteDelay = maxWriteDelay;
    file = directory.resolve(FILE_NAME);
    guard = new DirectoryGuard(directory);
    try {
      String content = Files.readString(file, StandardCharsets.ISO_8859_1);
      String[] fields = content.split(" ", 4);
      catalogId = Long.parseLong(fields[0], 16);
      version = Long.parseLong(fields.length >= 3 ? fields[1] : "");
      upgradeId = fields.length == 4 ? Long.parseLong(fields[2]) : 0;
      if (!content.equals(formatContent(catalogId, version, upgradeId))) {
        throw new NumberFormatException("The checksum does not match the id and version");
      }
    } catch (NoSuchFileException _) {
      catalogId = 0;
    } catch (NumberFormatException exception) {
      throw new IOException(file + " is corrupt; copy it from another worker", exception);
    }
    storedVersion = version;
    writer = runtime.startServiceThread("catalog-position", this::writeUntilClosed);
  }

  public long getCatalogId() {
    return catalogId;
  }

  public long getVersion() {
    return version;
  }

  /** Returns the upgrade id of the catalog that assigned the version, or 0 if it has none. */
  public long getUpgradeId() {
    return upgradeId;
  }

  /**
   * Raises the version, and stores it in the background within half a minute, so that a slow disk
   * delays no caller. The first version binds an upgraded directory to its catalog, so a worker
   * that {@code startedWithBlocks} stores it only once the catalog has changed.
   */
  public void advanceVersion(long newVersion, long newUpgradeId, boolean startedWithBlocks) {
    if (firstSeenVersion == 0) {
      firstSeenVersion = newVersion;
    }
    boolean unbound = catalogId == 0 && version == 0 && newVersion == firstSeenVersion;
    if (newVersion > version && !(unbound && startedWithBlocks)) {
      upgradeId = newUpgradeId;
      version = newVersion;
      writeRequests.release();
      CountDownLatch advance = nextAdvance;
      nextAdvance = new CountDownLatch(1);
      advance.countDown();
    }
  }

  /**
   * Returns once at least {@code requiredVersion} is on disk. Only a heartbeat raises the version,
   * because its leader has checked the previous one.
   */
  public void storeVersion(long requiredVersion, Runnable heartbeatRequest)
      throws IOException, InterruptedException {
    for (CountDownLatch advance = nextAdvance; version < requiredVersion; advance = nextAdvance) {
      heartbeatRequest.run();
      if (!runtime.awaitLatch(advance, HEARTBEAT_TIMEOUT)) {
        break;
      }
    }
    writeVersion();
    if (storedVersion < requiredVersion) {
      throw new IOException(
          "%s has version %d instead of %d".formatted(file, storedVersion, requiredVersion));
    }
  }

  /** Ends the delay of the next write, unless {@code requiredVersion} is stored. */
  public void requireVersion(long requiredVersion) {
    if (Math.min(requiredVersion, version) > storedVersion) {
      urgentRequests.release();
      writeRequests.release();
    }
  }

  /** Durably replaces the id. The directory must have no blocks. */
  public void writeCatalogId(long newCatalogId) throws IOException {
    try (var _ = lock.acquireLock()) {
      writeFile(newCatalogId, 0, 0);
      catalogId = newCatalogId;
      version = 0;
      storedVersion = 0;
      upgradeId = 0;
    }
  }

  private void writeUntilClosed() {
    boolean failureLogged = false;
    try {
      while (!closed) {
        writeRequests.acquire();
        var _ = runtime.tryAcquire(urgentRequests, 1, maxWriteDelay);
        urgentRequests.drainPermits();
        writeRequests.drainPermits();
        try {
          writeVersion();
          failureLogged = false;
        } catch (IOException exception) {
          if (!failureLogged && !closed) {
            LOG.warn("Cannot write {}, and will retry: {}", file, exception.toString());
          }
          failureLogged = true;
          urgentRequests.release();
          writeRequests.release();
        }
        runtime.sleep(MIN_WRITE_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeVersion() throws IOException {
    try (var _ = lock.acquireLock()) {
      long newVersion = version;
      if (!closed && newVersion > storedVersion) {
        writeFile(catalogId, newVersion, upgradeId);
        storedVersion = newVersion;
      }
    }
  }

  /** Creates no directory, because the data directory may be absent during a remount. */
  private void writeFile(long newCatalogId, long newVersion, long newUpgradeId) throws IOException {
    Path temporaryFile = file.resolveSibling(FILE_NAME + ".tmp");
    String content = formatContent(newCatalogId, newVersion, newUpgradeId);
    boolean overwritable = newCatalogId == catalogId && content.length() == syncedLength;
    syncedLength = 0;
    if (overwritable) {
      overwriteFile(content);
      syncedLength = content.length();
      return;
    }
    try {
      Files.writeString(temporaryFile, content);
    } catch (IOException exception) {
      if (newCatalogId != catalogId
          || Files.notExists(file)
          || Files.size(file) > content.length()) {
        throw exception;
      }
      // A full disk has no block for a new file.
      overwriteFile(content);
      return;
    }
    DurableFiles.syncPath(temporaryFile, DurableFiles.Purpose.CATALOG_POSITION);
    guard.requireSameDirectory();
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(file.resolveSibling("."), DurableFiles.Purpose.CATALOG_POSITION);
    syncedLength = content.length();
  }

  /** Is atomic unless the file grows, because {@code content} fits its first sector. */
  private void overwriteFile(String content) throws IOException {
    guard.requireSameDirectory();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      Channels.newOutputStream(channel).write(content.getBytes(StandardCharsets.US_ASCII));
      DurableFiles.syncChannel(channel, false, DurableFiles.Purpose.CATALOG_POSITION);
    }
  }

  /** Appends a checksum, because the leader takes a wrong id or version for a loss of its data. */
  private static String formatContent(long catalogId, long version, long upgradeId) {
    String position =
        Long.toHexString(catalogId) + " " + version + (upgradeId == 0 ? "" : " " + upgradeId);
    CRC32C checksum = new CRC32C();
    checksum.update(position.getBytes(StandardCharsets.US_ASCII));
    return "%s %08x\n".formatted(position, checksum.getValue());
  }

  /** Waits briefly for a write in progress, so that none follows the release of the directory. */
  @Override
  public void close() {
    closed = true;
    writer.interrupt();
    try {
      var _ = runtime.joinThread(writer, MIN_WRITE_INTERVAL);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
