package com.bilwater.winnow.formats.table;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.stores.source.InputErrors;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata files under the root of an Iceberg table, and the evidence for the current one.
 *
 * <p>A file system table commits by renaming a file to {@code vN.metadata.json}, so such a file is
 * committed. A catalog commits {@code N-UUID.metadata.json} after writing it, so such a file may be
 * that of a failed or running commit, unless the version hint names it. See
 * journal/table-snapshots.md.
 */
final class IcebergVersions {
  static final String DIRECTORY = "metadata/";

  private static final Pattern NAME =
      Pattern.compile("(?:v([0-9]{1,18})|([0-9]{1,18})-.*?)(\\.gz)?\\.metadata\\.json(\\.gz)?");
  private static final String SUFFIX = ".metadata.json";
  private static final String HINT_NAME = "version-hint.text";
  private static final int MAX_HINT_BYTES = 1024;
  private static final int MAX_HINT_ATTEMPT_COUNT = 8;
  private static final int MAX_PRINTED_FILES = 4;

  private final TableFiles files;
  private final String directory;

  /** The file that the version hint names, if the table has a valid one. */
  private final @Nullable Matcher hint;

  // The names of the two highest versions of each kind.
  private final NavigableMap<Long, NavigableSet<String>> fileSystemNames = new TreeMap<>();
  private final NavigableMap<Long, NavigableSet<String>> catalogNames = new TreeMap<>();

  /** The files of a catalog with version 0. Each table that was created here has one. */
  private long initialFileCount;

  private long fileCountAfterHint;
  private @Nullable String hintedName;

  IcebergVersions(TableFiles files) {
    this.files = files;
    directory = files.getRoot() + DIRECTORY;
    hint = readStableHint();
    files.visitNames(directory, this::addName);
  }

  /**
   * Each commit replaces the hint, so it may change or be absent between its lookup and its read.
   */
  private @Nullable Matcher readStableHint() {
    for (int attempt = 0; attempt < MAX_HINT_ATTEMPT_COUNT; attempt++) {
      try {
        return readHint();
      } catch (WinnowException e) {
        if (e.getCode() != ErrorCode.INPUT_CHANGED && e.getCode() != ErrorCode.INPUT_INCOMPLETE) {
          throw e;
        }
      }
    }
    return null;
  }

  /** As in PyIceberg, a hint is the N of {@code vN}, or a name with or without its suffix. */
  private @Nullable Matcher readHint() {
    if (!files.hasFile(directory + HINT_NAME)) {
      return null;
    }
    String text =
        files.parseFile(
            directory + HINT_NAME,
            input -> new String(input.readNBytes(MAX_HINT_BYTES), StandardCharsets.UTF_8).strip());
    return Stream.of(text, text + SUFFIX, "v" + text + SUFFIX)
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .findFirst()
        .orElse(null);
  }

  private static boolean isCatalogName(Matcher name) {
    return name.group(1) == null;
  }

  private static long parseVersion(Matcher name) {
    return Long.parseLong(name.group(isCatalogName(name) ? 2 : 1));
  }

  private static String removeSuffix(String name) {
    return name.replaceFirst("(\\.gz)?\\.metadata\\.json(\\.gz)?$", "");
  }

  private void addName(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return;
    }
    long version = parseVersion(parts);
    NavigableMap<Long, NavigableSet<String>> names =
        isCatalogName(parts) ? catalogNames : fileSystemNames;
    names.computeIfAbsent(version, _ -> new TreeSet<>()).add(name);
    if (names.size() > 2) {
      names.pollFirstEntry();
    }
    initialFileCount += isCatalogName(parts) && version == 0 ? 1 : 0;
    if (hint != null) {
      fileCountAfterHint += version > parseVersion(hint) ? 1 : 0;
      hintedName = removeSuffix(name).equals(removeSuffix(hint.group())) ? name : hintedName;
    }
  }

  boolean isEmpty() {
    return fileSystemNames.isEmpty() && catalogNames.isEmpty();
  }

  /** Returns the location of the current metadata file, or null if only a catalog can tell. */
  @Nullable String findCurrentFile() {
    if (catalogNames.isEmpty()) {
      NavigableSet<String> names = fileSystemNames.lastEntry().getValue();
      // The hint is written after the commit, so readers follow the consecutive versions after it.
      boolean followsHint =
          hint == null || fileCountAfterHint == fileSystemNames.lastKey() - parseVersion(hint);
      return followsHint && names.size() == 1 ? directory + names.getFirst() : null;
    }
    return fileSystemNames.isEmpty()
            && hintedName != null
            && fileCountAfterHint == 0
            && initialFileCount <= 1
        ? directory + hintedName
        : null;
  }

  /** Returns the locations of the files that are most likely current, the latest first. */
  List<String> listCandidates() {
    return Stream.of(
            Stream.of(catalogNames, fileSystemNames)
                .filter(names -> !names.isEmpty())
                .flatMap(names -> names.lastEntry().getValue().stream()),
            Stream.ofNullable(hintedName),
            (catalogNames.isEmpty() ? fileSystemNames : catalogNames)
                .descendingMap().values().stream().flatMap(NavigableSet::stream))
        .flatMap(names -> names)
        .distinct()
        .map(name -> directory + name)
        .toList();
  }

  /** Returns the refusal of a root for which {@link #findCurrentFile} is null. */
  WinnowException createRefusal() {
    String cause =
        catalogNames.isEmpty()
            ? "the Iceberg table has two metadata files of one version, or no consecutive versions"
                + " after that of "
                + HINT_NAME
            : "only the catalog of this Iceberg table knows its current metadata file, because a"
                + " failed or running commit leaves one too";
    return InputErrors.createAmbiguous(
        files.getLocation(),
        "%s. Pass the table's metadata_location, such as %s; or keep this input and pass --snapshot with the id of its current snapshot"
            .formatted(
                cause,
                listCandidates().stream()
                    .limit(MAX_PRINTED_FILES)
                    .map(location -> "--input " + location)
                    .collect(Collectors.joining(" or "))));
  }
}
