package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.formats.schema.MissingValues;
import com.bilwater.winnow.formats.schema.SourceField.Structure;
import com.bilwater.winnow.formats.schema.ValueRange;
import com.bilwater.winnow.stores.source.InputErrors;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Expands the Spark ML vectors of one column and row group to coordinates.
 *
 * <p>A vector is a struct of {@code type}, {@code size}, {@code indices} and {@code values}. Type 1
 * is dense, and has only values. Type 0 is sparse: its coordinates are 0 except at the ascending
 * indices. One column may have both. A plain list beside a vector is read as a dense one.
 */
final class VectorReader implements AutoCloseable {
  private static final String TYPE = "type";
  private static final String SIZE = "size";
  private static final String INDICES = "indices";
  private static final String VALUES = "values";
  private static final int SPARSE_TYPE = 0;
  private static final int DENSE_TYPE = 1;

  /** It stores nulls as NaN. */
  private static final InputSchema LEAF_SCHEMA =
      new InputSchema(List.of(new Column("value", ColumnType.FLOAT64)), false, false, 0)
          .withSkipping(true);

  private final ColumnReader.SplitState split;
  private final Map<String, Leaf> leavesByName = new HashMap<>();

  /** The number of rows of the row group that have been read. */
  private long rowCount;

  /** A field of the struct. {@code buffer} has its values in the current row. */
  private record Leaf(SelectedChunk chunk, ColumnReader reader, RecordBatch buffer) {
    double readScalar() {
      reader.readRows(0, 1);
      return buffer.getDoubles(0)[0];
    }

    /** Returns the length of the next list; 0 if it is null, or has only a null or NaN. */
    int readList() {
      int length = reader.readList(InputLimits.MAX_DIMENSION_COUNT);
      return length == 1 && Double.isNaN(buffer.getDoubles(0)[0]) ? 0 : length;
    }
  }

  /**
   * The {@code type} and {@code size} of a vector, which are NaN if it is null, and its lengths.
   */
  private record Header(double type, double size, int indexCount, int valueCount) {}

  VectorReader(ColumnReader.SplitState split) {
    this.split = split;
  }

  /** Sets the structure of the {@code columns} that are the fields of vectors. */
  static void markVectors(List<ParquetColumn> columns) {
    for (int field = 0; field < columns.size(); field++) {
      List<Integer> fields = listFields(columns, field);
      for (int leaf : fields) {
        Structure structure = leaf == field ? Structure.VECTOR : Structure.VECTOR_METADATA;
        columns.set(leaf, columns.get(leaf).withStructure(structure));
      }
    }
  }

  /** Returns the four fields of the vector whose values are {@code field}; none for another one. */
  static List<Integer> listFields(List<ParquetColumn> columns, int field) {
    ParquetColumn values = columns.get(field);
    if (values.structure() == Structure.NONE || !values.name().endsWith("." + VALUES)) {
      return List.of();
    }
    String prefix = getStructName(values) + ".";
    List<String> scalarNames = List.of(prefix + TYPE, prefix + SIZE);
    List<String> listNames = List.of(prefix + INDICES, prefix + VALUES);
    // The fields are adjacent, in any order.
    List<Integer> fields =
        IntStream.range(Math.max(0, field - 4), Math.min(columns.size(), field + 5))
            .filter(leaf -> columns.get(leaf).name().startsWith(prefix))
            .boxed()
            .toList();
    long matchCount =
        fields.stream()
            .map(columns::get)
            .filter(
                leaf ->
                    leaf.isNumeric()
                        && (leaf.isList() ? listNames : scalarNames).contains(leaf.name()))
            .map(ParquetColumn::name)
            .distinct()
            .count();
    return fields.size() == 4 && matchCount == 4 ? fields : List.of();
  }

  static String getStructName(ParquetColumn field) {
    return field.name().substring(0, field.name().lastIndexOf('.'));
  }

  /** Adds one of the vector's four chunks, or the only one of a list. */
  void openChunk(SelectedChunk chunk, MemorySegment workspace) {
    ParquetColumn column = chunk.column();
    RecordBatch buffer =
        new RecordBatch(
            LEAF_SCHEMA.getTypes(), column.isList() ? InputLimits.MAX_DIMENSION_COUNT : 1);
    ColumnReader reader =
        new ColumnReader(
            split,
            chunk,
            ColumnReader.Position.createStart(chunk),
            new ValueConverter(chunk, LEAF_SCHEMA, buffer, 0),
            workspace);
    leavesByName.put(
        column.structure() == Structure.VECTOR_METADATA
            ? column.name().substring(getStructName(column).length() + 1)
            : VALUES,
        new Leaf(chunk, reader, buffer));
  }

  private Leaf getLeaf(String name) {
    return Objects.requireNonNull(leavesByName.get(name));
  }

  private Header readVector() {
    rowCount++;
    boolean plainList = leavesByName.size() == 1;
    double type = plainList ? DENSE_TYPE : getLeaf(TYPE).readScalar();
    double size = plainList ? Double.NaN : getLeaf(SIZE).readScalar();
    int indexCount = plainList ? 0 : getLeaf(INDICES).readList();
    int valueCount = getLeaf(VALUES).readList();
    if (Math.max(indexCount, valueCount) > InputLimits.MAX_DIMENSION_COUNT) {
      size = Math.max(Double.isNaN(size) ? 0 : size, InputLimits.MAX_DIMENSION_COUNT + 1);
    } else if (type == DENSE_TYPE) {
      size = valueCount == 0 ? Double.NaN : valueCount;
    }
    return new Header(type, size, indexCount, valueCount);
  }

  /**
   * Returns the size of the first of {@code maxRowCount} vectors that is neither null nor rejected,
   * or else 0.
   */
  int readFirstSize(long maxRowCount) {
    while (rowCount < maxRowCount) {
      Header header = readVector();
      if (header.size() > 0 && !isRejected(header)) {
        return (int) header.size();
      }
    }
    return 0;
  }

  /** Returns whether the last vector is in a rejected row, and has been read to its end. */
  private boolean isRejected(Header header) {
    return split.rejectedRows().test(rowCount - 1)
        && Math.max(header.indexCount(), header.valueCount()) <= InputLimits.MAX_DIMENSION_COUNT;
  }

  /** Stores the next vectors in the rows [startRow, endRow) of {@code batch}. */
  void readRows(InputSchema schema, RecordBatch batch, int startRow, int endRow) {
    SelectedChunk chunk = getLeaf(VALUES).chunk();
    double[] coordinates = new double[chunk.valuesPerRow()];
    ValueRange[] ranges = new ValueRange[coordinates.length];
    Arrays.setAll(ranges, index -> ValueRange.forColumn(schema, chunk.batchColumn() + index));
    for (int row = startRow; row < endRow; row++) {
      Header header = readVector();
      if (isRejected(header)) {
        continue;
      }
      expandVector(header, coordinates);
      for (int index = 0; index < coordinates.length; index++) {
        double value = coordinates[index];
        if (!ranges[index].containsValue(value)
            && (Double.isFinite(value) || !schema.skipsInvalidRows())) {
          throw createRefusal(
              Double.isFinite(value)
                  ? "the value %s is not %s".formatted(value, ranges[index].description())
                  : "the vector or one of its values is null, NaN or infinite; remove the row"
                      + MissingValues.REMEDY);
        }
        batch.getDoubles(chunk.batchColumn() + index)[row] = value;
      }
    }
  }

  private void expandVector(Header header, double[] coordinates) {
    double[] values = getLeaf(VALUES).buffer().getDoubles(0);
    if (!Double.isNaN(header.size()) && header.size() != coordinates.length) {
      throw createRefusal(
          "the vector's size is not %d, as that of the first is; give all vectors the same size"
              .formatted(coordinates.length));
    }
    if (Double.isNaN(header.type())
        || Double.isNaN(header.size())
        || (header.indexCount() == 1 && header.valueCount() == 0)) {
      Arrays.fill(coordinates, Double.NaN);
    } else if (header.type() == DENSE_TYPE) {
      System.arraycopy(values, 0, coordinates, 0, coordinates.length);
    } else if (header.type() == SPARSE_TYPE && header.indexCount() == header.valueCount()) {
      Arrays.fill(coordinates, 0);
      double[] indices = getLeaf(INDICES).buffer().getDoubles(0);
      double previous = -1;
      for (int entry = 0; entry < header.valueCount(); entry++) {
        double index = indices[entry];
        if (!(index > previous && index < coordinates.length && index == Math.rint(index))) {
          throw createRefusal(
              "the indices of a sparse vector must ascend from 0 to at most %d, but one is %s"
                  .formatted(coordinates.length - 1, index));
        }
        coordinates[(int) index] = values[entry];
        previous = index;
      }
    } else {
      throw createRefusal(
          "a Spark vector has the type 1, or the type 0 and an index for each value, but this one has the type %d, %d indices and %d values"
              .formatted((long) header.type(), header.indexCount(), header.valueCount()));
    }
  }

  private WinnowException createRefusal(String problem) {
    return InputErrors.createMalformed(
        getLeaf(VALUES).chunk().describeRow(split.file(), rowCount - 1), problem);
  }

  @Override
  public void close() {
    leavesByName.values().forEach(leaf -> leaf.reader().close());
  }
}
