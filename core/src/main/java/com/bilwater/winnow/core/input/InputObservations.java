package com.bilwater.winnow.core.input;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a load has seen that is valid but may not be what the user meant. Merging is commutative and
 * associative, so the result is independent of how the input was split.
 *
 * @param unterminatedLocation the first file, by name, whose last line has no terminator
 * @param fractionalColumnWords the {@link BitSet} of the coordinates that have a fractional value
 */
@SuppressWarnings("ArrayRecordComponent")
public record InputObservations(
    @Nullable String unterminatedLocation, long[] fractionalColumnWords) {
  public static final InputObservations NONE = new InputObservations(null, new long[0]);

  private static final int MAX_NAMED_COLUMNS = 3;

  /** Truncates a column name, because the notes share the acceptance's log entry with all names. */
  private static final String NAME_FORMAT = "%.64s";

  /** Observes the records of one task. Not thread-safe. */
  public static final class Collector {
    private final int coordinateCount;
    private final BitSet fractionalColumns = new BitSet();
    private InputObservations fileObservations = NONE;

    public Collector(InputSchema schema) {
      coordinateCount = countCoordinates(schema);
    }

    /** Scans a column only until its first fractional value. */
    public void addBatch(RecordBatch batch) {
      for (int column = fractionalColumns.nextClearBit(0);
          column < coordinateCount;
          column = fractionalColumns.nextClearBit(column + 1)) {
        double[] values = batch.getDoubles(column);
        for (int row = 0; row < batch.getRowCount(); row++) {
          if (values[row] != Math.rint(values[row])) {
            fractionalColumns.set(column);
            break;
          }
        }
      }
    }

    public void addUnterminatedFile(String location) {
      fileObservations = fileObservations.mergeWith(new InputObservations(location, new long[0]));
    }

    public InputObservations getObservations() {
      return new InputObservations(
          fileObservations.unterminatedLocation, fractionalColumns.toLongArray());
    }
  }

  private static int countCoordinates(InputSchema schema) {
    return schema.getTypes().getFirst() == ColumnType.FLOAT64 ? schema.getCoordinateCount() : 0;
  }

  public InputObservations mergeWith(InputObservations other) {
    BitSet fractionalColumns = BitSet.valueOf(fractionalColumnWords);
    fractionalColumns.or(BitSet.valueOf(other.fractionalColumnWords));
    return new InputObservations(
        Stream.of(unterminatedLocation, other.unterminatedLocation)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null),
        fractionalColumns.toLongArray());
  }

  /**
   * Returns the assumptions that {@code spec} has left to the job.
   *
   * @param columnNames the name in the files of each column of {@code schema}
   */
  public List<String> listNotes(
      JobSpec spec, InputSchema schema, List<String> columnNames, boolean markerFound) {
    List<String> notes = new ArrayList<>();
    if (!markerFound && spec.inputVersion() == null) {
      notes.add(
          "The input has no %s, so its export may be incomplete; 'winnow seal' and --input-version prove it complete"
              .formatted(MarkerIdentity.FILE_NAME));
    }
    if (unterminatedLocation != null && spec.inputVersion() == null) {
      notes.add(
          "The last line of %s has no line terminator, so its last value may be truncated"
              .formatted(unterminatedLocation));
    }
    BitSet fractionalColumns = BitSet.valueOf(fractionalColumnWords);
    List<String> integerColumns =
        IntStream.range(0, countCoordinates(schema))
            .filter(column -> !fractionalColumns.get(column))
            .mapToObj(columnNames::get)
            .distinct()
            .toList();
    if (!integerColumns.isEmpty()
        && spec.inputOptions().columns() == null
        && !schema.geographic()) {
      notes.add(
          "The inferred coordinates include columns that have only integers and may be identifiers (%s%s); --columns selects the coordinates"
              .formatted(
                  integerColumns.stream()
                      .limit(MAX_NAMED_COLUMNS)
                      .map(NAME_FORMAT::formatted)
                      .collect(Collectors.joining(", ")),
                  integerColumns.size() > MAX_NAMED_COLUMNS ? ", ..." : ""));
    }
    return notes;
  }
}
