package com.bilwater.winnow.stores.local;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.listing.MarkerFile;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.MetadataStore;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Local files whose paths, with symbolic links resolved, are under one of the input roots.
 * Credential files are never opened, under any name, because a refusal quotes the content of its
 * file.
 */
public final class LocalInputStore implements InputStore, MetadataStore {
  /**
   * Where it is bound, it receives a requested path and what that has become after each symbolic
   * link, before the link's target is accessed. It may throw to prevent the access.
   */
  public static final ScopedValue<BiConsumer<Path, Path>> LINK_LISTENER = ScopedValue.newInstance();

  /** The limit of Linux. */
  private static final int MAX_LINK_COUNT = 40;

  private final List<Path> roots;
  private final List<Path> credentialFiles;

  public LocalInputStore(List<Path> roots, List<Path> credentialFiles) {
    this.credentialFiles = List.copyOf(credentialFiles);
    this.roots = List.copyOf(roots);
  }

  /** Returns a store of all local files, for commands that run with the user's own permissions. */
  public static LocalInputStore createUnrestricted() {
    return new LocalInputStore(List.of(NodeRuntime.parsePath("/")), List.of());
  }

  @Override
  public List<InputFile> listFiles(String location, long maxListingBytes) {
    return LocalInputFiles.listFiles(
        location,
        maxListingBytes,
        this::resolveAllowedPath,
        realPath -> findRoot(NodeRuntime.parsePath(location), realPath));
  }

  /** Returns the outermost root above {@code realPath}, to which the input {@code path} leads. */
  private Path findRoot(Path path, Path realPath) {
    return roots.stream()
        .filter(realPath::startsWith)
        .min(Comparator.comparingInt(Path::getNameCount))
        .or(() -> findResolvedRoot(path, realPath::startsWith))
        .orElse(realPath);
  }

  @Override
  public MarkerFile requireMarker(String location, boolean partsCompared) {
    return LocalInputFiles.requireMarker(location, partsCompared, this::resolveAllowedPath);
  }

  @Override
  public MetadataStore getMetadataStore(String location) {
    return this;
  }

  @Override
  public Optional<InputFile> findFile(String location) {
    try {
      Path path = NodeRuntime.parsePath(location);
      return FileLookup.isPresent(resolveAllowedPath(path))
          ? Optional.of(LocalInputFiles.describeFile(path))
          : Optional.empty();
    } catch (IOException | InvalidPathException e) {
      throw InputErrors.createUnreadable(location, e);
    }
  }

  @Override
  public void visitNames(String directory, Consumer<String> visitor) {
    Path path = resolveAllowedPath(NodeRuntime.parsePath(directory));
    if (FileLookup.isDirectory(path)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
        entries.forEach(entry -> visitor.accept(String.valueOf(entry.getFileName())));
      } catch (IOException | DirectoryIteratorException e) {
        throw InputErrors.createUnreadable(directory, e);
      }
    }
  }

  @Override
  public ByteSource openFile(InputFile file) throws IOException {
    Path path = resolveAllowedPath(NodeRuntime.parsePath(file.location()));
    try {
      for (Path credentialFile : credentialFiles) {
        if (Files.exists(credentialFile) && Files.isSameFile(path, credentialFile)) {
          throw new WinnowException(
              ErrorCode.INPUT_NOT_ALLOWED,
              file.location() + " is a credential of the cluster and cannot be an input");
        }
      }
      return new LocalFileSource(file, path);
    } catch (NoSuchFileException e) {
      throw new WinnowException(
          ErrorCode.INPUT_NOT_FOUND,
          file.location()
              + ": the file was deleted or lost with its disk; restore it. If the input is a plain"
              + " path that not every worker can see, use shared storage or worker:///PATH",
          e);
    }
  }

  /** Neither the outcome nor the refusal depends on which paths exist outside the roots. */
  private Path resolveAllowedPath(Path path) {
    // Whether DIRECTORY/.. can be opened shows whether DIRECTORY exists.
    Predicate<Path> known =
        directory ->
            matchesRoot(path, root -> directory.startsWith(root) || root.startsWith(directory));
    return resolveLinks(path, known, LINK_LISTENER.orElse((_, _) -> {}))
        .filter(
            realPath ->
                roots.stream().anyMatch(realPath::startsWith)
                    || matchesRoot(path, realPath::startsWith))
        .orElseThrow(() -> InputErrors.createNotAllowed(path.toString(), roots));
  }

  private boolean matchesRoot(Path path, Predicate<Path> predicate) {
    return findResolvedRoot(path, predicate).isPresent();
  }

  /**
   * Tests the resolved roots. It starts with those that {@code path} names and resolves no more
   * than necessary, because another root may be a hung mount.
   */
  private Optional<Path> findResolvedRoot(Path path, Predicate<Path> predicate) {
    return roots.stream()
        .sorted(Comparator.comparing(root -> !path.startsWith(root)))
        .map(root -> resolveLinks(root, _ -> true, (_, _) -> {}).orElse(root))
        .filter(predicate)
        .findFirst();
  }

  /**
   * Resolves links, dangling ones too, and takes absent names literally. Returns no path for a loop
   * of links, or if ".." follows a directory that {@code parentFilter} rejects.
   */
  private static Optional<Path> resolveLinks(
      Path path, Predicate<Path> parentFilter, BiConsumer<Path, Path> linkListener) {
    Deque<Path> names = new ArrayDeque<>();
    path.toAbsolutePath().forEach(names::add);
    Path resolved = NodeRuntime.parsePath("/");
    for (int linkCount = 0; !names.isEmpty(); ) {
      Path next = resolved.resolve(names.remove());
      if (next.endsWith("..") && !parentFilter.test(resolved)) {
        return Optional.empty();
      }
      Optional<Path> target = readLink(next);
      if (target.isEmpty()) {
        resolved = next.normalize();
      } else if (++linkCount > MAX_LINK_COUNT) {
        return Optional.empty();
      } else {
        for (int index = target.get().getNameCount() - 1; index >= 0; index--) {
          names.push(target.get().getName(index));
        }
        resolved = target.get().isAbsolute() ? NodeRuntime.parsePath("/") : resolved;
        linkListener.accept(path, names.stream().reduce(resolved, Path::resolve).normalize());
      }
    }
    return Optional.of(resolved);
  }

  private static Optional<Path> readLink(Path path) {
    try {
      return Files.isSymbolicLink(path)
          ? Optional.of(Files.readSymbolicLink(path))
          : Optional.empty();
    } catch (IOException e) {
      throw InputErrors.createUnreadable(path.toString(), e);
    }
  }
}
