package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.stores.source.InputErrors;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an input that a job reads, and the table that names their columns.
 *
 * @param table null unless the input is a table
 * @param units for each condition, the unit of its column in the inspected part, or the empty
 *     string; empty for text, and before release 5.0.0
 */
public record RowSelection(
    List<RowCondition> conditions,
    @Nullable TableSnapshot table,
    NullMarkers nullMarkers,
    List<String> units) {
  public static final RowSelection ALL = new RowSelection(List.of(), null, NullMarkers.DETECT);

  public RowSelection {
    // The layouts of release 4.0.0 lack this component, and read every word as text.
    nullMarkers = Objects.requireNonNullElse(nullMarkers, NullMarkers.TEXT);
  }

  public RowSelection(
      List<RowCondition> conditions, @Nullable TableSnapshot table, NullMarkers nullMarkers) {
    this(conditions, table, nullMarkers, List.of());
  }

  /** Returns this selection with the units of {@code fields}, to which {@code bound} refers. */
  public RowSelection withUnits(List<FieldCondition> bound, List<SourceField> fields) {
    String[] newUnits = new String[conditions.size()];
    Arrays.fill(newUnits, "");
    bound.forEach(
        entry ->
            newUnits[conditions.indexOf(entry.condition())] = fields.get(entry.field()).unit());
    return new RowSelection(conditions, table, nullMarkers, List.of(newUnits));
  }

  /** Refuses a part in which a number other than 0 means another duration than in the first. */
  public void checkUnits(String location, List<FieldCondition> bound, List<SourceField> fields) {
    for (FieldCondition entry : units.isEmpty() ? List.<FieldCondition>of() : bound) {
      String expectedUnit = units.get(conditions.indexOf(entry.condition()));
      String unit = fields.get(entry.field()).unit();
      BigDecimal number = Notations.parseDecimal(entry.condition().value());
      if (!unit.isEmpty()
          && !expectedUnit.isEmpty()
          && !unit.equals(expectedUnit)
          && number != null
          && number.signum() != 0) {
        throw InputErrors.createMalformed(
            location,
            "the column of %s has the unit %s, but in the first part it has the unit %s; export all parts with the same units"
                .formatted(entry.condition().formatOption(), unit, expectedUnit));
      }
    }
  }

  /**
   * A condition on the 0-based {@code field} of a file.
   *
   * @param conflict if a directory has the field's name, matches the values that differ from the
   *     directory's. Files were skipped by such directories, so those values refuse the job
   * @param widened whether the table declares a DOUBLE, whatever the file stores
   */
  public record FieldCondition(
      int field, RowCondition condition, @Nullable RowCondition conflict, boolean widened) {
    public String describeConflict() {
      return "%s may mean the file's column or the directory %s=%s, and their values differ; rename one of them"
          .formatted(
              condition.formatOption(),
              condition.column(),
              Objects.requireNonNull(conflict).value());
    }
  }

  /**
   * Returns false if a {@code KEY=VALUE} directory of {@code location} fails one of {@code
   * conditions}. An ambiguous marker is text, because writers have another name for a null
   * partition.
   */
  private static boolean matchesPath(
      String location, List<RowCondition> conditions, NullMarkers nullMarkers) {
    return matchesAll(
        conditions,
        condition ->
            findPartitionValue(location, condition)
                .map(value -> matchesPartition(value, condition, nullMarkers))
                .orElse(true));
  }

  /** Returns whether all {@code tests} match. One may refuse its value only if no other fails. */
  public static <T> boolean matchesAll(List<T> tests, Predicate<T> matcher) {
    WinnowException mismatch = null;
    for (T test : tests) {
      try {
        if (!matcher.test(test)) {
          return false;
        }
      } catch (WinnowException e) {
        mismatch = Objects.requireNonNullElse(mismatch, e);
      }
    }
    if (mismatch != null) {
      throw mismatch;
    }
    return true;
  }

  private static boolean matchesPartition(
      String value, RowCondition condition, NullMarkers nullMarkers) {
    ValuePredicate predicate = new ValuePredicate(condition, (byte) '.');
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    return predicate.matchesText(bytes, 0, bytes.length)
        && !(predicate.matchesUnnamedWords()
            && nullMarkers.classifyField(bytes, 0, bytes.length) == NullMarkers.NULL);
  }

  private static Optional<String> findPartitionValue(String location, RowCondition condition) {
    return PartitionValues.parseLocation(location).entrySet().stream()
        .filter(entry -> entry.getKey().equalsIgnoreCase(condition.column()))
        .map(Map.Entry::getValue)
        .reduce((_, innermost) -> innermost);
  }

  /**
   * Returns the {@code parts} whose paths match {@code selection}, or refuses the input at {@code
   * location} if there is none.
   */
  public static <T> List<T> prunePartitions(
      String location, List<T> parts, Function<T, InputFile> toFile, FileSelection selection) {
    if (selection.conditions().isEmpty()) {
      return parts;
    }
    NullMarkers nullMarkers = NullMarkers.parseOption(selection.nullMarkers());
    List<T> selected =
        parts.stream()
            .filter(
                part ->
                    matchesPath(toFile.apply(part).location(), selection.conditions(), nullMarkers))
            .toList();
    if (selected.isEmpty()) {
      throw new WinnowException(
          ErrorCode.INPUT_INCOMPLETE,
          "--where selects none of the %d files of %s".formatted(parts.size(), location));
    }
    return selected;
  }

  /**
   * Returns a test for the paths that are proven to fail {@code selection}. It leaves a value that
   * cannot be compared to {@link #prunePartitions}, which refuses it.
   */
  public static Predicate<String> createExclusionTest(FileSelection selection) {
    if (selection.conditions().isEmpty()) {
      return _ -> false;
    }
    NullMarkers nullMarkers = NullMarkers.parseOption(selection.nullMarkers());
    return path -> {
      try {
        return !matchesPath(path, selection.conditions(), nullMarkers);
      } catch (WinnowException _) {
        return false;
      }
    };
  }

  /** Returns {@code files} without the excluded partitions. */
  public static List<InputFile> omitExcludedFiles(List<InputFile> files, FileSelection selection) {
    Predicate<String> excluded = createExclusionTest(selection);
    return selection.conditions().isEmpty()
        ? files
        : files.stream().filter(file -> !excluded.test(file.location())).toList();
  }

  /**
   * Returns those of a client's {@code files} that are compared instead of all, or none if the job
   * has no condition, or a seal, which covers the whole export.
   */
  public static List<InputFile> selectOfferedFiles(JobSpec spec, List<InputFile> files) {
    FileSelection selection = parseUnsealedSelection(spec);
    return selection.conditions().isEmpty() ? List.of() : omitExcludedFiles(files, selection);
  }

  /** Returns no conditions for a sealed input, and for options that the cluster will refuse. */
  public static FileSelection parseUnsealedSelection(JobSpec spec) {
    try {
      return spec.inputVersion() == null ? spec.inputOptions().parseSelection() : FileSelection.ALL;
    } catch (WinnowException _) {
      return FileSelection.ALL;
    }
  }

  /**
   * Returns the conditions on the fields of the file at {@code location}, or nothing if none of its
   * rows can match. A table's column that the file lacks is a partition, or else null.
   */
  public Optional<List<FieldCondition>> bindConditions(String location, List<String> fieldNames) {
    List<FieldCondition> bound = new ArrayList<>();
    List<RowCondition> pathConditions = new ArrayList<>();
    boolean matches = true;
    for (RowCondition condition : conditions) {
      int field = findField(location, fieldNames, condition);
      if (field >= 0) {
        bound.add(
            new FieldCondition(
                field,
                condition,
                createConflict(location, condition),
                table != null && table.doubleColumns().contains(fieldNames.get(field))));
      } else if (table != null && table.describesPartitions()) {
        matches &= isTestedPartition(table, location, condition);
      } else if (findPartitionValue(location, condition).isPresent()) {
        pathConditions.add(condition);
      } else if (table != null) {
        matches = false;
      } else {
        throw createUnknownColumn(
            location,
            condition,
            Stream.concat(fieldNames.stream(), PartitionValues.listKeys(location).stream())
                .toList());
      }
    }
    return matches
            && matchesPath(location, pathConditions, table == null ? nullMarkers : NullMarkers.TEXT)
        ? Optional.of(bound)
        : Optional.empty();
  }

  /** Returns whether the listing of {@code table} has selected its files by {@code condition}. */
  private static boolean isTestedPartition(
      TableSnapshot table, String location, RowCondition condition) {
    String name = table.columnNames().get(findName(location, table.columnNames(), condition));
    TableSnapshot.Partition partition = table.partitionsByName().get(name);
    if (partition != null && !partition.known()) {
      throw InputErrors.createMalformed(
          location,
          "the file lacks the column of %s, and may have been imported into a partition of that column; rewrite the table's data files"
              .formatted(condition.formatOption()));
    }
    return partition != null;
  }

  /** The files of a table are skipped by its metadata, which agrees with their rows. */
  private @Nullable RowCondition createConflict(String location, RowCondition condition) {
    return findPartitionValue(location, condition)
        .filter(value -> table == null && !value.isEmpty())
        .map(
            value ->
                new RowCondition(
                    condition.column(), RowCondition.Operator.NOT_EQUAL, value, false, false))
        .orElse(null);
  }

  /** Returns the index in {@code names} that {@code condition} names, or -1. */
  public static int findName(String location, List<String> names, RowCondition condition) {
    String column = condition.column();
    int[] matches =
        IntStream.range(0, names.size())
            .filter(
                index ->
                    names.contains(column)
                        ? names.get(index).equals(column)
                        : names.get(index).equalsIgnoreCase(column))
            .toArray();
    if (matches.length > 1) {
      throw InputErrors.createAmbiguous(
          location,
          "%s matches %d columns; rename all but one"
              .formatted(condition.formatOption(), matches.length));
    }
    return matches.length == 1 ? matches[0] : -1;
  }

  /** In a file without a header, a column is named by its 1-based index. */
  private static int findField(String location, List<String> fieldNames, RowCondition condition) {
    return findName(
        location,
        fieldNames.stream().allMatch(String::isEmpty)
            ? IntStream.rangeClosed(1, fieldNames.size()).mapToObj(Integer::toString).toList()
            : fieldNames,
        condition);
  }

  public static WinnowException createUnknownColumn(
      String location, RowCondition condition, List<String> names) {
    return InputErrors.createInvalidParameter(
        "%s: %s names no column; the columns are %s"
            .formatted(
                location,
                condition.formatOption(),
                names.stream().allMatch(String::isEmpty)
                    ? "1 to " + names.size()
                    : InputErrors.quoteText(String.join(",", names))));
  }
}
