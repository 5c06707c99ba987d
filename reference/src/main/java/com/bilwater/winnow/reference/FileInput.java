package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.FileSelection;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.schema.LatencyCheck;
import com.bilwater.winnow.formats.table.TableStore;
import com.bilwater.winnow.stores.source.InputStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;

/** The files of an input or a result, cut into splits of record batches. */
final class FileInput implements BatchInput {
  private static final long SPLIT_BYTES = 8 << 20;

  private record Split(InputFile file, long startByte) {}

  private final InputReader reader;
  private final InputLayout layout;
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder skippedCount = new LongAdder();
  private final DoubleAccumulator minWeight = new DoubleAccumulator(Math::min, 0);
  private final List<Split> splits = new ArrayList<>();

  FileInput(InputStore store, String location, InputShape shape, InputOptions options) {
    this(
        store,
        TableStore.listInput(store, location, options.parseSelection(), null),
        shape,
        options);
  }

  private FileInput(
      InputStore store, TableStore.Listing listing, InputShape shape, InputOptions options) {
    this(
        new InputReader(store),
        listing.files(),
        (reader, files) -> reader.inspectInput(files, shape, options, listing.snapshot()));
  }

  FileInput(
      InputReader baseReader,
      List<InputFile> files,
      BiFunction<InputReader, List<InputFile>, InputLayout> inspector) {
    reader = baseReader.withSkipConsumer(rows -> skippedCount.add(rows.skippedCount()));
    layout = inspector.apply(reader, files);
    for (InputFile file : files) {
      for (long startByte = 0; startByte < file.sizeBytes(); startByte += SPLIT_BYTES) {
        splits.add(new Split(file, startByte));
      }
    }
  }

  /** Opens a side input with the coordinates or the id type of this input. */
  FileInput openSideInput(InputStore store, String location, SideDeclaration declaration) {
    String snapshotId = ResultVerifier.SIDE_SNAPSHOT_IDS.orElse(Map.of()).get(declaration.name());
    TableStore.Listing listing =
        TableStore.listInput(store, location, FileSelection.ALL.withSnapshot(snapshotId), null);
    return new FileInput(
        new InputReader(store),
        listing.files(),
        (sideReader, files) ->
            sideReader.inspectSideInput(files, layout, declaration, listing.snapshot()));
  }

  /** Opens the side input {@code name} of {@code job}. */
  FileInput openSideInput(InputStore store, JobSpec job, String name, List<SideColumn> columns) {
    return openSideInput(
        store,
        Objects.requireNonNull(job.getSideInputs().get(name)),
        new SideDeclaration(name, 1, columns));
  }

  /** Returns the values of a small table, in order. */
  List<List<Object>> readRows() {
    List<List<Object>> rows = new ArrayList<>();
    for (int splitIndex = 0; splitIndex < getSplitCount(); splitIndex++) {
      readSplit(
          splitIndex,
          batch -> {
            for (int row = 0; row < batch.getRowCount(); row++) {
              List<Object> values = new ArrayList<>();
              for (int column = 0; column < batch.getTypes().size(); column++) {
                values.add(
                    batch.getTypes().get(column) == ColumnType.FLOAT64
                        ? batch.getDoubles(column)[row] + 0.0
                        : CombinedInput.getId(batch, column, row));
              }
              rows.add(values);
            }
          });
    }
    return rows;
  }

  @Override
  public InputSchema getSchema() {
    return layout.schema();
  }

  @Override
  public int getSplitCount() {
    return splits.size();
  }

  @Override
  public void readSplit(int splitIndex, RecordWriter writer) {
    Split split = splits.get(splitIndex);
    rowCount.add(
        reader.readSplit(
            layout,
            split.file(),
            split.startByte(),
            split.startByte() + SPLIT_BYTES,
            batch -> {
              recordMinWeight(batch);
              writer.writeBatch(batch);
            }));
  }

  private void recordMinWeight(RecordBatch batch) {
    if (getSchema().weighted()) {
      double[] weights = batch.getDoubles(getSchema().getValueColumnCount() - 1);
      Arrays.stream(weights, 0, batch.getRowCount()).min().ifPresent(minWeight::accumulate);
    }
  }

  /**
   * After one scan, returns the number of skipped rows, or refuses the input as {@code job} would.
   */
  long checkRows(JobSpec job) {
    job.inputOptions().checkSkippedRows(job.input(), skippedCount.sum(), rowCount.sum());
    LatencyCheck.checkWeights(job, getSchema(), layout.sourceColumns(), minWeight.get());
    return skippedCount.sum();
  }
}
