package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.FileLookup;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.runtime.NodeRuntime;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the files of an input on the local file system. A file that symbolic links give several
 * paths is listed once, under a path without links if there is one.
 */
public final class LocalInputFiles {
  /** A location, as its longest existing path and the glob that follows it. */
  private record Tree(
      Path base, String glob, Consumer<Path> accessCheck, UnaryOperator<Path> rootFinder)
      implements InputTree {
    static Tree resolveLocation(String location, Consumer<Path> accessCheck) {
      return resolveLocation(location, accessCheck, Path::getRoot);
    }

    static Tree resolveLocation(
        String location, Consumer<Path> accessCheck, UnaryOperator<Path> rootFinder) {
      Path path = parsePath(location, accessCheck);
      Path base = path;
      for (Path parent = path.getParent();
          parent != null && !FileLookup.isPresent(base);
          parent = parent.getParent()) {
        base = parent;
      }
      String glob =
          base.equals(path)
              ? ""
              : path.subpath(base.getNameCount(), path.getNameCount())
                  + (location.endsWith("/") ? "/" : "");
      return new Tree(base, glob, accessCheck, rootFinder);
    }

    boolean isSingleFile() {
      return glob.isEmpty() && !FileLookup.isDirectory(base);
    }

    @Override
    public boolean scanEntries(InputPattern pattern) {

      try {
        if (FileLookup.isDirectory(base)) {
          new LocalInputFiles(this, pattern).collectFiles(base);
        }
      } catch (IOException | DirectoryIteratorException e) {
        throw createUnreadable(base.toString(), e);
      }
      return false;
    }

    @Override
    public Optional<Instant> findFileTime(String location) {
      return findModificationTime(parsePath(location, accessCheck));
    }

    /** Any entry counts, as in a scan; following a link would show whether its target exists. */
    @Override
    public Optional<Instant> findSubdirectoryTime(String directory, String name) {
      return findModificationTime(parsePath(directory + name, _ -> {}), LinkOption.NOFOLLOW_LINKS);
    }

    @Override
    public boolean isAccessible(String directory) {
      try {
        accessCheck.accept(NodeRuntime.parsePath(directory));
        return true;
      } catch (WinnowException e) {
        if (e.getCode() != ErrorCode.INPUT_NOT_ALLOWED) {
          throw e;
        }
        return false;
      }
    }

    /** Both the directories above a symbolic link and those above its target contain a file. */
    @Override
    public List<String> listEnclosingDirectories(String location) {
      Path path = NodeRuntime.parsePath(location);
      Set<Path> directories = new LinkedHashSet<>();
      try {
        Path root = rootFinder.apply(path.toRealPath());
        for (Path entry = path; entry != null; entry = entry.getParent()) {
          if (entry.equals(path) || FileLookup.isSymbolicLink(entry)) {
            addAncestors(directories, entry.toRealPath(), root);
            Path parent = entry.getParent();
            if (parent != null && FileLookup.isSymbolicLink(entry)) {
              addAncestors(directories, parent.toRealPath(), root);
            }
          }
        }
      } catch (NoSuchFileException _) {
        // The scan reports an absent input.
      } catch (IOException e) {
        throw createUnreadable(location, e);
      }
      return directories.stream().map(LocalInputFiles::formatDirectory).toList();
    }

    private static void addAncestors(Set<Path> directories, Path realPath, Path root) {
      Path directory = FileLookup.isDirectory(realPath) ? realPath : realPath.getParent();
      for (; directory != null && directory.startsWith(root); directory = directory.getParent()) {
        directories.add(directory);
      }
    }

    @Override
    public boolean hasEntry(String directory, String name) {
      try {
        return FileLookup.isPresent(
            NodeRuntime.parsePath(directory, name), LinkOption.NOFOLLOW_LINKS);
      } catch (WinnowException e) {
        if (e.getCause() instanceof AccessDeniedException) {
          return false;
        }
        throw e;
      }
    }

    @Override
    public boolean isDenied(String directory) {
      Path path = NodeRuntime.parsePath(directory);
      return Files.isDirectory(path) && !Files.isReadable(path);
    }

    @Override
    public List<String> listNames(String directory, String prefix) {
      if (!isAccessible(directory) || !Files.isDirectory(NodeRuntime.parsePath(directory))) {
        return List.of();
      }
      try (Stream<Path> entries = Files.list(NodeRuntime.parsePath(directory))) {
        return entries
            .map(entry -> String.valueOf(entry.getFileName()))
            .filter(name -> name.startsWith(prefix))
            .limit(MAX_NAME_COUNT)
            .sorted()
            .toList();
      } catch (AccessDeniedException | NoSuchFileException _) {
        return List.of();
      } catch (IOException | UncheckedIOException e) {
        throw createUnreadable(directory, e);
      }
    }

    @Override
    public Optional<InputStream> openFile(String location) throws IOException {
      Path path = NodeRuntime.parsePath(location);
      return isAccessible(location) && Files.isRegularFile(path) && Files.isReadable(path)
          ? Optional.of(Files.newInputStream(path))
          : Optional.empty();
    }
  }

  private static final int LINK_BYTES = 128;

  private final Tree tree;
  private final InputPattern pattern;

  private long scanBytes;
  private @Nullable Path checkedTargetDirectory;
  private final Set<Path> listedRealPaths = new HashSet<>();
  private final Set<LinkTarget> visitedTargets = new HashSet<>();
  private final Queue<Link> pendingLinks = new PriorityQueue<>(Comparator.comparing(Link::path));

  /** A symbolic link in {@code realDirectory}, whose glob state is {@code state}. */
  private record Link(Path path, Path realDirectory, GlobState state) {}

  private record LinkTarget(Path realPath, GlobState state) {}

  private LocalInputFiles(Tree tree, InputPattern pattern) {
    this.tree = tree;
    this.pattern = pattern;
  }

  /** Returns the files of a file, directory or glob, with absolute paths, in name order. */
  public static List<InputFile> listFiles(String location) {
    return listFiles(location, Long.MAX_VALUE, _ -> {});
  }

  /**
   * As {@link #listFiles(String)}. {@code accessCheck} may refuse the location, and each entry that
   * may hold a part, before anything depends on whether it exists.
   */
  public static List<InputFile> listFiles(
      String location, long maxListingBytes, Consumer<Path> accessCheck) {
    return listFiles(location, maxListingBytes, accessCheck, Path::getRoot);
  }

  /**
   * As {@link #listFiles(String, long, Consumer)}. For the real path of an allowed entry, {@code
   * rootFinder} returns the outermost directory above it that may be examined.
   */
  public static List<InputFile> listFiles(
      String location,
      long maxListingBytes,
      Consumer<Path> accessCheck,
      UnaryOperator<Path> rootFinder) {
    Tree tree = Tree.resolveLocation(location, accessCheck, rootFinder);
    try {
      if (!tree.isSingleFile()) {
        return new InputPattern(tree.base().toString(), tree.glob(), maxListingBytes)
            .listFiles(tree);
      }
      InputFile file = describeFile(tree.base());
      new TableFormats(location, tree).checkFile(file.location());
      return List.of(file);
    } catch (IOException e) {
      throw createUnreadable(location, e);
    }
  }

  /** Implements {@link ExportStore#requireMarker}. */
  public static MarkerFile requireMarker(
      String location, boolean partsCompared, Consumer<Path> accessCheck) {
    Tree tree = Tree.resolveLocation(location, accessCheck);
    Path path = SuccessMarker.resolvePath(NodeRuntime.parsePath(location));
    accessCheck.accept(path);
    BasicFileAttributes attributes =
        FileLookup.findAttributes(path)
            .orElseThrow(() -> SuccessMarker.createNotReady(path.toString()));
    SuccessMarker marker =
        new SuccessMarker(path.toString(), attributes.lastModifiedTime().toInstant());
    boolean singleFile = tree.isSingleFile();
    String realLocation;
    try {
      realLocation = findRealLocation(path);
      if (partsCompared && singleFile) {
        marker.requireCurrent(
            tree.base().toString(), Files.getLastModifiedTime(tree.base()).toInstant());
      } else if (partsCompared) {
        tree.scanEntries(
            new InputPattern(tree.base().toString(), tree.glob(), 0)
                .compareWithMarker(tree, marker));
      }
    } catch (IOException e) {
      throw createUnreadable(location, e);
    }
    InputFile file = describeEntry(path, attributes);
    return new MarkerFile(
        file,
        file.sizeBytes() + ":" + file.version(),
        singleFile
            ? SuccessMarker.toFileGlob(String.valueOf(tree.base().getFileName()))
            : tree.glob(),
        realLocation,
        attributes.lastModifiedTime().toMillis());
  }

  private static String findRealLocation(Path marker) throws IOException {
    try {
      return marker.toRealPath().toString();
    } catch (NoSuchFileException _) {
      throw SuccessMarker.createNotReady(marker.toString());
    }
  }

  /**
   * Returns the files that a seal of {@code directory} lists; see {@link
   * InputPattern#listSealedFiles}.
   */
  public static List<InputFile> listSealedFiles(Path directory) {
    return InputPattern.listSealedFiles(
        directory.toString(), Tree.resolveLocation(directory.toString(), _ -> {}));
  }

  /** Throws if {@code path} is below a symbolic link without a target, as after a missed mount. */
  public static void requireNoDanglingLink(Path path) {
    for (Path entry = path;
        entry != null && !FileLookup.isPresent(entry);
        entry = entry.getParent()) {
      if (FileLookup.isPresent(entry, LinkOption.NOFOLLOW_LINKS)) {
        throw new WinnowException(
            ErrorCode.INPUT_UNREADABLE,
            "The symbolic link %s has no target, and may lead to parts; mount its target, or remove it"
                .formatted(entry));
      }
    }
  }

  private static String formatDirectory(Path directory) {
    return directory.toString().replaceFirst("/?$", "/");
  }

  private static Optional<Instant> findModificationTime(Path path, LinkOption... options) {
    return FileLookup.findAttributes(path, options)
        .map(attributes -> attributes.lastModifiedTime().toInstant());
  }

  private static Path parsePath(String location, Consumer<Path> accessCheck) {
    try {
      Path path = NodeRuntime.parsePath(location).toAbsolutePath();
      accessCheck.accept(path);
      return path;
    } catch (InvalidPathException e) {
      throw createUnreadable(location, e);
    }
  }

  private static WinnowException createUnreadable(String location, Exception cause) {
    return new WinnowException(
        ErrorCode.INPUT_UNREADABLE, "Cannot list input %s: %s".formatted(location, cause), cause);
  }

  /** Returns the current size and version of the regular file at {@code path}. */
  public static InputFile describeFile(Path path) throws IOException {
    return describeFile(path, Files.readAttributes(path, BasicFileAttributes.class));
  }

  private static InputFile describeFile(Path path, BasicFileAttributes attributes) {
    if (!attributes.isRegularFile()) {
      throw new WinnowException(
          ErrorCode.INPUT_UNREADABLE,
          "Input %s is not a regular file; save the contents of a pipe or device to a file first"
              .formatted(path));
    }
    return describeEntry(path, attributes);
  }

  private static InputFile describeEntry(Path path, BasicFileAttributes attributes) {
    long modificationNanos = attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
    return new InputFile(
        path.toString(), attributes.size(), Long.toString(modificationNanos, Character.MAX_RADIX));
  }

  private void collectFiles(Path base) throws IOException {
    visitDirectory(base, base.toRealPath(), pattern.getBaseState());
    while (!pendingLinks.isEmpty()) {
      Link link = pendingLinks.remove();
      // A dangling link is reported if it is selected as a file.
      Path realPath = FileLookup.isPresent(link.path()) ? link.path().toRealPath() : link.path();
      if (!link.realDirectory().startsWith(realPath)) {
        long selectedCount = listedRealPaths.size() + (long) visitedTargets.size();
        visitLink(link, realPath);
        if (pattern.isRecording()
            && listedRealPaths.size() + (long) visitedTargets.size() > selectedCount) {
          checkLinkTarget(realPath);
        }
      }
    }
  }

  /** Refuses a link that leads into a table. Links often share the directory of their targets. */
  private void checkLinkTarget(Path realPath) {
    Path directory = FileLookup.isDirectory(realPath) ? realPath : realPath.resolveSibling("");
    if (!directory.equals(checkedTargetDirectory)) {
      checkedTargetDirectory = directory;
      new TableFormats(tree.base().resolve(tree.glob()).toString(), tree)
          .checkDirectories(tree.listEnclosingDirectories(realPath.toString()));
    }
  }

  private void visitDirectory(Path directory, Path realDirectory, GlobState state)
      throws IOException {
    String directoryName = formatDirectory(directory);
    pattern.probeDirectory(tree, directoryName, state);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {

        String name = String.valueOf(entry.getFileName());
        pattern.checkEntry(directoryName, state, name);
        if (state.selectsFile(name) || state.enterDirectory(name).hasSegments()) {
          tree.accessCheck().accept(entry);
          Optional<BasicFileAttributes> attributes =
              FileLookup.findAttributes(entry, LinkOption.NOFOLLOW_LINKS);
          if (attributes.filter(BasicFileAttributes::isSymbolicLink).isPresent()) {
            queueLink(new Link(entry, realDirectory, state), name);
          } else {
            visitEntry(entry, realDirectory.resolve(entry.getFileName()), state, false, attributes);
          }
        }
      }
    }
  }

  /** Defers a link until the paths without links are listed, unless its order has no effect. */
  private void queueLink(Link link, String name) throws IOException {
    if (FileLookup.isDirectory(link.path())
        || (pattern.isRecording() && link.state().selectsFile(name))) {
      chargePath(link.path(), LINK_BYTES);
      pendingLinks.add(link);
    } else {
      visitLink(link, link.path());
    }
  }

  /** Adds {@code element}, which holds {@code realPath}, and returns whether it is new. */
  private <T> boolean addCharged(Set<T> elements, T element, Path realPath) {
    if (elements.contains(element)) {
      return false;
    }
    chargePath(realPath, 0);
    return elements.add(element);
  }

  private void chargePath(Path path, int overheadBytes) {
    scanBytes += path.toString().length() + (long) overheadBytes;
    if (scanBytes > pattern.getMaxScanBytes()) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The symbolic links under %s and their targets take more than %d bytes; combine the files into larger parts, or name the directory of the targets"
              .formatted(tree.base(), pattern.getMaxScanBytes()));
    }
  }

  private void visitLink(Link link, Path realPath) throws IOException {
    visitEntry(link.path(), realPath, link.state(), true, FileLookup.findAttributes(link.path()));
  }

  /** Visits a file or subdirectory of a directory whose glob state is {@code state}. */
  private void visitEntry(
      Path entry, Path realPath, GlobState state, boolean link, Optional<BasicFileAttributes> found)
      throws IOException {
    String name = String.valueOf(entry.getFileName());
    if (found.filter(BasicFileAttributes::isDirectory).isPresent()) {
      GlobState nextState = state.enterDirectory(name);
      if (nextState.hasSegments()
          && (!link || addCharged(visitedTargets, new LinkTarget(realPath, nextState), realPath))) {
        visitDirectory(entry, realPath, nextState);
      }
    } else if (state.selectsFile(name)
        && (!pattern.isRecording() || addCharged(listedRealPaths, realPath, realPath))) {
      // For an absent file, the second lookup throws with the cause.
      BasicFileAttributes attributes =
          found.isPresent() ? found.get() : Files.readAttributes(entry, BasicFileAttributes.class);
      pattern.addFile(
          describeFile(entry, attributes), attributes.lastModifiedTime().toInstant(), state, name);
    } else if (link && pattern.isRecording() && state.enterDirectory(name).hasSegments()) {
      requireNoDanglingLink(entry);
    }
  }
}
