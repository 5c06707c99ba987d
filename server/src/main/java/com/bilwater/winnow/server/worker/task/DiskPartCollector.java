package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.DiskParts;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Groups the files of one {@code worker://} listing by the disk that stores them. */
final class DiskPartCollector {
  private final DiskIdentity disks;
  private final Set<Long> earlierDiskHashes;
  private final long listingMillis = NodeRuntime.getCurrent().getWallTimeMillis();
  private final Map<String, DiskParts> partsByDisk = new TreeMap<>();
  private Path lastDirectory = NodeRuntime.parsePath("/");
  private Path lastRealDirectory = lastDirectory;

  DiskPartCollector(DiskIdentity disks, Set<Long> earlierDiskHashes) {
    this.disks = disks;
    this.earlierDiskHashes = earlierDiskHashes;
  }

  /**
   * Returns {@code files} with their change times.
   *
   * @param linked false if their paths have no symbolic link, which saves one lookup per file
   */
  List<InputFile> addFiles(List<InputFile> files, boolean linked) {
    return files.stream().map(file -> addFile(file, linked)).toList();
  }

  private InputFile addFile(InputFile file, boolean linked) {
    AtomicLong changeMillis = new AtomicLong();
    InputFile timedFile = ChangeTimes.addToVersion(file, changeMillis::set);
    if (file.sizeBytes() > 0 && ChangeTimes.isInVersion(timedFile)) {
      Path path = NodeRuntime.parsePath(file.location());
      String normalPath = path.normalize().toString();
      List<String> paths = linked ? listPaths(normalPath, path) : List.of(normalPath);
      String disk = disks.findDisk(paths.getLast());
      partsByDisk.merge(
          disk,
          DiskParts.ofFile(
              disks.identifyMount(disk),
              timedFile,
              paths,
              earlierDiskHashes,
              changeMillis.get(),
              listingMillis),
          DiskParts::addParts);
    }
    return timedFile;
  }

  /** Reports the mount that has the path {@code disk}, even if it stores no part. */
  void addDisk(String disk) {
    partsByDisk.putIfAbsent(disk, DiskParts.createEmpty(disks, disk, listingMillis));
  }

  /** Returns {@code normalPath}, the path of the directory entry, and last the real path. */
  private List<String> listPaths(String normalPath, Path file) {
    try {
      Path directory = Objects.requireNonNull(file.getParent());
      if (!directory.equals(lastDirectory)) {
        lastRealDirectory = directory.toRealPath();
        lastDirectory = directory;
      }
      String entryPath = lastRealDirectory.resolve(file.getFileName()).toString();
      return FileLookup.isSymbolicLink(file)
          ? List.of(normalPath, entryPath, file.toRealPath().toString())
          : List.of(normalPath, entryPath);
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.toString(), e);
    }
  }

  Map<String, DiskParts> getPartsByDisk() {
    return partsByDisk;
  }
}
