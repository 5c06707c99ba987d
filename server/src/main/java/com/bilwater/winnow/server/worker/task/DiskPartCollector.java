package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.protocol.message.DiskIdentity;
import com.bilwater.winnow.protocol.message.DiskParts;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.stores.source.InputErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Groups the files of one {@code worker://} listing by the disk that stores them. */
final class DiskPartCollector {
  private final DiskIdentity disks;
  private final long listingMillis = NodeRuntime.getCurrent().getWallTimeMillis();
  private final Map<String, DiskParts> partsByDisk = new TreeMap<>();
  private Path lastDirectory = NodeRuntime.parsePath("/");
  private Path lastRealDirectory = lastDirectory;

  DiskPartCollector(DiskIdentity disks) {
    this.disks = disks;
  }

  /**
   * Returns {@code files} with their change times.
   *
   * @param linked false if their paths have no symbolic link, which saves one lookup per file
   */
  List<InputFile> addFiles(List<InputFile> files, boolean linked) {
    return files.stream()
        .map(file -> ChangeTimes.addToVersion(file, millis -> addFile(file, millis, linked)))
        .toList();
  }

  private void addFile(InputFile file, long changeMillis, boolean linked) {
    if (file.sizeBytes() > 0) {
      Path path = NodeRuntime.parsePath(file.location());
      String disk = disks.findDisk((linked ? resolveLinks(path) : path.normalize()).toString());
      partsByDisk.merge(
          disk,
          new DiskParts(
              disks.identifyMount(disk),
              MarkerIdentity.hashText(file.location()),
              changeMillis,
              listingMillis),
          DiskParts::addParts);
    }
  }

  private Path resolveLinks(Path file) {
    try {
      if (FileLookup.isSymbolicLink(file)) {
        return file.toRealPath();
      }
      Path directory = Objects.requireNonNull(file.getParent());
      if (!directory.equals(lastDirectory)) {
        lastRealDirectory = directory.toRealPath();
        lastDirectory = directory;
      }
      return lastRealDirectory.resolve(file.getFileName());
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.toString(), e);
    }
  }

  Map<String, DiskParts> getPartsByDisk() {
    return partsByDisk;
  }
}
