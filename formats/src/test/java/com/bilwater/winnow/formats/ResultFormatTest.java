package com.bilwater.winnow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.result.ResultWriter;
import com.bilwater.winnow.formats.result.FilePart;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.formats.result.RowSource;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultFormatTest {
  private static final List<String> NAMES =
      List.of(
          "plain",
          "a,b",
          "say \"hi\"",
          " padded ",
          "#tag",
          "//host",
          "two\nlines",
          "Zürich",
          "007",
          "=1+1");

  @TempDir Path directory;

  private static List<List<Object>> generateRows(ColumnType idType) {
    SplittableRandom random = new SplittableRandom(1);
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < 100_000; row++) {
      double weight =
          row % 3 == 0
              ? Math.scalb(
                  random.nextDouble(-1, 1),
                  row % 2 == 0 ? random.nextInt(-1074, 1024) : random.nextInt(-30, 70))
              : BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(20))
                  .doubleValue();
      rows.add(
          idType == ColumnType.STRING
              ? List.of(NAMES.get(row % NAMES.size()), "host" + row, weight + 0.0)
              : List.of(
                  random.nextLong() >> random.nextInt(64), Long.MAX_VALUE + row, weight + 0.0));
    }
    return rows;
  }

  private static byte[] writeRows(
      ResultFormat format, ColumnType idType, List<List<Object>> rows, int batchCapacity) {
    return writeRows(format::openWriter, idType, rows, batchCapacity);
  }

  private static byte[] writeRows(
      BiFunction<List<Column>, OutputStream, ResultWriter> writerFactory,
      ColumnType idType,
      List<List<Object>> rows,
      int batchCapacity) {
    List<Column> columns =
        List.of(
            new Column("source", idType),
            new Column("target", idType),
            new Column("weight", ColumnType.FLOAT64));
    return writeTable(writerFactory, columns, rows, batchCapacity);
  }

  private static byte[] writeTable(
      BiFunction<List<Column>, OutputStream, ResultWriter> writerFactory,
      List<Column> columns,
      List<List<Object>> rows,
      int batchCapacity) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ResultWriter writer = writerFactory.apply(columns, output);
    RecordBatch batch = new RecordBatch(Column.getTypes(columns), batchCapacity);
    for (RecordReader reader = new ListReader(rows); reader.readBatch(batch); ) {
      writer.writeBatch(batch);
    }
    writer.finish();
    return output.toByteArray();
  }

  private static class ListReader implements RecordReader {
    private final List<List<Object>> rows;
    private int start;
    private int end;

    ListReader(List<List<Object>> rows) {
      this.rows = rows;
    }

    @Override
    public boolean readBatch(RecordBatch batch) {
      start = end;
      end = Math.min(rows.size(), start + batch.getCapacity());
      batch.setRowCount(end - start);
      for (int row = 0; row < batch.getRowCount(); row++) {
        for (int column = 0; column < batch.getTypes().size(); column++) {
          switch (rows.get(start + row).get(column)) {
            case Long value -> batch.getLongs(column)[row] = value;
            case Double value -> batch.getDoubles(column)[row] = value;
            case Object value -> {
              byte[] bytes = value.toString().getBytes(StandardCharsets.UTF_8);
              batch.getStrings(column).setValue(row, bytes, 0, bytes.length);
            }
          }
        }
      }
      return end > start;
    }

    @Override
    public long getBatchOffset() {
      return start;
    }

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @CsvSource({"CSV,INT64", "CSV,STRING", "PARQUET,INT64", "PARQUET,STRING"})
  void roundTripsAndIgnoresBatchBoundaries(ResultFormat format, ColumnType idType)
      throws Exception {
    List<List<Object>> rows = generateRows(idType);
    byte[] bytes = writeRows(format, idType, rows, 1000);
    assertThat(Arrays.mismatch(writeRows(format, idType, rows, 7), bytes)).isEqualTo(-1);
    assertThat(
            Arrays.mismatch(
                new MemoryInput(InputShape.EDGES, bytes).readRows().toArray(), rows.toArray()))
        .isEqualTo(-1);
    assertThat(
            new MemoryInput(InputShape.EDGES, writeRows(format, idType, List.of(), 1)).readRows())
        .isEmpty();
    Path path = Files.write(directory.resolve("result." + format), bytes);
    assertThat(
            Arrays.mismatch(DuckDb.runQuery("FROM '%s'".formatted(path)).toArray(), rows.toArray()))
        .isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"CSV, 100", "PARQUET, 100", "PARQUET, 1000000"})
  void independentPartsConcatenateToOneFile(ResultFormat format, long maxBufferedRowCount)
      throws Exception {
    List<List<Object>> rows = generateRows(ColumnType.STRING);
    List<Column> columns =
        List.of(
            new Column("source", ColumnType.STRING),
            new Column("target", ColumnType.STRING),
            new Column("weight", ColumnType.FLOAT64));
    int[] boundaries = {0, 70_000, 70_001, rows.size()};
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    List<byte[]> layouts = new ArrayList<>();
    for (int index = 0; index < boundaries.length - 1; index++) {
      List<List<Object>> partRows = rows.subList(boundaries[index], boundaries[index + 1]);
      RowSource source =
          (firstRow, rowCount) ->
              new ListReader(partRows.subList((int) firstRow, (int) (firstRow + rowCount)));
      FilePart part =
          new FilePart(
              format,
              columns,
              partRows.size(),
              index == 0,
              index == boundaries.length - 2 ? layouts : null);
      layouts.add(part.writePart(source, source, maxBufferedRowCount, file));
    }
    Path path = Files.write(directory.resolve("result." + format), file.toByteArray());
    assertThat(
            Arrays.mismatch(DuckDb.runQuery("FROM '%s'".formatted(path)).toArray(), rows.toArray()))
        .isEqualTo(-1);
  }

  @Test
  void streamsTheParquetFooterOfAWideTable() throws Exception {
    List<Column> columns =
        IntStream.range(0, 4096).mapToObj(i -> new Column("x" + i, ColumnType.FLOAT64)).toList();
    RecordBatch batch = new RecordBatch(Column.getTypes(columns), 100);
    batch.setRowCount(100);
    for (int column = 0; column < columns.size(); column++) {
      Arrays.fill(batch.getDoubles(column), column);
    }
    IntSummaryStatistics writeSizes = new IntSummaryStatistics();
    ByteArrayOutputStream output =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            writeSizes.accept(length);
            super.write(bytes, offset, length);
          }
        };

    ResultWriter writer = ResultFormat.PARQUET.openWriter(columns, output);
    writer.writeBatch(batch);
    writer.finish();

    ByteBuffer file = ByteBuffer.wrap(output.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
    assertThat(file.getInt(file.limit() - 8)).as("footer bytes").isGreaterThan(500_000);
    assertThat(writeSizes.getMax()).isLessThan(16_384);
    Path path = Files.write(directory.resolve("wide.parquet"), file.array());
    assertThat(DuckDb.runQuery("SELECT sum(x1), sum(x4095) FROM '%s'".formatted(path)))
        .containsExactly(List.of(100.0, 409_500.0));
  }

  @Test
  void buffersAtMostTheRowLimitOfCsv() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ResultWriter writer =
        ResultFormat.CSV.openWriter(List.of(new Column("id", ColumnType.INT64)), output, 128, null);
    RecordBatch batch = new RecordBatch(List.of(ColumnType.INT64));
    batch.setRowCount(50);

    for (int rowCount = 50; rowCount <= 1000; rowCount += 50) {
      writer.writeBatch(batch);
      assertThat(output.toString(StandardCharsets.UTF_8).lines().count())
          .isGreaterThan(rowCount - 128);
    }
  }

  @ParameterizedTest
  @CsvSource({"INT64", "STRING"})
  void readsParquetRowGroupsAboveTheRowLimitAgainAndWritesTheSameFile(ColumnType idType) {
    List<List<Object>> rows = generateRows(idType);
    AtomicLong rereadRowCount = new AtomicLong();
    RowSource source =
        (firstRow, rowCount) -> {
          rereadRowCount.addAndGet(rowCount);
          return new ListReader(rows.subList((int) firstRow, (int) (firstRow + rowCount)));
        };

    byte[] bytes =
        writeRows(
            (columns, output) -> ResultFormat.PARQUET.openWriter(columns, output, 128, source),
            idType,
            rows,
            50);

    assertThat(rereadRowCount).hasValue(3L * rows.size());
    assertThat(Arrays.mismatch(writeRows(ResultFormat.PARQUET, idType, rows, 1000), bytes))
        .isEqualTo(-1);
  }

  /** The batches of 2 rows model the pages of a small input-fraction cap. */
  @ParameterizedTest
  @CsvSource({
    "4097, 70, 1, 0, 0, 32",
    "4097, 70, 1, 5, 0, 32",
    "1024, 300, 4, 0, 0, 32",
    "256, 1100, 16, 0, 0, 32",
    "1024, 300, 4, 0, 7, 64",
    "1024, 100, 2, 0, 0, 50"
  })
  void readsAWideParquetRowGroupInFewPassesThatPrefetchAtMostOneBatch(
      int columnCount,
      int rowCount,
      int batchCapacity,
      int maxBufferedRowCount,
      int stringColumnCount,
      int maxPassCount) {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      boolean isString = index % 100 == 1 && index / 100 < stringColumnCount;
      columns.add(new Column("c" + index, isString ? ColumnType.STRING : ColumnType.INT64));
    }
    SplittableRandom random = new SplittableRandom(1);
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      List<Object> values = new ArrayList<>();
      for (Column column : columns) {
        boolean isString = column.type() == ColumnType.STRING;
        values.add(isString ? "a".repeat(random.nextInt(2000)) : random.nextLong());
      }
      rows.add(values);
    }
    List<List<Long>> ranges = new ArrayList<>();
    RowSource source =
        (firstRow, count) -> {
          ranges.add(List.of(firstRow, count));
          return new ListReader(rows.subList((int) firstRow, (int) (firstRow + count)));
        };

    byte[] bytes =
        writeTable(
            (_, output) ->
                ResultFormat.PARQUET.openWriter(columns, output, maxBufferedRowCount, source),
            columns,
            rows,
            batchCapacity);

    assertThat(ranges).isNotEmpty();
    for (List<Long> range : ranges.stream().distinct().toList()) {
      long columnsPerPass = 1 + (long) columnCount * batchCapacity / range.get(1);
      assertThat(Collections.frequency(ranges, range))
          .as("passes over %s", range)
          .isBetween((int) Math.ceilDiv(columnCount, columnsPerPass), maxPassCount);
    }
    byte[] expectedBytes = writeTable(ResultFormat.PARQUET::openWriter, columns, rows, 50);
    assertThat(Arrays.mismatch(expectedBytes, bytes)).isEqualTo(-1);
  }

  @Test
  void readsParquetRowGroupsAgainOnceTheirBufferIsReleased() {
    List<List<Object>> rows = generateRows(ColumnType.STRING);
    List<Long> firstRows = new ArrayList<>();
    RowSource source =
        new RowSource() {
          @Override
          public RecordReader openRows(long firstRow, long rowCount) {
            firstRows.add(firstRow);
            return new ListReader(rows.subList((int) firstRow, (int) (firstRow + rowCount)));
          }

          @Override
          public boolean tryReleaseBuffer() {
            return true;
          }
        };

    byte[] bytes =
        writeRows(
            (columns, output) ->
                ResultFormat.PARQUET.openWriter(columns, output, Long.MAX_VALUE, source),
            ColumnType.STRING,
            rows,
            50);

    assertThat(firstRows).isNotEmpty().doesNotContain(0L);
    assertThat(
            Arrays.mismatch(writeRows(ResultFormat.PARQUET, ColumnType.STRING, rows, 1000), bytes))
        .isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"20, true", "1000, false"})
  void retainsOnlyASourceBatchOfShortNames(int nameBytes, boolean expectedReuse) {
    List<List<Object>> rows =
        Collections.nCopies(64, List.of("a".repeat(nameBytes), "b".repeat(nameBytes), 1.0));
    List<RecordBatch> filledBatches = new ArrayList<>();
    RowSource source =
        (_, _) ->
            new ListReader(rows) {
              @Override
              public boolean readBatch(RecordBatch batch) {
                return super.readBatch(batch) && filledBatches.add(batch);
              }
            };

    byte[] bytes =
        writeRows(
            (columns, output) -> ResultFormat.PARQUET.openWriter(columns, output, 0, source),
            ColumnType.STRING,
            rows,
            50);

    assertThat(filledBatches.stream().distinct()).hasSize(expectedReuse ? 1 : filledBatches.size());
    assertThat(bytes).isEqualTo(writeRows(ResultFormat.PARQUET, ColumnType.STRING, rows, 50));
  }

  private static List<String> formatLines(List<List<Object>> rows) {
    return new String(
            writeRows(ResultFormat.CSV, ColumnType.INT64, rows, 1000), StandardCharsets.UTF_8)
        .lines()
        .skip(1)
        .toList();
  }

  @Test
  void writesShortestDecimalsIndependentOfEarlierRows() {
    List<List<Object>> rows = generateRows(ColumnType.INT64);
    List<String> lines = formatLines(rows);
    assertThat(Arrays.mismatch(formatLines(rows.reversed()).reversed().toArray(), lines.toArray()))
        .isEqualTo(-1);
    for (int row = 0; row < rows.size(); row++) {
      assertThat(new BigDecimal(lines.get(row).split(",")[2]))
          .isEqualByComparingTo(rows.get(row).get(2).toString());
    }
    assertThat(
            formatLines(
                List.of(
                    List.of(0L, -5L, 3.0),
                    List.of(1L, 2L, -0.0),
                    List.of(1L, 2L, -0.05),
                    List.of(1L, 2L, 1e300))))
        .containsExactly("0,-5,3", "1,2,0", "1,2,-0.05", "1,2,1E300");
  }
}
