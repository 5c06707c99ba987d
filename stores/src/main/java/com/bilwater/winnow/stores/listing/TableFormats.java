package com.bilwater.winnow.stores.listing;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognizes tables whose directories keep removed and uncommitted files, so that only their
 * metadata identifies the current ones. No listing may select a file in or under such a table.
 *
 * <p>A table is recognized only by a name that its format specifies, never by a directory such as
 * {@code data} or {@code metadata} alone. {@code python/winnow/table_formats.py} has the same
 * rules.
 */
public final class TableFormats {
  /**
   * Where it is true, listings skip the checks of tables and of staged overwrites. A reload sets
   * it: its records are compared with the accepted digest, and the rules may have changed since.
   */
  public static final ScopedValue<Boolean> RELOAD = ScopedValue.newInstance();

  /** The end of the name of an Iceberg metadata file. */
  public static final Pattern ICEBERG_METADATA_SUFFIX =
      Pattern.compile("\\.metadata\\.json(\\.gz)?$");

  /** Hive pads write ids to 7 digits, which distinguishes them from dates. */
  private static final String ACID_NAME =
      "(base_\\d{7}|(delete_)?delta_\\d{7}_\\d{7}(_\\d{4})?)(_v\\d{7,})?";

  private static final Pattern ACID_DIRECTORY = Pattern.compile("/" + ACID_NAME + "/");

  /** A file that a Hive table had before it became transactional. */
  private static final Pattern HIVE_FILE = Pattern.compile("\\d{6}_\\d+(_copy_\\d+)?");

  private static final String UUID = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  private static final List<String> FILE_PREFIXES = List.of("snap-", "v", "0", "schema-");

  /** The formats whose root has {@code entryName}, and a {@code fileName} in {@code directory}. */
  private enum Format {
    DELTA("Delta Lake", "_delta_log", "", ""),
    HUDI("Hudi", ".hoodie", "", ""),
    SPARK_STREAMING("Spark streaming", "_spark_metadata", "", ""),
    ICEBERG(
        "Iceberg",
        "metadata",
        "metadata/",
        "(v\\d+|(\\d+-)?%1$s)(\\.gz)?\\.metadata\\.json(\\.gz)?|version-hint\\.text|%1$s-m\\d+\\.avro|snap-\\d+-\\d+-%1$s\\.avro"
            .formatted(UUID)),
    PAIMON("Paimon", "manifest", "schema/", "schema-\\d+");

    private final String displayName;
    private final String entryName;
    private final String directory;
    private final Pattern fileName;

    Format(String displayName, String entryName, String directory, String fileNameRegex) {
      this.displayName = displayName;
      this.entryName = entryName;
      this.directory = directory;
      fileName = Pattern.compile(fileNameRegex);
    }

    /** Returns the location of the entry that shows {@code root} to be a table of this format. */
    Optional<String> findEvidence(InputTree tree, String root) {
      if (!tree.hasEntry(root, entryName)) {
        return Optional.empty();
      }
      if (directory.isEmpty()) {
        return Optional.of(root + entryName);
      }
      // Other names, such as those of Hadoop's checksum files, may fill the first page.
      List<String> names = tree.listNames(root + directory, "");
      return Stream.concat(
              names.stream(),
              FILE_PREFIXES.stream()
                  .filter(_ -> names.size() == InputTree.MAX_NAME_COUNT)
                  .flatMap(prefix -> tree.listNames(root + directory, prefix).stream()))
          .filter(fileName.asMatchPredicate())
          .findFirst()
          .map(name -> root + directory + name);
    }
  }

  private static final List<String> ROOT_ENTRY_NAMES =
      Stream.of(Format.values()).map(format -> format.entryName).toList();

  private final String input;
  private final InputTree tree;

  /** Creates the checks of the location {@code input}, which refusals name. */
  public TableFormats(String input, InputTree tree) {
    this.input = input;
    this.tree = tree;
  }

  /** Returns whether a directory with the entry {@code name} may be the root of a table. */
  static boolean isRootEntry(String name) {
    return ROOT_ENTRY_NAMES.contains(name);
  }

  /** Refuses an input of the single file {@code location} if that is in a table. */
  public void checkFile(String location) {
    if (ICEBERG_METADATA_SUFFIX.matcher(location).find()) {
      throw new TableInputException(input, "its name");
    }
    checkDirectories(tree.listEnclosingDirectories(location));
    checkHiveFiles(List.of(location));
  }

  /**
   * Throws {@link TableInputException} if the input {@code directory} is a table that workers can
   * read.
   */
  void checkRoot(String directory) {
    if (!RELOAD.orElse(false)) {
      Format.DELTA
          .findEvidence(tree, directory)
          .or(() -> Format.ICEBERG.findEvidence(tree, directory))
          .ifPresent(
              evidence -> {
                throw new TableInputException(input, evidence);
              });
    }
  }

  /** Refuses the input if one of {@code directories} is the root of a table, or in a Hive table. */
  void checkDirectories(List<String> directories) {
    if (RELOAD.orElse(false)) {
      return;
    }
    for (String directory : directories) {
      checkAcidPath(directory);
      checkDeniedMetadata(directory);
      for (Format format : Format.values()) {
        Optional<String> evidence = format.findEvidence(tree, directory);
        if (evidence.isPresent()) {
          throw createRefusal(
              format.displayName,
              directory,
              evidence.get(),
              format == Format.DELTA || format == Format.ICEBERG);
        }
      }
    }
  }

  /**
   * Refuses an input in {@code root/data/} beside a {@code root/metadata/} that cannot be listed.
   */
  private void checkDeniedMetadata(String root) {
    String metadata = root + Format.ICEBERG.directory;
    if ((input + "/").startsWith(root + "data/")
        && tree.hasEntry(root, Format.ICEBERG.entryName)
        && tree.isDenied(metadata)) {
      throw new WinnowException(
          ErrorCode.INPUT_AMBIGUOUS,
          "Input %s may be the data of an Iceberg table, which keeps deleted rows, and %s may not be listed. Allow the workers to list it, or copy the files to another directory"
              .formatted(input, metadata));
    }
  }

  /** Refuses the selected {@code locations}, in name order, if they are of a Hive ACID table. */
  void checkHiveFiles(List<String> locations) {
    if (RELOAD.orElse(false)) {
      return;
    }
    locations.reversed().forEach(this::checkAcidPath);
    String first = locations.getFirst();
    String directory = InputPattern.getParent(first);
    if (HIVE_FILE.matcher(first.substring(directory.length())).matches()) {
      Stream.of("base_", "delta_", "delete_delta_")
          .flatMap(prefix -> tree.listNames(directory, prefix).stream())
          .forEach(name -> checkAcidPath(directory + name + "/"));
    }
  }

  private void checkAcidPath(String location) {
    Matcher directory = ACID_DIRECTORY.matcher(location);
    if (directory.find()) {
      throw createRefusal(
          "Hive ACID",
          location.substring(0, directory.start() + 1),
          location.substring(0, directory.end() - 1),
          false);
    }
  }

  private WinnowException createRefusal(
      String formatName, String root, String evidence, boolean readable) {
    return new WinnowException(
        ErrorCode.INPUT_AMBIGUOUS,
        "Input %s has files of the %s table %s, as %s shows. Such a table keeps deleted, replaced and uncommitted rows in its files, so no path or glob in it is read. %s"
            .formatted(
                input,
                formatName,
                root,
                evidence,
                readable
                    ? "Pass that directory as --input, and select rows with --where"
                    : "Query the table with its engine, and export the result as Parquet or CSV to"
                        + " a directory outside it"));
  }
}
