package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.result.DigestSink;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the part files of a directory or glob, on a file system or in an object store.
 *
 * <p>A path is selected if it or one of its ancestors matches the glob. No wildcard matches a name
 * that starts with {@code _} or {@code .}.
 */
public final class InputPattern {
  public static final int MAX_FILE_COUNT = 250_000;

  private static final long MIN_LISTING_BYTES = 1 << 20;

  /** A worker can hold a listing of this size for each of its drivers. Larger ones queue. */
  public static final long SMALL_LISTING_BYTES = 64 << 10;

  /** Holds {@link #MAX_FILE_COUNT} S3 objects with names of 150 bytes. */
  private static final long MAX_LISTING_BYTES = 48 << 20;

  /** A worker holds a listing as objects and in several encoded copies, beside its other work. */
  private static final int HEAP_BYTES_PER_LISTING_BYTE = 24;

  private static final int SCAN_BYTES_PER_LISTING_BYTE = 6;

  private static final int MAX_GLOB_LENGTH = 4096;

  /** The directory in which Hadoop and Spark write the parts of an export until it is complete. */
  public static final String TEMPORARY_NAME = "_temporary";

  /** Spark replaces partitions one at a time from this directory, and keeps the old marker. */
  private static final String STAGING_PREFIX = ".spark-staging-";

  private static final Pattern PARTITION_DIRECTORY = Pattern.compile("(.*/)[^/=]+=[^/]*/");

  private static final int MAX_SCAN_COUNT = 5;

  /**
   * Tests whether the job's conditions exclude a path. Such files are listed, but may be added or
   * removed between the scans, and their export may be running.
   */
  public static final ScopedValue<Predicate<String>> EXCLUSION_TEST = ScopedValue.newInstance();

  /**
   * A selected file.
   *
   * @param selectedByEnding whether the glob states its extension
   */
  private record Part(InputFile file, Instant modificationTime, boolean selectedByEnding) {}

  private final String location;
  private final String baseDirectory;
  private final GlobState baseState;
  private final NavigableMap<String, Part> partsByLocation = new TreeMap<>();

  /** The directories with {@code _temporary}, and whether the glob selects files directly there. */
  private final Map<String, Boolean> temporaryDirectories = new TreeMap<>();

  /**
   * The scanned directories with an entry that a table's root or a Parquet summary has, and whether
   * they are read whole.
   */
  private final Map<String, Boolean> metadataDirectories = new TreeMap<>();

  /** The Spark staging directories, and whether the glob selects files directly beside them. */
  private final Map<String, Boolean> stagingDirectories = new TreeMap<>();

  /** Receives each Spark staging directory in the base directory or beside selected files. */
  private Consumer<String> stagingListener = _ -> {};

  /** If set, selected files are passed to it with their modification times, and not recorded. */
  private @Nullable BiConsumer<InputFile, Instant> fileListener;

  /** Receives each subdirectory with {@code _temporary} in which the glob selects files. */
  private Consumer<String> temporaryDirectoryListener = _ -> {};

  private final long maxListingBytes;
  private long listingBytes;

  /** False for the listing of a seal, which runs in a command and is sent to no node. */
  private boolean limited = true;

  /**
   * Creates a pattern.
   *
   * @param baseDirectory a literal directory, which may contain glob characters
   * @param glob relative to {@code baseDirectory}; empty to select all of it
   * @param maxListingBytes the caller's limit on the listing; the heap size may lower it
   */
  public InputPattern(String baseDirectory, String glob, long maxListingBytes) {
    this.maxListingBytes =
        Math.min(maxListingBytes, getMaxListingBytes(Runtime.getRuntime().maxMemory()));
    this.baseDirectory = baseDirectory.endsWith("/") ? baseDirectory : baseDirectory + "/";
    location = glob.isEmpty() ? baseDirectory : this.baseDirectory + glob;
    if (glob.length() > MAX_GLOB_LENGTH) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "The glob under %s has %d characters, but the limit is %d; use wildcards"
              .formatted(baseDirectory, glob.length(), MAX_GLOB_LENGTH));
    }
    baseState = GlobState.parseGlob(glob);
  }

  /**
   * Prepares a scan that records nothing, and throws {@code INPUT_NOT_READY} if {@code found} is
   * the marker of an earlier export.
   */
  public InputPattern compareWithMarker(InputTree tree, SuccessMarker found) {
    SuccessMarker marker =
        tree.findSubdirectoryTime(baseDirectory, TEMPORARY_NAME)
            .map(found::withTemporaryDirectory)
            .orElse(found);
    setFileListener((file, time) -> marker.requireCurrent(file.location(), time));
    stagingListener =
        staging -> {
          throw SuccessMarker.createNotReady("the export in " + staging);
        };
    temporaryDirectoryListener =
        directory -> {
          try {
            requireCommitted(tree, directory);
          } catch (WinnowException failure) {
            throw failure.getCode() == ErrorCode.INPUT_INCOMPLETE
                ? SuccessMarker.createNotReady("the export in " + directory + TEMPORARY_NAME)
                : failure;
          }
        };
    return this;
  }

  /** Returns the heap that a scan may use for the links and real paths that it has seen. */
  long getMaxScanBytes() {
    if (!limited) {
      return Long.MAX_VALUE;
    }
    return SCAN_BYTES_PER_LISTING_BYTE
        * (isRecording() ? maxListingBytes : getMaxListingBytes(Runtime.getRuntime().maxMemory()));
  }

  private void setFileListener(BiConsumer<InputFile, Instant> listener) {
    fileListener = listener;
  }

  boolean isRecording() {
    return fileListener == null;
  }

  GlobState getBaseState() {
    return baseState;
  }

  /** Considers an object of a flat listing. A location that ends in a slash marks a directory. */
  public void addObject(InputFile object, Instant modificationTime) {
    String path = object.location();
    GlobState state = baseState;
    for (int start = baseDirectory.length(); path.startsWith(baseDirectory); ) {
      int end = path.indexOf('/', start);
      String name = path.substring(start, end < 0 ? path.length() : end);
      checkEntry(path.substring(0, start), state, name);
      if (end < 0) {
        if (!name.isEmpty() && state.selectsFile(name)) {
          addFile(object, modificationTime, state, name);
        }
        return;
      }
      state = name.isEmpty() ? state : state.enterDirectory(name);
      start = end + 1;
    }
  }

  /** Returns whether a file below {@code directory}, which ends in a slash, can be selected. */
  public boolean canSelectBelow(String directory) {
    GlobState state = baseState;
    for (String name : directory.substring(baseDirectory.length()).split("/", -1)) {
      state = name.isEmpty() ? state : state.enterDirectory(name);
    }
    return state.hasSegments();
  }

  /** Notes what the entry {@code name} shows about {@code directory}, which ends in a slash. */
  void checkEntry(String directory, GlobState state, String name) {
    if (isRecording()
        && state.hasSegments()
        && (TableFormats.isRootEntry(name) || name.equals(ParquetSummary.NAME))) {
      metadataDirectories.put(directory, state.selectsWholeDirectory());
    }
    if (name.startsWith(STAGING_PREFIX) && state.hasSegments()) {
      stagingDirectories.put(directory + name, state.selectsFiles());
      if (state.selectsFiles() || directory.equals(baseDirectory)) {
        stagingListener.accept(directory + name);
      }
    }
    if (name.equals(TEMPORARY_NAME) && state.hasSegments()) {
      boolean unknown = temporaryDirectories.put(directory, state.selectsFiles()) == null;
      if (unknown && state.selectsFiles() && !directory.equals(baseDirectory)) {
        temporaryDirectoryListener.accept(directory);
      }
    }
  }

  /**
   * Looks for {@code _temporary} before {@code directory} is read. An export that commits during
   * the scan deletes it, so the scan may miss both it and the last parts.
   */
  void probeDirectory(InputTree tree, String directory, GlobState state) {
    if (tree.findSubdirectoryTime(directory, TEMPORARY_NAME).isPresent()) {
      checkEntry(directory, state, TEMPORARY_NAME);
    }
  }

  /**
   * Returns the base directory and those above its {@code KEY=VALUE} directories, where a table has
   * its metadata.
   */
  private List<String> listTableRoots(InputTree tree) {
    List<String> directories = new ArrayList<>(List.of(baseDirectory));
    Matcher partition = PARTITION_DIRECTORY.matcher(baseDirectory);
    while (partition.matches() && tree.isAccessible(partition.group(1))) {
      directories.add(partition.group(1));
      partition.reset(directories.getLast());
    }
    return directories;
  }

  /** Returns the limit on the {@link InputFile#getListingBytes(List)} of an input. */
  public static long getMaxListingBytes(long heapBytes) {
    return Math.clamp(
        heapBytes / HEAP_BYTES_PER_LISTING_BYTE, MIN_LISTING_BYTES, MAX_LISTING_BYTES);
  }

  /**
   * Records a selected file, and refuses an input whose file count or listing exceeds its limit.
   */
  void addFile(InputFile file, Instant modificationTime, GlobState state, String name) {
    if (fileListener != null) {
      fileListener.accept(file, modificationTime);
      return;
    }
    listingBytes += file.getListingBytes();
    if (limited && (partsByLocation.size() == MAX_FILE_COUNT || listingBytes > maxListingBytes)) {
      throw new WinnowException(
          ErrorCode.INPUT_LIMIT_EXCEEDED,
          "Input %s has more than %d files; the limit is %d files with %d bytes of names and metadata. Combine them into larger parts%s"
              .formatted(
                  location,
                  partsByLocation.size(),
                  MAX_FILE_COUNT,
                  maxListingBytes,
                  maxListingBytes < MAX_LISTING_BYTES ? ", or raise the workers' --memory" : ""));
    }
    partsByLocation.put(
        file.location(), new Part(file, modificationTime, state.selectsFileByEnding(name)));
  }

  /**
   * Returns the selected files in name order. Refuses an input that has none, an unfinished export,
   * the files of a table, and files that are not parts.
   */
  public List<InputFile> listFiles(InputTree tree) {
    List<String> tableRoots = listTableRoots(tree);
    TableFormats tables = new TableFormats(location, tree);
    if (location.length() <= baseDirectory.length()) {
      tables.checkRoot(baseDirectory);
    }
    // This precedes the scan, because a large table would exceed a limit first.
    tables.checkDirectories(tree.listEnclosingDirectories(baseDirectory));
    requireNoStaging(tree, tableRoots);
    scanUntilStable(tree, tableRoots);
    requireNoStaging(tree, List.of());
    if (partsByLocation.isEmpty()) {
      throw new WinnowException(
          ErrorCode.INPUT_NOT_FOUND,
          "Input %s does not exist or has no files (names that start with _ or . are skipped)"
              .formatted(location));
    }
    requireCurrentParts(tree, tables, tableRoots);
    List<InputFile> files = partsByLocation.values().stream().map(Part::file).toList();
    try {
      PartNames.checkSameKind(
          location,
          partsByLocation.values().stream()
              .filter(part -> !part.selectedByEnding() && part.file().sizeBytes() > 0)
              .map(Part::file)
              .toList());
      PartNames.checkNoCompressedCopy(location, files);
    } catch (WinnowException refusal) {
      throw new AmbiguousPartsException(refusal, files);
    }
    return files;
  }

  /**
   * Returns every file of {@code directory} in name order, and refuses a running export. It applies
   * no limit and no check of names, because each job may select only some of the files.
   */
  public static List<InputFile> listSealedFiles(String directory, InputTree tree) {
    InputPattern pattern = new InputPattern(directory, "", 0);
    pattern.limited = false;
    tree.scanEntries(pattern);
    Stream.concat(
            pattern.temporaryDirectories.keySet().stream().map(parent -> parent + TEMPORARY_NAME),
            pattern.stagingDirectories.keySet().stream())
        .findFirst()
        .ifPresent(
            entry -> {
              throw new WinnowException(
                  ErrorCode.INPUT_INCOMPLETE,
                  "%s exists, so the export is running or has failed. Seal it once it is complete; if it is, delete that directory"
                      .formatted(entry));
            });
    return pattern.partsByLocation.values().stream().map(Part::file).toList();
  }

  /**
   * An export that commits during a scan may hide both its {@code _temporary} and its last parts
   * from it. So a scan that is not atomic counts only if the next one finds the same names.
   */
  private void scanUntilStable(InputTree tree, List<String> tableRoots) {
    String previousDigest = null;
    for (int scanCount = 0; scanCount < MAX_SCAN_COUNT; scanCount++) {
      partsByLocation.clear();
      listingBytes = 0;
      tableRoots.forEach(directory -> probeDirectory(tree, directory, baseState));
      boolean atomic = tree.scanEntries(this) && tableRoots.size() == 1;
      temporaryDirectories.keySet().removeIf(this::isExcludedDirectory);
      temporaryDirectories.forEach(
          (directory, selected) -> {
            if ((selected || !getPartsBelow(directory).isEmpty())
                && !hasCommittedPartition(tree, tableRoots, directory)) {
              requireCommitted(tree, directory);
            }
          });
      DigestSink names = new DigestSink();
      Stream.concat(partsByLocation.keySet().stream(), temporaryDirectories.keySet().stream())
          .filter(name -> temporaryDirectories.containsKey(name) || !isExcluded(name))
          .forEach(name -> names.write((name + '\0').getBytes(StandardCharsets.UTF_8)));
      String digest = names.finishDigest();
      if (digest.equals(previousDigest) || (atomic && temporaryDirectories.isEmpty())) {
        return;
      }
      previousDigest = digest;
    }
    throw new WinnowException(
        ErrorCode.INPUT_CHANGED,
        "Input %s had other files in each of %d listings; submit the job once the export is complete, or select its finished parts with a glob"
            .formatted(location, MAX_SCAN_COUNT));
  }

  private static boolean isExcluded(String path) {
    return EXCLUSION_TEST.isBound() && EXCLUSION_TEST.get().test(path);
  }

  /** The innermost directory of a key decides, so one above the base directory proves nothing. */
  private boolean isExcludedDirectory(String directory) {
    return directory.startsWith(baseDirectory)
        && isExcluded(directory.substring(baseDirectory.length()))
        && getPartsBelow(directory).stream().allMatch(part -> isExcluded(part.file().location()));
  }

  /** Returns the directory of {@code location}, which does not end in a slash, with its slash. */
  static String getParent(String location) {
    return location.substring(0, location.lastIndexOf('/') + 1);
  }

  private Collection<Part> getPartsBelow(String directory) {
    String end = directory.substring(0, directory.length() - 1) + (char) ('/' + 1);
    return partsByLocation.subMap(directory, end).values();
  }

  /**
   * Returns whether the input is in a partition of {@code directory} that has its own {@code
   * _SUCCESS}, which no part is newer than. The export in {@code directory} has then added nothing.
   */
  private boolean hasCommittedPartition(InputTree tree, List<String> tableRoots, String directory) {
    return tableRoots.subList(0, Math.max(0, tableRoots.indexOf(directory))).stream()
        .flatMap(partition -> tree.findFileTime(partition + SuccessMarker.NAME).stream())
        .anyMatch(
            markerTime ->
                partsByLocation.values().stream()
                    .noneMatch(part -> part.modificationTime().isAfter(markerTime)));
  }

  /** Throws unless the export that created the {@code _temporary} of {@code directory} finished. */
  private void requireCommitted(InputTree tree, String directory) {
    String markerLocation = directory + SuccessMarker.NAME;
    Instant markerTime =
        tree.findFileTime(markerLocation)
            .orElseThrow(() -> createUnfinishedRefusal(directory, "no _SUCCESS"));
    Instant temporaryTime = tree.findSubdirectoryTime(directory, TEMPORARY_NAME).orElse(null);
    if (temporaryTime == null) {
      return;
    }
    try {
      SuccessMarker found =
          new SuccessMarker(markerLocation, markerTime).withTemporaryDirectory(temporaryTime);
      getPartsBelow(directory)
          .forEach(part -> found.requireCurrent(part.file().location(), part.modificationTime()));
    } catch (WinnowException stale) {
      throw createUnfinishedRefusal(directory, "lacks " + stale.getReason().message());
    }
  }

  private static WinnowException createUnfinishedRefusal(String directory, String problem) {
    return new WinnowException(
        ErrorCode.INPUT_INCOMPLETE,
        "%s has %s and %s, so its export is running or has failed. Submit the job with --wait-for-input, or once the export is complete; if it is, delete %2$s"
            .formatted(directory, TEMPORARY_NAME, problem));
  }

  /** Refuses a staging directory in {@code directories}, or one that the scan saw above a part. */
  private void requireNoStaging(InputTree tree, List<String> directories) {
    if (TableFormats.RELOAD.orElse(false)) {
      return;
    }
    Stream.concat(
            directories.stream()
                .flatMap(
                    directory ->
                        tree.listNames(directory, STAGING_PREFIX).stream().map(directory::concat)),
            stagingDirectories.entrySet().stream()
                .filter(
                    entry ->
                        entry.getValue() || !getPartsBelow(getParent(entry.getKey())).isEmpty())
                .map(Map.Entry::getKey))
        .findFirst()
        .ifPresent(
            staging -> {
              throw new WinnowException(
                  ErrorCode.INPUT_INCOMPLETE,
                  "Input %s has the staging directory %s, so a Spark overwrite is running or was interrupted, and partitions may be old or missing. Submit the job once the export is complete; if a later export has completed, delete that directory"
                      .formatted(location, staging));
            });
  }

  /** Refuses parts that a table below the base directory, or a summary, may no longer contain. */
  private void requireCurrentParts(InputTree tree, TableFormats tables, List<String> tableRoots) {
    Set<String> directories = new TreeSet<>();
    metadataDirectories.forEach(
        (directory, readWhole) -> {
          if (!directory.equals(baseDirectory)
              && (readWhole || !getPartsBelow(directory).isEmpty())) {
            directories.add(directory);
          }
        });
    tables.checkDirectories(List.copyOf(directories));
    tables.checkHiveFiles(List.copyOf(partsByLocation.keySet()));
    if (!TableFormats.RELOAD.orElse(false)) {
      directories.addAll(tableRoots);
      for (String directory : directories) {
        ParquetSummary.requireListed(
            tree,
            directory,
            getPartsBelow(directory).stream()
                .map(Part::file)
                .filter(file -> file.sizeBytes() > 0)
                .map(InputFile::location)
                .toList());
      }
    }
  }

  /**
   * Applies the name checks of one listing to the union of several machines' listings of {@code
   * path}.
   *
   * @param distinct whether equal names on different machines are different parts
   */
  public static void checkMergedFiles(String path, List<InputFile> files, boolean distinct) {
    Path location = Path.of(path);
    Map<Integer, GlobState> statesByLiteralCount = new HashMap<>();
    List<InputFile> implicitFiles = new ArrayList<>();
    for (InputFile file : files) {
      Path filePath = Path.of(file.location());
      // A name that the file's path repeats exists, so it is literal.
      int index = 0;
      int lastIndex = filePath.getNameCount() - 1;
      while (index < Math.min(location.getNameCount(), lastIndex)
          && location.getName(index).equals(filePath.getName(index))) {
        index++;
      }
      GlobState state =
          statesByLiteralCount.computeIfAbsent(
              index,
              count ->
                  GlobState.parseGlob(
                      count == location.getNameCount() || filePath.equals(location)
                          ? ""
                          : location.subpath(count, location.getNameCount()).toString()));
      for (; index < lastIndex; index++) {
        state = state.enterDirectory(filePath.getName(index).toString());
      }
      if (file.sizeBytes() > 0
          && !state.selectsFileByEnding(filePath.getName(lastIndex).toString())) {
        implicitFiles.add(file);
      }
    }
    PartNames.checkSameKind(path, implicitFiles);
    if (!distinct) {
      PartNames.checkNoCompressedCopy(path, files);
    }
  }
}
