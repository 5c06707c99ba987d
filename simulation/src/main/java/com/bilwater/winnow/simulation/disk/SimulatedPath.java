package com.bilwater.winnow.simulation.disk;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.ProviderMismatchException;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import org.jspecify.annotations.Nullable;

/**
 * A path on a simulated disk, whose working directory is the root.
 *
 * @param syntax a path of the default file system, which is parsed and combined but never opened
 */
record SimulatedPath(SimulatedFileSystem fileSystem, Path syntax) implements Path {
  @Override
  public FileSystem getFileSystem() {
    return fileSystem;
  }

  @Override
  public boolean isAbsolute() {
    return syntax.isAbsolute();
  }

  @Override
  public @Nullable Path getRoot() {
    return wrapOptionalPath(syntax.getRoot());
  }

  @Override
  public @Nullable Path getFileName() {
    return wrapOptionalPath(syntax.getFileName());
  }

  @Override
  public @Nullable Path getParent() {
    return wrapOptionalPath(syntax.getParent());
  }

  @Override
  public int getNameCount() {
    return syntax.getNameCount();
  }

  @Override
  public Path getName(int index) {
    return wrapPath(syntax.getName(index));
  }

  @Override
  public Path subpath(int beginIndex, int endIndex) {
    return wrapPath(syntax.subpath(beginIndex, endIndex));
  }

  @Override
  public boolean startsWith(Path other) {
    return fileSystem.equals(other.getFileSystem()) && syntax.startsWith(unwrapPath(other));
  }

  @Override
  public boolean endsWith(Path other) {
    return fileSystem.equals(other.getFileSystem()) && syntax.endsWith(unwrapPath(other));
  }

  @Override
  public Path normalize() {
    return wrapPath(syntax.normalize());
  }

  @Override
  public Path resolve(Path other) {
    return wrapPath(syntax.resolve(unwrapPath(other)));
  }

  @Override
  public Path relativize(Path other) {
    return wrapPath(syntax.relativize(unwrapPath(other)));
  }

  @Override
  public URI toUri() {
    throw new UnsupportedOperationException("The simulated path " + this + " has no URI");
  }

  @Override
  public Path toAbsolutePath() {
    return isAbsolute() ? this : fileSystem.getPath("/").resolve(this);
  }

  @Override
  public Path toRealPath(LinkOption... options) throws IOException {
    fileSystem.provider().checkAccess(this);
    return toAbsolutePath().normalize();
  }

  @Override
  public WatchKey register(
      WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
    throw new UnsupportedOperationException("The simulated path " + this + " cannot be watched");
  }

  @Override
  public int compareTo(Path other) {
    return syntax.compareTo(unwrapPath(other));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SimulatedPath path
        && fileSystem.equals(path.fileSystem)
        && syntax.equals(path.syntax);
  }

  /** Omits the identity of the file system, so that hash tables iterate alike in each replay. */
  @Override
  public int hashCode() {
    return syntax.hashCode();
  }

  @Override
  public String toString() {
    return syntax.toString();
  }

  static Path unwrapPath(Path path) {
    if (path instanceof SimulatedPath simulatedPath) {
      return simulatedPath.syntax;
    }
    throw new ProviderMismatchException(path + " is not a simulated path");
  }

  private Path wrapPath(Path path) {
    return new SimulatedPath(fileSystem, path);
  }

  private @Nullable Path wrapOptionalPath(@Nullable Path path) {
    return path == null ? null : wrapPath(path);
  }
}
