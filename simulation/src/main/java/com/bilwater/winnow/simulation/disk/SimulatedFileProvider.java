package com.bilwater.winnow.simulation.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.bilwater.winnow.simulation.disk.SimulatedDisk.Operation;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The system calls on one disk. Permissions and the option for direct I/O have no effect. */
final class SimulatedFileProvider extends FileSystemProvider {
  static final String SCHEME = "simulated";

  private final SimulatedDisk disk;
  private final InodeTable inodes;
  private final FileStore fileStore;

  SimulatedFileProvider(SimulatedDisk disk, FileStore fileStore) {
    this.disk = disk;
    this.fileStore = fileStore;
    inodes = disk.getInodes();
  }

  @Override
  public FileChannel newFileChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    if (!Collections.disjoint(options, List.of(SYNC, DSYNC, DELETE_ON_CLOSE))) {
      throw new UnsupportedOperationException("A simulated file cannot be opened with " + options);
    }
    disk.beginOperation(Operation.METADATA);
    boolean writable = options.contains(WRITE) || options.contains(APPEND);
    boolean creating =
        writable
            && (options.contains(CREATE_NEW)
                || (options.contains(CREATE) && inodes.findInode(path) == null));
    Inode inode = creating ? inodes.createInode(path, false) : inodes.getInode(path);
    if (writable) {
      if (!(inode instanceof FileInode file)) {
        throw new FileSystemException(path.toString(), null, "Is a directory");
      } else if (options.contains(TRUNCATE_EXISTING)) {
        inodes.truncateFile(file, 0);
      }
    }
    return new SimulatedFileChannel(
        disk, inode, options.contains(READ) || !writable, writable, options.contains(APPEND));
  }

  @Override
  public SeekableByteChannel newByteChannel(
      Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
      throws IOException {
    return newFileChannel(path, options, attributes);
  }

  /** Lists a snapshot, in a random order. */
  @Override
  public DirectoryStream<Path> newDirectoryStream(
      Path path, DirectoryStream.Filter<? super Path> filter) throws IOException {
    if (!(lookUpInode(path) instanceof DirectoryInode directory)) {
      throw new NotDirectoryException(path.toString());
    }
    List<Path> paths = new ArrayList<>();
    for (String name : List.copyOf(directory.getEntries().keySet())) {
      if (filter.accept(path.resolve(name))) {
        paths.add(path.resolve(name));
      }
    }
    Collections.shuffle(paths, disk.getRandom());
    return new DirectoryStream<>() {
      @Override
      public Iterator<Path> iterator() {
        return paths.iterator();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
    disk.beginOperation(Operation.METADATA);
    var _ = inodes.createInode(path, true);
  }

  @Override
  public void delete(Path path) throws IOException {
    disk.beginOperation(Operation.METADATA);
    inodes.deleteInode(path);
  }

  @Override
  public void copy(Path source, Path target, CopyOption... options) throws IOException {
    if (lookUpInode(source) instanceof DirectoryInode) {
      createDirectory(target);
    } else {
      try (InputStream input = newInputStream(source)) {
        Files.copy(input, target, options);
      }
    }
  }

  /** As in the JDK, a move that is not atomic deletes its target first. */
  @Override
  public void move(Path source, Path target, CopyOption... options) throws IOException {
    Inode inode = lookUpInode(source);
    Inode replaced = inodes.findInode(target);
    if (replaced != null && !replaced.equals(inode) && !List.of(options).contains(ATOMIC_MOVE)) {
      if (!List.of(options).contains(REPLACE_EXISTING)) {
        throw new FileAlreadyExistsException(target.toString());
      }
      inodes.deleteInode(target);
      disk.beginOperation(Operation.METADATA);
    }
    inodes.renameInode(source, target);
  }

  @Override
  public boolean isSameFile(Path first, Path second) throws IOException {
    return first.equals(second)
        || (first.getFileSystem().equals(second.getFileSystem())
            && lookUpInode(first).equals(lookUpInode(second)));
  }

  @Override
  public boolean isHidden(Path path) {
    return String.valueOf(path.getFileName()).startsWith(".");
  }

  @Override
  public FileStore getFileStore(Path path) throws IOException {
    checkAccess(path);
    return fileStore;
  }

  @Override
  public void checkAccess(Path path, AccessMode... modes) throws IOException {
    var _ = lookUpInode(path);
  }

  @Override
  public <A extends BasicFileAttributes> A readAttributes(
      Path path, Class<A> type, LinkOption... options) throws IOException {
    if (!type.equals(BasicFileAttributes.class)) {
      throw new UnsupportedOperationException("A simulated file has no " + type.getSimpleName());
    }
    Inode inode = lookUpInode(path);
    return type.cast(
        new Attributes(
            inode instanceof DirectoryInode,
            inode.getSize(),
            FileTime.fromMillis(inode.modifiedMillis),
            List.of(inodes.getDeviceId(), inode.number)));
  }

  @Override
  public Map<String, Object> readAttributes(Path path, String names, LinkOption... options)
      throws IOException {
    Inode inode = lookUpInode(path);
    Map<String, Object> values = new HashMap<>();
    for (String name : names.substring(names.indexOf(':') + 1).split(",", -1)) {
      values.put(
          name,
          switch (name) {
            case "dev" -> inodes.getDeviceId();
            case "ino" -> inode.number;
            case "size" -> inode.getSize();
            case "ctime", "lastModifiedTime" -> FileTime.fromMillis(inode.modifiedMillis);
            default -> throw new IllegalArgumentException("Unknown file attribute " + name);
          });
    }
    return values;
  }

  @Override
  public <V extends FileAttributeView> @Nullable V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    return null;
  }

  @Override
  public void setAttribute(Path path, String name, Object value, LinkOption... options) {
    throw new UnsupportedOperationException("Cannot set " + name + " of a simulated file");
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
    throw createUriFailure(uri);
  }

  @Override
  public FileSystem getFileSystem(URI uri) {
    throw createUriFailure(uri);
  }

  @Override
  public Path getPath(URI uri) {
    throw createUriFailure(uri);
  }

  private Inode lookUpInode(Path path) throws IOException {
    disk.beginOperation(Operation.METADATA);
    return inodes.getInode(path);
  }

  private static UnsupportedOperationException createUriFailure(URI uri) {
    return new UnsupportedOperationException("Cannot resolve " + uri + " on a simulated disk");
  }

  private record Attributes(
      boolean isDirectory, long size, FileTime lastModifiedTime, Object fileKey)
      implements BasicFileAttributes {
    @Override
    public FileTime lastAccessTime() {
      return lastModifiedTime;
    }

    @Override
    public FileTime creationTime() {
      return lastModifiedTime;
    }

    @Override
    public boolean isRegularFile() {
      return !isDirectory;
    }

    @Override
    public boolean isSymbolicLink() {
      return false;
    }

    @Override
    public boolean isOther() {
      return false;
    }
  }
}
