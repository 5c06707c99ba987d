package com.bilwater.winnow.server.coordinator.raft;

import static com.bilwater.winnow.core.io.DurableFiles.syncPath;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes Ratis's files crash-consistent. Ratis syncs no directory, and it cannot recover from a
 * crash between the steps of a purge, a truncation or a snapshot installation.
 */
final class LogDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(LogDirectory.class);
  private static final String BACKUPS_NAME = "backups";
  private static final String PROBE_NAME = "probe";

  /** Changes whenever a segment is created, renamed or deleted. */
  private record Listing(FileTime modifiedTime, List<Path> paths) {}

  private final Path rootDirectory;
  private final Path segmentDirectory;
  private final Path downloadDirectory;
  private final boolean replicated;

  /** The latest known name of each segment, which outlasts the loss of its file. */
  private final NavigableMap<Long, Path> segmentsByFirstIndex = new ConcurrentSkipListMap<>();

  private int nextSegmentIndex;
  private Listing syncedListing = new Listing(FileTime.fromMillis(0), List.of());

  LogDirectory(RaftConfiguration configuration) {
    rootDirectory =
        configuration.directory().toAbsolutePath().resolve(RatisLog.GROUP_ID.getUuid().toString());
    segmentDirectory = rootDirectory.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    downloadDirectory = rootDirectory.resolve(RaftStorageDirectory.TMP_DIR_NAME);
    replicated = configuration.memberCount() > 1;
  }

  /**
   * Throws unless the disk has room for a segment. Call it before contacting any peer: every member
   * that joins causes an election, and one without room fails right after it.
   */
  static void requireSegmentSpace(RaftConfiguration configuration) throws IOException {
    Path directory = configuration.directory();
    Path file = directory.resolveSibling(directory.getFileName() + ".space-probe");
    try {
      Files.write(file, new byte[RatisProperties.SEGMENT_SIZE.getSizeInt()]);
    } catch (IOException exception) {
      throw new IOException(
          "Cannot write %d bytes for the Raft log in %s: %s. Free space on that disk, or replace it"
              .formatted(RatisProperties.SEGMENT_SIZE.getSize(), directory, exception),
          exception);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /**
   * Deletes the members that Ratis saved at a start which never received an entry, so that a wrong
   * list can be corrected. Call it before Ratis starts.
   */
  void deleteBootstrapMembers() throws IOException {
    Files.deleteIfExists(segmentDirectory.resolve("raft-meta.bootstrap"));
  }

  /** Rolls back a snapshot installation that has not published its directory. */
  void recoverSnapshot() throws IOException {
    Path snapshotDirectory = rootDirectory.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME);
    for (Path path : listDirectory(rootDirectory).reversed()) {
      if (path.toString().startsWith(snapshotDirectory + ".tmp")) {
        if (listDirectory(rootDirectory).contains(snapshotDirectory)) {
          FileUtils.deleteFully(path);
        } else {
          Files.move(path, snapshotDirectory);
        }
      }
    }
    deleteDownloads();
    FileUtils.deleteFully(rootDirectory.resolve(BACKUPS_NAME));
  }

  /** Creates a directory for one backup. Those that a crash leaves are deleted at startup. */
  Path createBackupDirectory() throws IOException {
    return Files.createTempDirectory(
        Files.createDirectories(rootDirectory.resolve(BACKUPS_NAME)), "");
  }

  /** Deletes what failed installations have left. */
  void deleteDownloads() throws IOException {
    FileUtils.deleteFully(downloadDirectory);
  }

  /** Writes and syncs a small file, which fails or hangs if the disk does. */
  void writeProbeFile() throws IOException {
    // Without truncation, the file needs no new space on a full disk.
    syncPath(
        Files.write(
            rootDirectory.resolve(PROBE_NAME),
            new byte[Long.BYTES],
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE));
  }

  /**
   * Reads the next closed segment in rotation, and returns its path if it is corrupt or missing. It
   * replaces a missing one with an empty file, because Ratis stops if a purge finds no file.
   */
  Optional<Path> findCorruptSegment(LongSupplier logStartIndex) throws IOException {
    long startIndex = logStartIndex.getAsLong();
    segmentsByFirstIndex.headMap(startIndex).clear();
    List<Path> segments = new ArrayList<>();
    for (Path path = segmentsByFirstIndex.get(startIndex);
        path != null && !SegmentFile.isOpen(path);
        path = segmentsByFirstIndex.get(SegmentFile.parseIndexes(path).getLast() + 1)) {
      segments.add(path);
    }
    if (segments.isEmpty()) {
      return Optional.empty();
    }
    nextSegmentIndex = (nextSegmentIndex + 1) % segments.size();
    Path segment = segments.get(nextSegmentIndex);
    // A purge may have deleted it meanwhile.
    if (SegmentFile.isComplete(LogSegmentPath.matchLogSegment(segment))
        || logStartIndex.getAsLong() != startIndex) {
      return Optional.empty();
    }
    if (Files.notExists(segment)) {
      Files.createFile(segment);
    }
    return Optional.of(segment);
  }

  private void recordSegments(List<Path> paths) {
    for (Path path : paths) {
      if (LogSegmentPath.matchLogSegment(path) != null) {
        segmentsByFirstIndex.put(SegmentFile.parseIndexes(path).getFirst(), path);
      }
    }
  }

  /** Leaves a synced log that continues {@code snapshot}. Call it before Ratis opens the log. */
  void recoverSegments(LogPosition snapshot) throws IOException {
    List<SegmentFile> segments = readSegments();
    boolean conflicting =
        segments.stream()
            .flatMap(segment -> segment.entries().stream())
            .anyMatch(entry -> entry.index() == snapshot.index() && !entry.equals(snapshot));
    // In descending order, so that the conflict is still detected after another crash.
    for (SegmentFile segment : List.copyOf(segments).reversed()) {
      if (conflicting || segment.getLastIndex() < snapshot.index()) {
        Files.delete(segment.path());
        segments.remove(segment);
      }
    }
    long nextIndex = snapshot.equals(LogPosition.EMPTY) ? 0 : snapshot.index() + 1;
    for (SegmentFile segment : segments) {
      if (segment.getFirstIndex() <= nextIndex) {
        syncPath(Files.move(segment.path(), segment.getExpectedPath()));
        nextIndex = segment.getLastIndex() + 1;
      } else if (replicated && nextIndex > 0 && SegmentFile.isOpen(segment.path())) {
        // A truncation deletes the open segment after the closed ones.
        LOG.warn("Deleting {} because the log ends before index {}", segment.path(), nextIndex);
        Files.delete(segment.path());
      } else {
        throw new IOException("Entry %d is missing before %s".formatted(nextIndex, segment.path()));
      }
    }
    recordSegments(listDirectory(segmentDirectory));
    for (String ancestor : List.of(".", "..", "../..", "../../..")) {
      syncPath(segmentDirectory.resolve(ancestor));
    }
  }

  /** Returns the segments that have entries, by first index. Ratis deletes the others. */
  private List<SegmentFile> readSegments() throws IOException {
    List<SegmentFile> segments = new ArrayList<>();
    for (Path path : listDirectory(segmentDirectory)) {
      LogSegmentPath segmentPath = LogSegmentPath.matchLogSegment(path);
      if (segmentPath != null) {
        if (SegmentFile.isOpen(path)) {
          rewriteSegment(path);
        }
        segments.add(SegmentFile.recoverFile(segmentPath, replicated));
      }
    }
    segments.removeIf(segment -> segment.entries().isEmpty());
    segments.sort(Comparator.comparingLong(SegmentFile::getFirstIndex));
    return segments;
  }

  /**
   * Replaces an open segment with a synced copy. Linux marks the pages of a failed fsync as clean,
   * so they stay readable although no later fsync writes them. Ratis closes a segment only after a
   * successful fsync.
   */
  private void rewriteSegment(Path segment) throws IOException {
    Path copy = segmentDirectory.resolve("incomplete-segment");
    Files.deleteIfExists(copy);
    // Files.copy could share the unwritten blocks through a reflink.
    syncPath(Files.write(copy, Files.readAllBytes(segment)));
    Files.move(copy, segment, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Syncs the segments' directory if it has changed. Only Ratis's log thread calls this. */
  void syncSegmentNames() throws IOException {
    var listing =
        new Listing(Files.getLastModifiedTime(segmentDirectory), listDirectory(segmentDirectory));
    if (!listing.equals(syncedListing)) {
      syncPath(segmentDirectory);
      syncedListing = listing;
      recordSegments(listing.paths());
    }
  }

  /**
   * Verifies and syncs a received snapshot before it replaces the previous snapshot and the log.
   */
  void prepareDownloads() throws IOException {
    try (Stream<Path> paths = Files.walk(downloadDirectory)) {
      for (Path path : paths.toList()) {
        if (SimpleStateMachineStorage.SNAPSHOT_REGEX
            .matcher(path.getFileName().toString())
            .matches()) {
          SnapshotFile.verifyFile(path);
        }
        syncPath(path);
      }
    }
  }

  private static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
