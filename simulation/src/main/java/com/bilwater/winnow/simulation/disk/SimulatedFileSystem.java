package com.bilwater.winnow.simulation.disk;

import com.bilwater.winnow.runtime.PageCacheModel;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.List;
import java.util.Set;

/** The {@code java.nio.file} view of a {@link SimulatedDisk}. */
final class SimulatedFileSystem extends FileSystem implements PageCacheModel {
  private final InodeTable inodes;
  private final FileStore fileStore;
  private final FileSystemProvider provider;

  SimulatedFileSystem(SimulatedDisk disk) {
    inodes = disk.getInodes();
    fileStore = new SimulatedFileStore(inodes);
    provider = new SimulatedFileProvider(disk, fileStore);
  }

  @Override
  public FileSystemProvider provider() {
    return provider;
  }

  @Override
  public void evictRange(Path path, long offset, long byteCount) {
    try {
      if (inodes.findInode(path) instanceof FileInode file) {
        file.evictCleanPages(offset, byteCount == 0 ? file.getSize() : offset + byteCount);
      }
    } catch (IOException _) {
      // As with the native call, an absent file has no pages.
    }
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException("A simulated file system cannot be closed");
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public String getSeparator() {
    return "/";
  }

  @Override
  public Iterable<Path> getRootDirectories() {
    return List.of(getPath("/"));
  }

  @Override
  public Iterable<FileStore> getFileStores() {
    return List.of(fileStore);
  }

  @Override
  public Set<String> supportedFileAttributeViews() {
    return Set.of("basic");
  }

  @Override
  public Path getPath(String first, String... more) {
    return new SimulatedPath(this, Path.of(first, more));
  }

  @Override
  public PathMatcher getPathMatcher(String syntaxAndPattern) {
    PathMatcher matcher = FileSystems.getDefault().getPathMatcher(syntaxAndPattern);
    return path -> matcher.matches(SimulatedPath.unwrapPath(path));
  }

  @Override
  public UserPrincipalLookupService getUserPrincipalLookupService() {
    throw new UnsupportedOperationException("A simulated file system has no users");
  }

  @Override
  public WatchService newWatchService() {
    throw new UnsupportedOperationException("A simulated file system cannot be watched");
  }
}
