package com.bilwater.winnow.simulation.disk;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.simulation.disk.DirectoryInode.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The directory tree and its space accounting. No method blocks. There are no links. */
final class InodeTable {
  /** The extremes are likely, because they expose a missing fsync and a resurrected file. */
  private static final double[] SURVIVAL_PROBABILITIES = {0, 0.5, 0.9, 1};

  private final LongSupplier wallClockMillis;
  private final long deviceId;
  private final DirectoryInode root;
  private final Set<Inode> unsyncedInodes = new LinkedHashSet<>();
  private long inodeCount = 1;
  private long capacityBytes = SimulatedDisk.DEFAULT_CAPACITY_BYTES;
  private long usedBytes;
  private final List<FileListener> listeners = new ArrayList<>();
  private final Set<FileInode> linkedFiles = new LinkedHashSet<>();

  InodeTable(LongSupplier wallClockMillis, long deviceId) {
    this.wallClockMillis = wallClockMillis;
    this.deviceId = deviceId;
    root = new DirectoryInode(inodeCount, wallClockMillis.getAsLong());
  }

  void addListener(FileListener listener) {
    listeners.add(listener);
  }

  long getDeviceId() {
    return deviceId;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getFreeBytes() {
    return Math.max(0, capacityBytes - usedBytes);
  }

  /** Returns the inode at {@code path}, or null if only its last name is absent. */
  @Nullable Inode findInode(Path path) throws IOException {
    Entry entry = findEntry(path);
    return entry == null ? root : entry.findInode();
  }

  Inode getInode(Path path) throws IOException {
    Inode inode = findInode(path);
    if (inode == null) {
      throw new NoSuchFileException(path.toString());
    }
    return inode;
  }

  Inode createInode(Path path, boolean directory) throws IOException {
    if (findInode(path) != null) {
      throw new FileAlreadyExistsException(path.toString());
    }
    long nowMillis = wallClockMillis.getAsLong();
    inodeCount++;
    Inode inode =
        directory
            ? new DirectoryInode(inodeCount, nowMillis)
            : new FileInode(inodeCount, nowMillis);
    updateEntry(getEntry(path), new Change(), inode);
    if (inode instanceof FileInode file) {
      linkedFiles.add(file);
      listeners.forEach(listener -> listener.recordCreation(file.number, path));
    }
    return inode;
  }

  void deleteInode(Path path) throws IOException {
    Inode inode = getInode(path);
    releaseInode(path, inode);
    updateEntry(getEntry(path), new Change(), null);
  }

  /** Acts as the system call {@code rename}. */
  void renameInode(Path source, Path target) throws IOException {
    Inode inode = getInode(source);
    Inode replaced = findInode(target);
    if (inode.equals(replaced)) {
      return;
    } else if (normalizePath(target).startsWith(normalizePath(source))) {
      throw new FileSystemException(source.toString(), target.toString(), "Invalid argument");
    } else if (replaced != null) {
      if ((replaced instanceof FileInode) != (inode instanceof FileInode)) {
        throw new FileSystemException(source.toString(), target.toString(), "File type differs");
      }
      releaseInode(target, replaced);
    }
    Entry targetEntry = getEntry(target);
    Change change = new Change();

    updateEntry(getEntry(source), change, null);
    updateEntry(targetEntry, change, inode);
  }

  /** Writes as much of {@code source} as fits, and throws if nothing does. */
  int writeFile(FileInode file, ByteBuffer source, long position) throws IOException {
    if (!source.hasRemaining()) {
      return 0;
    }
    long oldSize = file.getSize();
    int byteCount = (int) Math.min(source.remaining(), oldSize + getFreeBytes() - position);
    if (position >= oldSize + getFreeBytes()) {
      throw new IOException("No space left on device");
    }
    file.writeBytes(source.slice(source.position(), byteCount), position);
    listeners.forEach(
        listener ->
            listener.recordWrite(
                file.number, position, source.slice(source.position(), byteCount)));
    source.position(source.position() + byteCount);
    recordFileChange(file, oldSize);
    return byteCount;
  }

  void truncateFile(FileInode file, long newSize) {
    long oldSize = file.getSize();
    if (newSize < oldSize) {
      file.truncateBytes((int) newSize);
      recordFileChange(file, oldSize);
    }
  }

  /** Returns the number of bytes written. */
  long syncInode(Inode inode) {
    long byteCount = inode.syncChanges();
    if (!(inode instanceof FileInode file && file.differsFromMedium())) {
      unsyncedInodes.remove(inode);
    }
    return byteCount;
  }

  void losePower(RandomGenerator random) {
    double entrySurvival = SURVIVAL_PROBABILITIES[random.nextInt(SURVIVAL_PROBABILITIES.length)];
    double pageSurvival = SURVIVAL_PROBABILITIES[random.nextInt(SURVIVAL_PROBABILITIES.length)];
    for (Inode inode : unsyncedInodes) {
      if (inode instanceof DirectoryInode directory) {
        directory.drawSurvivingChanges(random, entrySurvival);
      }
    }
    unsyncedInodes.forEach(inode -> inode.losePower(random, pageSurvival));
    unsyncedInodes.clear();
    Set<Inode> survivors = Collections.newSetFromMap(new IdentityHashMap<>());
    usedBytes = recoverInode(root, survivors);
    linkedFiles.stream()
        .filter(file -> !survivors.contains(file))
        .toList()
        .forEach(this::recordDeletion);
  }

  private void recordDeletion(FileInode file) {
    linkedFiles.remove(file);
    listeners.forEach(listener -> listener.recordDeletion(file.number));
  }

  /** Returns the bytes of the files below {@code inode} that are not in {@code visited}. */
  private static long recoverInode(Inode inode, Set<Inode> visited) {
    if (!visited.add(inode)) {
      return 0;
    }

    return switch (inode) {
      case FileInode file -> {
        file.linked = true;
        yield file.getSize();
      }
      case DirectoryInode directory ->
          directory.getEntries().values().stream()
              .mapToLong(child -> recoverInode(child, visited))
              .sum();
    };
  }

  private void recordFileChange(FileInode file, long oldSize) {
    usedBytes += file.linked ? file.getSize() - oldSize : 0;
    recordChange(file);
  }

  private void recordChange(Inode inode) {
    inode.modifiedMillis = wallClockMillis.getAsLong();
    unsyncedInodes.add(inode);
  }

  private void releaseInode(Path path, Inode inode) throws DirectoryNotEmptyException {
    if (inode instanceof FileInode file) {
      file.linked = false;
      recordDeletion(file);
      usedBytes -= file.getSize();
    } else if (!((DirectoryInode) inode).getEntries().isEmpty()) {
      throw new DirectoryNotEmptyException(path.toString());
    }
  }

  private void updateEntry(Entry entry, Change change, @Nullable Inode inode) {
    entry.directory().updateEntry(change, entry.name(), inode);
    recordChange(entry.directory());
  }

  private Entry getEntry(Path path) throws IOException {
    return requireNonNull(findEntry(path), "The root directory has no entry");
  }

  /** Returns the entry of {@code path} in its parent, which must exist, or null for the root. */
  private @Nullable Entry findEntry(Path path) throws IOException {
    Entry entry = null;
    for (Path name : normalizePath(path)) {
      Inode parent = entry == null ? root : entry.findInode();
      if (parent == null) {
        throw new NoSuchFileException(path.toString());
      } else if (parent instanceof DirectoryInode directory) {
        entry = new Entry(directory, name.toString());
      } else {
        throw new FileSystemException(path.toString(), null, "Not a directory");
      }
    }
    return entry;
  }

  private static Path normalizePath(Path path) {
    return path.toAbsolutePath().normalize();
  }

  private record Entry(DirectoryInode directory, String name) {
    @Nullable Inode findInode() {
      return directory.getEntries().get(name);
    }
  }
}
