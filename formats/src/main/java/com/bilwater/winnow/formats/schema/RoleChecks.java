package com.bilwater.winnow.formats.schema;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Refuses timestamps as a weight by position, and row numbers and keys as a coordinate. */
public final class RoleChecks {
  /** Fewer values may number the rows by chance. */
  public static final int MIN_NUMBERED_ROWS = 10;

  /** The most rows that an inspection samples. */
  public static final int MAX_SAMPLED_ROWS = 200;

  /** Bounds the values that an inspection retains across parts. */
  private static final int MAX_SHORT_PART_FIELDS = 32;

  private static final Pattern UNSIGNED_INTEGER = Pattern.compile("[0-9]{1,38}");

  /** A Unix time from 1989 to 2039, in seconds, milliseconds, microseconds or nanoseconds. */
  private static final Pattern UNIX_TIME =
      Pattern.compile("([6-9]|1[0-9]|2[01])[0-9]{8}([0-9]{3}){0,3}([.,][0-9]+)?");

  /** Names such as x, V1 and dim_0. */
  private static final Pattern COORDINATE_NAME = Pattern.compile("(?i)[xyz]|.*[0-9]");

  /** What a sample of rows, or the statistics of a file, show about the stored fields. */
  public interface ValueSample {
    /** Returns known values of {@code field} as text, without nulls. */
    List<String> listValues(int field);

    boolean hasOnlyIntegers(int field);

    boolean hasFractions(int field);

    /** Returns whether {@code field} has integers, and the sample shows no duplicate among them. */
    boolean mayHaveDistinctIntegers(int field);

    /** Returns the first of the integer {@code fields} that may number at least ten rows. */
    Optional<Integer> findRowNumbers(List<Integer> fields);

    /** Returns the values of {@code field} if the part has under ten rows, or else none. */
    List<String> listShortPartValues(int field);
  }

  private RoleChecks() {}

  /** Returns whether {@code value} is an integer without a sign, as a numeric identifier is. */
  public static boolean isUnsignedInteger(String value) {
    return UNSIGNED_INTEGER.matcher(value).matches();
  }

  /** Returns whether the first {@code values} of a column are at least ten ascending integers. */
  public static boolean hasAscendingIntegers(List<String> values) {
    return values.size() >= MIN_NUMBERED_ROWS && isAscending(values);
  }

  /** Returns whether each of {@code values} is an unsigned integer above its predecessor. */
  public static boolean isAscending(List<String> values) {
    return values.stream().allMatch(RoleChecks::isUnsignedInteger)
        && IntStream.range(1, values.size())
            .allMatch(
                row ->
                    new BigInteger(values.get(row - 1)).compareTo(new BigInteger(values.get(row)))
                        < 0);
  }

  /** Returns whether sampled values can refuse {@code selection}. */
  public static boolean hasInferredRoles(InputRequest request, ColumnSelection selection) {
    return request.getRequestedColumns().isEmpty()
        && request.side() == null
        && !selection.schema().geographic()
        && !selection.fieldIndexes().contains(ColumnSelection.NOT_STORED);
  }

  static AscendingFields checkRoles(
      FieldTable table, InputRequest request, ColumnSelection selection, ValueSample sample) {
    List<Integer> fields = selection.fieldIndexes();
    if (!hasInferredRoles(request, selection)) {
      return AscendingFields.NONE;
    }
    if (!request.isGraph()) {
      return checkCoordinates(
          table, fields.subList(0, selection.schema().getCoordinateCount()), sample);
    }
    if (fields.size() == 3
        && request.options().weightColumn() == null
        && !ColumnRole.isKnownName(selection.describeColumn(2))) {
      List<String> weights = sample.listValues(fields.getLast());
      if (!weights.isEmpty() && weights.stream().allMatch(UNIX_TIME.asMatchPredicate())) {
        throwAmbiguity(table, fields, fields.getLast(), "a weight or a Unix time");
      }
    }
    return AscendingFields.NONE;
  }

  private static AscendingFields checkCoordinates(
      FieldTable table, List<Integer> fields, ValueSample sample) {
    List<Integer> integerFields = fields.stream().filter(sample::hasOnlyIntegers).toList();
    if (integerFields.size() == fields.size()) {
      return AscendingFields.NONE;
    }
    List<Integer> candidates =
        integerFields.stream()
            .filter(field -> !COORDINATE_NAME.matcher(table.getName(field)).matches())
            .toList();
    IntConsumer refusal =
        field ->
            throwAmbiguity(
                table,
                fields.stream().distinct().toList(),
                field,
                "a coordinate or, as it has consecutive or ascending integers, an identifier or a"
                    + " time");
    sample.findRowNumbers(candidates).ifPresent(refusal::accept);
    Map<String, Integer> fieldsByName = new HashMap<>();
    candidates.stream()
        .limit(MAX_SHORT_PART_FIELDS)
        .forEach(
            field ->
                fieldsByName.putIfAbsent(
                    table.describeField(field).toLowerCase(Locale.ROOT), field));
    SortedMap<String, List<String>> runs = new TreeMap<>();
    fieldsByName.forEach((name, field) -> runs.put(name, sample.listShortPartValues(field)));
    runs.values().removeIf(run -> run.isEmpty() || !isAscending(run));
    return new AscendingFields(
        runs, name -> refusal.accept(Objects.requireNonNull(fieldsByName.get(name))));
  }

  /** Returns the integer coordinates beside fractions that further rows may show to be keys. */
  public static List<Integer> listKeyCandidates(
      InputRequest request, ColumnSelection selection, ValueSample sample) {
    if (request.isGraph() || !hasInferredRoles(request, selection)) {
      return List.of();
    }
    List<Integer> fields = listCoordinateFields(selection);
    return fields.stream().noneMatch(sample::hasFractions)
        ? List.of()
        : fields.stream()
            .filter(field -> !COORDINATE_NAME.matcher(selection.fieldNames().get(field)).matches())
            .filter(sample::mayHaveDistinctIntegers)
            .toList();
  }

  private static List<Integer> listCoordinateFields(ColumnSelection selection) {
    return selection.fieldIndexes().stream()
        .limit(selection.schema().getCoordinateCount())
        .distinct()
        .toList();
  }

  /** Refuses the coordinate {@code field}, whose first {@code rowCount} integers are distinct. */
  public static void refuseKey(
      String location, InputRequest request, ColumnSelection selection, int field, int rowCount) {
    List<SourceField> fields =
        selection.fieldNames().stream()
            .map(name -> new SourceField(name, SourceField.Kind.NUMBER, false, () -> ""))
            .toList();
    throwAmbiguity(
        new FieldTable(location, request, fields, ""),
        listCoordinateFields(selection),
        field,
        "a coordinate or, as its first %d values are distinct integers, an identifier or a time"
            .formatted(rowCount));
  }

  /** Refuses {@code fields}, with the options that keep and omit {@code field}. */
  private static void throwAmbiguity(
      FieldTable table, List<Integer> fields, int field, String readings) {
    throw new RoleAmbiguityException(
        table.createAmbiguity(
            "column %s may be %s".formatted(table.describeField(field), readings),
            List.of(
                table.formatOption(fields),
                table.formatOption(FieldTable.excludeFields(fields, List.of(field))))));
  }
}
