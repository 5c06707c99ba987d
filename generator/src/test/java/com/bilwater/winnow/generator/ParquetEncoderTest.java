package com.bilwater.winnow.generator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.formats.BatchRows;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.stores.InputStores;
import com.bilwater.winnow.stores.source.InputStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetEncoderTest {
  @TempDir Path directory;

  /** The second and third case fill their dictionaries, and continue with PLAIN pages. */
  @ParameterizedTest
  @CsvSource({
    "NONE, DENSE, 5003, 999, 0",
    "SNAPPY, SPARSE, 200001, 190000, 0",
    "ZSTD, HOSTS, 70001, 65000, 0",
    "SNAPPY, IPV4, 30001, 25000, 0.2",
    "ZSTD, DENSE, 100, 7, 0.9"
  })
  void graphHasTheRowsOfItsCsv(
      FileFormat.Codec codec,
      GraphSpec.Ids ids,
      int rowCount,
      int groupRowCount,
      double invalidFraction)
      throws IOException {
    GraphSpec spec =
        new GraphSpec(
            1,
            rowCount,
            4_000_000,
            GraphSpec.Topology.UNIFORM,
            GraphSpec.Weights.LATENCY,
            ids,
            0,
            new GraphSpec.ProbeLog(1, false, invalidFraction));
    assertEqualRows(new GraphDataset(spec), new FileFormat(codec, groupRowCount), InputShape.EDGES);
  }

  @Test
  void pointsHaveTheRowsOfTheirCsv() throws IOException {
    PointSpec spec = new PointSpec(2, 5000, 12, false, PointSpec.Distribution.CITIES, 50, 0, 1);
    assertEqualRows(
        new PointDataset(spec), new FileFormat(FileFormat.Codec.ZSTD, 2000), InputShape.POINTS);
  }

  private void assertEqualRows(Dataset dataset, FileFormat format, InputShape shape)
      throws IOException {
    List<Object> expectedValues = writeAndReadValues(dataset, FileFormat.CSV, shape);
    assertTrue(expectedValues.size() > 1);
    assertEquals(expectedValues, writeAndReadValues(dataset, format, shape));
  }

  /** Writes to one directory, so the parts of a second call must replace those of the first. */
  private List<Object> writeAndReadValues(Dataset dataset, FileFormat format, InputShape shape)
      throws IOException {
    new DatasetWriter(PartSelection.ALL, format).writeDataset(dataset, directory, 1);
    InputStore store = InputStores.createUnrestricted(Map.of());
    List<InputFile> files = store.listFiles(directory.toString());
    assertEquals(directory + "/part-00000" + format.getExtension(), files.getFirst().location());
    InputReader reader = new InputReader(store);
    List<Object> values = new ArrayList<>();
    reader.readFiles(
        reader.inspectInput(files, shape, InputOptions.builder().maxInvalidFraction(0.99).build()),
        files,
        batch -> appendValues(batch, values));
    return values;
  }

  private static void appendValues(RecordBatch batch, List<Object> values) {
    for (int row = 0; row < batch.getRowCount(); row++) {
      values.addAll(BatchRows.getValues(batch, row));
    }
  }
}
