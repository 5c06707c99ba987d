package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link DiskIdentity} of a worker current. It reads the mounts at every listing of
 * {@code worker://} parts, and periodically, so that the catalog also knows a disk that no job has
 * read yet. Thread-safe.
 */
public final class DiskInspector implements AutoCloseable {
  /** An input root on a hung mount must not prevent the start. Its name then stands for it. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_PART_DIRECTORY_COUNT = 256;

  /**
   * The disks after {@code mountVersion} changes.
   *
   * @param ungroupedDisks has each mount separately, also beyond {@link
   *     DiskIdentity#MAX_MOUNT_COUNT}
   */
  public record Snapshot(int mountVersion, DiskIdentity identity, DiskIdentity ungroupedDisks) {}

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final Path dataDirectory;
  private final Supplier<List<MountTable.Entry>> tableReader;
  private final IntConsumer versionListener;
  private final Map<Path, Path> realPathsByRoot = new ConcurrentSkipListMap<>();
  private final List<Thread> threads = new ArrayList<>();

  /** The directories in which listings have found parts, the latest last. */
  private final SequencedSet<Path> partDirectories = new LinkedHashSet<>();

  private volatile @Nullable Snapshot snapshot;

  DiskInspector(
      Path dataDirectory,
      List<String> inputRoots,
      Supplier<List<MountTable.Entry>> tableReader,
      IntConsumer versionListener) {
    this.dataDirectory = resolveLinks(dataDirectory);
    this.tableReader = tableReader;
    this.versionListener = versionListener;
    inputRoots.stream()
        .filter(root -> !root.contains("://"))
        .map(root -> NodeRuntime.parsePath(root).toAbsolutePath().normalize())
        .forEach(root -> realPathsByRoot.put(root, root));
  }

  /** Reads the disks. {@code versionListener} receives the version of each later snapshot. */
  public static DiskInspector start(
      Path dataDirectory, List<String> inputRoots, IntConsumer versionListener)
      throws InterruptedIOException {
    var inspector =
        new DiskInspector(dataDirectory, inputRoots, MountTable::readMounts, versionListener);
    if (inspector.runtime.hasNativeAccess()) {
      inspector.startWatchers();
    }
    var _ = inspector.refreshMounts();
    return inspector;
  }

  /** Each root has its own thread, because the resolution of its links may hang. */
  private void startWatchers() throws InterruptedIOException {
    CountDownLatch resolved = new CountDownLatch(realPathsByRoot.size());
    for (Path root : realPathsByRoot.keySet()) {
      threads.add(runtime.startServiceThread("disk-inspector", () -> watchRoot(root, resolved)));
    }
    try {
      var _ = runtime.awaitLatch(resolved, START_TIMEOUT);
    } catch (InterruptedException _) {
      close();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while resolving input-roots");
    }
  }

  private void watchRoot(Path root, CountDownLatch resolved) {
    resolveRoot(root);
    resolved.countDown();
    try {
      while (true) {
        runtime.sleep(REFRESH_INTERVAL);
        resolveRoot(root);
        try {
          var _ = refreshMounts();
        } catch (WinnowException _) {
          // The snapshot stays valid until a listing, which reads the table itself or fails.
        }
      }
    } catch (InterruptedException _) {
      // The worker is closed.
    }
  }

  void resolveRoot(Path root) {
    realPathsByRoot.put(root, resolveLinks(root));
  }

  public Snapshot getSnapshot() {
    return Objects.requireNonNull(snapshot);
  }

  /** Reads the mounts, and returns the version of the snapshot that has them. */
  synchronized int refreshMounts() {
    List<MountTable.Entry> table = tableReader.get();
    Map<String, DiskIdentity.Mount> ungroupedMounts = new TreeMap<>();
    Map<String, DiskIdentity.Mount> mounts = findMounts(table, ungroupedMounts);
    Snapshot previous = snapshot;
    if (previous == null) {
      // Release 4.0.0 reported only the local mounts below a root.
      snapshot =
          createSnapshot(
              0,
              readBirthMillis(dataDirectory, false),
              mounts,
              ungroupedMounts,
              path ->
                  table.stream()
                      .anyMatch(
                          entry ->
                              !entry.isLocal()
                                  && entry
                                      .mountPoint()
                                      .equals(
                                          Objects.requireNonNull(mounts.get(path)).mountPoint())));
      return 0;
    }
    Map<String, DiskIdentity.Mount> previousMounts =
        Objects.requireNonNull(previous.identity().mountsByPath());
    retainAutomounts(table, previous.identity(), mounts);
    retainAutomounts(table, previous.ungroupedDisks(), ungroupedMounts);
    if (mounts.equals(previousMounts)) {
      return previous.mountVersion();
    }
    int version = previous.mountVersion() + 1;
    snapshot =
        createSnapshot(
            version,
            previous.identity().directoryBirthMillis(),
            mounts,
            ungroupedMounts,
            path -> partDirectories.stream().noneMatch(directory -> directory.startsWith(path)));
    // The loss of these parts is recorded now, so the return of their disk is no further change.
    previousMounts.forEach(
        (path, mount) -> {
          if (!mount.equals(mounts.get(path))) {
            partDirectories.removeIf(directory -> directory.startsWith(path));
          }
        });
    versionListener.accept(version);
    return version;
  }

  /** An expired automount returns at the next access, so it keeps its {@code previous} identity. */
  private static void retainAutomounts(
      List<MountTable.Entry> table, DiskIdentity previous, Map<String, DiskIdentity.Mount> mounts) {
    Objects.requireNonNull(previous.mountsByPath())
        .forEach(
            (path, mount) -> {
              if (MountTable.findMount(table, mount.mountPoint())
                  .filter(MountTable.Entry::isAutomounter)
                  .isPresent()) {
                mounts.put(path, mount);
              }
            });
  }

  private static Snapshot createSnapshot(
      int version,
      long directoryBirthMillis,
      Map<String, DiskIdentity.Mount> mounts,
      Map<String, DiskIdentity.Mount> ungroupedMounts,
      Predicate<String> isHarmless) {
    return new Snapshot(
        version,
        new DiskIdentity(
            directoryBirthMillis,
            mounts,
            mounts.keySet().stream()
                .filter(isHarmless)
                .collect(Collectors.toCollection(TreeSet::new))),
        new DiskIdentity(directoryBirthMillis, ungroupedMounts));
  }

  /** Remembers where a listing has found {@code files}, which a later mount may hide. */
  synchronized void recordParts(List<InputFile> files, List<String> linkTargets) {
    if (files.isEmpty()) {
      return;
    }
    Stream.concat(
            files.stream()
                .map(file -> file.location().substring(0, file.location().lastIndexOf('/') + 1)),
            linkTargets.stream())
        .distinct()
        .forEach(
            directory -> {
              partDirectories.addLast(NodeRuntime.parsePath(directory).normalize());
              if (partDirectories.size() > MAX_PART_DIRECTORY_COUNT) {
                partDirectories.removeFirst();
              }
            });
  }

  /**
   * Returns the mount of each root and those below it, both by their path under that root and by
   * their real path. Also adds them to {@code ungroupedMounts}, without a bound.
   */
  private Map<String, DiskIdentity.Mount> findMounts(
      List<MountTable.Entry> table, Map<String, DiskIdentity.Mount> ungroupedMounts) {
    Map<String, DiskIdentity.Mount> mountsByPath = new TreeMap<>();
    Map<Path, DiskIdentity.Mount> nestedMounts = new TreeMap<>();
    List<MountTable.Entry> automounters =
        table.stream().filter(MountTable.Entry::isAutomounter).toList();
    realPathsByRoot.forEach(
        (root, realRoot) -> {
          for (MountTable.Entry entry : table) {
            Path mountPoint = NodeRuntime.parsePath(entry.mountPoint());
            if (mountPoint.startsWith(realRoot)
                && !mountPoint.equals(realRoot)
                && entry.isStorage()
                && (entry.isLocal()
                    || MountTable.findMount(automounters, entry.mountPoint()).isEmpty())) {
              DiskIdentity.Mount mount = describeMount(entry);
              nestedMounts.put(mountPoint, mount);
              nestedMounts.put(root.resolve(realRoot.relativize(mountPoint)), mount);
            }
          }
          MountTable.findMount(table, realRoot.toString())
              .map(this::describeMount)
              .ifPresent(
                  mount -> {
                    mountsByPath.put(root.toString(), mount);
                    mountsByPath.put(realRoot.toString(), mount);
                  });
        });
    ungroupedMounts.putAll(mountsByPath);
    nestedMounts.forEach((path, mount) -> ungroupedMounts.put(path.toString(), mount));
    PathCover cover = new PathCover(DiskIdentity.MAX_MOUNT_COUNT);
    nestedMounts.keySet().forEach(cover::addPath);
    nestedMounts.forEach(
        (path, mount) -> {
          String directory = cover.findCover(path).toString();
          mountsByPath.compute(
              directory,
              (_, group) ->
                  directory.equals(path.toString()) ? mount : addToGroup(directory, group, mount));
        });
    return mountsByPath;
  }

  private static DiskIdentity.Mount addToGroup(
      String directory, DiskIdentity.@Nullable Mount group, DiskIdentity.Mount mount) {
    return new DiskIdentity.Mount(
        directory,
        Hashing.hashLong(
            Hashing.hashLong(group == null ? 0 : group.birthMillis(), mount.birthMillis()),
            mount.mountPoint().hashCode()),
        true);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private DiskIdentity.Mount describeMount(MountTable.Entry entry) {
    Path mountPoint = NodeRuntime.parsePath(entry.mountPoint());
    return new DiskIdentity.Mount(
        entry.mountPoint(),
        entry.isLocal() && !entry.type().equals("fuseblk")
            ? readBirthMillis(mountPoint, entry.hasBirthTimes())
            : 0,
        dataDirectory.startsWith(entry.mountPoint()));
  }

  private static Path resolveLinks(Path root) {
    try {
      return root.toRealPath();
    } catch (IOException _) {
      // A root may be created later.
      return root;
    }
  }

  /**
   * Java substitutes the modification time where a file system has no birth time. But the two are
   * also equal on a newly formatted disk, so {@code hasBirthTimes} tells those cases apart.
   */
  private static long readBirthMillis(Path directory, boolean hasBirthTimes) {
    try {
      BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
      return !hasBirthTimes && attributes.creationTime().equals(attributes.lastModifiedTime())
          ? 0
          : attributes.creationTime().toMillis();
    } catch (IOException _) {
      return 0;
    }
  }
}
