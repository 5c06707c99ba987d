package com.bilwater.winnow.bench.loading;

import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.names.LoadWriter;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.formats.parquet.ParquetReader;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.local.LocalInputStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/**
 * Times one thread that reads a file in splits, as a load task does, without storing the records.
 * Usage: {@code LoadingBenchmark FILE}; a name that starts with "points" selects points.
 */
public final class LoadingBenchmark {
  private static final int SPLIT_BYTES = 16 << 20;
  private static final int PASS_COUNT = 5;

  private static final int NAME_CACHE_BYTES = 64 << 20;

  private final TaskMemory memory;
  private final InputReader reader;
  private final InputFile file;
  private final InputLayout layout;

  private LoadingBenchmark(Path path, TaskMemory memory) throws IOException {
    this.memory = memory;
    reader = new InputReader(LocalInputStore.createUnrestricted(), memory);
    file = LocalInputFiles.describeFile(path);
    InputShape shape =
        path.getFileName().toString().startsWith("points") ? InputShape.POINTS : InputShape.EDGES;
    layout = reader.inspectInput(List.of(file), shape, InputOptions.DEFAULTS);
  }

  public static void main(String[] arguments) throws IOException {
    try (MemoryPool pool = new MemoryPool(ParquetReader.WORKSPACE_BYTES + NAME_CACHE_BYTES);
        MemoryReservation memory =
            Objects.requireNonNull(pool.tryReserve(pool.getCapacityBytes()))) {
      new LoadingBenchmark(Path.of(arguments[0]), memory).printRates();
    }
  }

  private void printRates() {
    InputStatisticsCollector expected =
        new InputStatisticsCollector(layout.schema(), SketchOptions.DEFAULTS);
    double coldSeconds = timeLoad(expected);
    double[] parseSeconds = new double[PASS_COUNT];
    double[] loadSeconds = new double[PASS_COUNT];
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      InputStatisticsCollector actual =
          new InputStatisticsCollector(layout.schema(), SketchOptions.DEFAULTS);
      parseSeconds[pass] = timePass(_ -> {});
      loadSeconds[pass] = timeLoad(actual);
      if (!Arrays.equals(actual.encodeState(), expected.encodeState())) {
        throw new IllegalStateException("Pass %d read other records".formatted(pass));
      }
    }
    Arrays.sort(parseSeconds);
    Arrays.sort(loadSeconds);
    double megabytes = (double) file.sizeBytes() / 1e6;
    double medianSeconds = loadSeconds[PASS_COUNT / 2];
    System.out.printf(
        Locale.ROOT,
        "%-28s parse %4.0f MB/s; with statistics %4.0f (%.0f-%.0f) MB/s, %5.1f M records/s; first"
            + " pass %4.0f MB/s; checksum %08x%n",
        Path.of(file.location()).getFileName(),
        megabytes / parseSeconds[PASS_COUNT / 2],
        megabytes / medianSeconds,
        megabytes / loadSeconds[PASS_COUNT - 1],
        megabytes / loadSeconds[0],
        (double) expected.getStatistics(0).recordCount() / 1e6 / medianSeconds,
        megabytes / coldSeconds,
        Arrays.hashCode(expected.encodeState()));
  }

  private double timeLoad(InputStatisticsCollector statistics) {
    LoadWriter writer =
        new LoadWriter(
            statistics,
            NameHash.createHash(0, NameHash.BIT_COUNT),
            memory,
            NAME_CACHE_BYTES,
            OutputKind.ROUND_RECORDS,
            _ -> _ -> {});
    double seconds = timePass(writer);
    writer.finishLoad();
    memory.releaseTo(0);
    return seconds;
  }

  private double timePass(RecordWriter writer) {
    long startNanos = System.nanoTime();
    for (long start = 0; start < file.sizeBytes(); start += SPLIT_BYTES) {
      reader.readSplit(layout, file, start, start + SPLIT_BYTES, writer);
    }
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }
}
