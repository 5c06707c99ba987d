package com.bilwater.winnow.formats.schema;

import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.input.TableSnapshot;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.stores.source.InputErrors;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job expects of an input.
 *
 * @param side null for a main input
 * @param table null unless the files are those of a table
 * @param hasSeveralParts whether the input has other files than the inspected one
 */
public record InputRequest(
    InputShape shape,
    InputOptions options,
    @Nullable Side side,
    @Nullable TableSnapshot table,
    boolean hasSeveralParts) {
  /**
   * The columns of a side input, and those of the main input, whose coordinates or id type it must
   * have.
   *
   * @param mainHasRecords false if the id type of {@code mainSelection} is only a default
   */
  public record Side(
      SideDeclaration declaration, ColumnSelection mainSelection, boolean mainHasRecords) {}

  /** Validates the options that have a fixed set of values. */
  public InputRequest {
    checkChoice("--id-type", options.idType(), List.of("integer", "string"));
    checkChoice("--metric", options.metric(), List.of("euclidean", "geographic"));
    checkChoice("--quoting", options.quoting(), List.of("doubled", "backslash", "none"));
    checkChoice("--decimal-mark", options.decimalMark(), List.of("point", "comma"));
    if (shape == InputShape.EDGES && options.idColumn() != null) {
      throw InputErrors.createInvalidParameter(
          "--id-column is %s, but applies only to points; select the ids of a graph with --columns"
              .formatted(InputErrors.quoteText(options.idColumn())));
    }
    Double fraction = options.maxInvalidFraction();
    if (fraction != null && !(fraction >= 0 && fraction <= 1)) {
      throw InputErrors.createInvalidParameter(
          "--max-invalid-fraction is %s, but must be from 0 to 1".formatted(fraction));
    }
  }

  public InputRequest(InputShape shape, InputOptions options, @Nullable Side side) {
    this(shape, options, side, null, false);
  }

  public RowSelection getRowSelection() {
    FileSelection selection = options.parseSelection();
    return new RowSelection(
        selection.conditions(), table, NullMarkers.parseOption(selection.nullMarkers()));
  }

  private static void checkChoice(String option, @Nullable String value, List<String> choices) {
    if (value != null && !choices.contains(value.toLowerCase(Locale.ROOT))) {
      throw InputErrors.createInvalidParameter(
          "%s is %s, but must be one of %s"
              .formatted(option, InputErrors.quoteText(value), choices));
    }
  }

  /**
   * Returns the request for a text file, whose row ids stay text unless {@code --id-type} is given.
   */
  public InputRequest withTextRowIds() {
    return options.idColumn() == null || options.idType() != null
        ? this
        : new InputRequest(
            shape, options.toBuilder().idType("string").build(), side, table, hasSeveralParts);
  }

  public boolean isGraph() {
    return shape == InputShape.EDGES;
  }

  /** Returns the values of {@code --columns}; empty if the option is absent. */
  public List<String> getRequestedColumns() {
    return Objects.requireNonNullElse(options.columns(), List.of());
  }

  /** Returns whether an option selects the column of {@code name} and 0-based {@code index}. */
  public boolean selectsColumn(String name, int index) {
    return Stream.concat(
            getRequestedColumns().stream(), Stream.of(options.weightColumn(), options.idColumn()))
        .filter(Objects::nonNull)
        .map(String::strip)
        .anyMatch(
            column -> column.equalsIgnoreCase(name) || column.equals(Integer.toString(index + 1)));
  }

  /** Returns whether {@code names} include the requested columns or a known pair of names. */
  public boolean isRecognizedHeader(List<String> names) {
    List<String> requested = getRequestedColumns();
    return ColumnRole.containsKnownPair(names)
        || (side != null && SideInputResolver.hasRequiredNames(names, side.declaration()))
        || (!requested.isEmpty()
            && requested.stream()
                .allMatch(column -> names.stream().anyMatch(column.strip()::equalsIgnoreCase)));
  }

  /**
   * Returns whether {@code names} are all known or requested, and are a recognized header only
   * together with the partition keys of {@code location}.
   */
  public boolean completesPartitionKeys(List<String> names, String location) {
    List<String> keys = PartitionValues.listKeys(location);
    return !keys.isEmpty()
        && names.stream().allMatch(this::isColumnName)
        && !isRecognizedHeader(keys)
        && !isRecognizedHeader(names)
        && isRecognizedHeader(Stream.concat(keys.stream(), names.stream()).toList());
  }

  private boolean isColumnName(String name) {
    return SourceField.isLabel(name)
        && (ColumnRole.isKnownName(name)
            || getRequestedColumns().stream().map(String::strip).anyMatch(name::equalsIgnoreCase));
  }

  /** Returns whether {@code names} are the header of a side input, even if they are numbers. */
  public boolean isSideInputHeader(List<String> names) {
    return side != null && SideInputResolver.isHeader(names, side);
  }
}
