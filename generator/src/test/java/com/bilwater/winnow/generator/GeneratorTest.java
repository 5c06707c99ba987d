package com.bilwater.winnow.generator;

import static com.bilwater.winnow.core.page.PageFormat.INT64;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.error.WinnowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class GeneratorTest {
  @TempDir Path directory;

  private static GraphDataset createGraph(
      long seed, GraphSpec.Topology topology, GraphSpec.Ids ids, double hubFraction) {
    return new GraphDataset(
        new GraphSpec(seed, 50_000, 2_000, topology, GraphSpec.Weights.LATENCY, ids, hubFraction));
  }

  static Stream<Dataset> createDatasets() {
    return Stream.of(
            Stream.of(GraphSpec.Topology.values())
                .map(topology -> createGraph(1, topology, GraphSpec.Ids.DENSE, 0)),
            Stream.of(GraphSpec.Ids.values())
                .map(ids -> createGraph(2, GraphSpec.Topology.CITIES, ids, 0.1)),
            Stream.of(PointSpec.Distribution.values())
                .flatMap(
                    distribution ->
                        Stream.of(
                            new PointDataset(
                                new PointSpec(3, 20_000, 2, true, distribution, 50, 0.1, 10)),
                            new PointDataset(
                                new PointSpec(4, 20_000, 5, false, distribution, 50, 0, 1)))))
        .flatMap(datasets -> datasets);
  }

  private List<String> writeRows(Dataset dataset) throws IOException {
    Path file = directory.resolve("data.csv");
    new DatasetWriter(PartSelection.ALL).writeDataset(dataset, file, 0);
    return readRows(file);
  }

  private static List<String> readRows(Path file) throws IOException {
    return Files.readAllLines(file).stream().skip(1).toList();
  }

  @ParameterizedTest
  @MethodSource("createDatasets")
  void parsedTextEqualsStreamedBatches(Dataset dataset) throws IOException {
    List<String> rows = writeRows(dataset);
    assertEquals(dataset.getRecordCount(), rows.size());
    RecordBatch batch = new RecordBatch(Column.getTypes(dataset.getColumns()), rows.size());
    dataset.fillBatch(0, rows.size(), batch);
    for (int row = 0; row < rows.size(); row++) {
      String[] fields = rows.get(row).split(",");
      for (int column = 0; column < batch.getTypes().size(); column++) {
        switch (batch.getTypes().get(column)) {
          case INT64 ->
              assertEquals(batch.getLongs(column)[row], Long.parseUnsignedLong(fields[column]));
          case FLOAT64 ->
              assertEquals(batch.getDoubles(column)[row], Double.parseDouble(fields[column]));
          case STRING -> {
            StringColumn names = batch.getStrings(column);
            assertEquals(
                new String(names.getBytes(), names.getOffset(row), names.getLength(row), UTF_8),
                fields[column]);
          }
        }
      }
    }
  }

  @Test
  void machinesWriteEachPartTwiceAndPartsConcatenateToTheFile() throws IOException {
    Dataset dataset = createGraph(1, GraphSpec.Topology.CITIES, GraphSpec.Ids.SPARSE, 0);
    Map<Path, List<List<String>>> copiesByName = new TreeMap<>();
    for (int machine = 0; machine < 5; machine++) {
      Path output = directory.resolve("machine" + machine);
      new DatasetWriter(PartSelection.ALL).writeDataset(dataset, output, 20);
      new DatasetWriter(new PartSelection(machine, 5, 2)).writeDataset(dataset, output, 13);
      try (Stream<Path> files = Files.list(output)) {
        for (Path file : files.toList()) {
          copiesByName
              .computeIfAbsent(file.getFileName(), _ -> new ArrayList<>())
              .add(readRows(file));
        }
      }
    }
    assertEquals(13, copiesByName.size());
    copiesByName
        .values()
        .forEach(copies -> assertEquals(Collections.nCopies(2, copies.getFirst()), copies));
    assertEquals(
        writeRows(dataset),
        copiesByName.values().stream().flatMap(copies -> copies.getFirst().stream()).toList());
  }

  @Test
  void seedSelectsTheRecords() throws IOException {
    List<String> rows =
        writeRows(createGraph(1, GraphSpec.Topology.CITIES, GraphSpec.Ids.DENSE, 0));
    assertEquals(
        rows, writeRows(createGraph(1, GraphSpec.Topology.CITIES, GraphSpec.Ids.DENSE, 0)));
    assertNotEquals(
        rows, writeRows(createGraph(2, GraphSpec.Topology.CITIES, GraphSpec.Ids.DENSE, 0)));
  }

  @ParameterizedTest
  @EnumSource
  void idsAreDistinctAndNotNegative(GraphSpec.Ids ids) {
    GraphDataset graph = createGraph(7, GraphSpec.Topology.PATH, ids, 0);
    assertEquals(
        2_000,
        LongStream.range(0, 2_000).map(graph::getId).filter(id -> id >= 0).distinct().count());
  }

  @Test
  void probeLogRepeatsPairsGroupsSourcesAndHasInvalidWeights() throws IOException {
    List<String[]> rows =
        writeRows(
                new GraphDataset(
                    new GraphSpec(
                        1,
                        30_000,
                        500,
                        GraphSpec.Topology.CITIES,
                        GraphSpec.Weights.INTEGER,
                        GraphSpec.Ids.HOSTS,
                        0,
                        new GraphSpec.ProbeLog(3, true, 0.1))))
            .stream()
            .map(row -> row.split(",", -1))
            .toList();
    int sourceGroupCount = 1;
    for (int row = 1; row < rows.size(); row++) {
      assertEquals(28, rows.get(row)[1].length());
      assertEquals(rows.get(row - row % 3)[1], rows.get(row)[1]);
      sourceGroupCount += rows.get(row)[0].equals(rows.get(row - 1)[0]) ? 0 : 1;
    }
    assertEquals(500, sourceGroupCount);
    assertEquals(
        27_000, (double) rows.stream().filter(row -> row[2].matches("[0-9]+")).count(), 200);
    assertEquals(
        Set.of("", "NaN", "timeout"),
        rows.stream()
            .map(row -> row[2])
            .filter(text -> !text.matches("[0-9]+"))
            .collect(Collectors.toSet()));
  }

  @Test
  void hubHasItsFractionOfEdges() throws IOException {
    List<String> rows =
        writeRows(createGraph(1, GraphSpec.Topology.CITIES, GraphSpec.Ids.DENSE, 0.3));
    assertEquals(15_000, (double) rows.stream().filter(row -> row.contains(",0,")).count(), 500);
  }

  @Test
  void largestUnevenCityHasTheShareOfItsExponent() {
    PointDataset points =
        new PointDataset(
            new PointSpec(1, 20_000, 2, false, PointSpec.Distribution.UNEVEN_CITIES, 4, 0, 1));
    long[] reference = new long[2];
    long[] values = new long[2];
    int maxCount = 0;
    for (int referenceRow = 0; referenceRow < 20; referenceRow++) {
      points.generateRecord(referenceRow, reference);
      int nearCount = 0;
      for (int row = 0; row < 20_000; row++) {
        points.generateRecord(row, values);
        // A city is at most 140 units wide, and values have 3 decimals.
        nearCount +=
            Math.hypot(values[0] - reference[0], values[1] - reference[1]) < 200_000 ? 1 : 0;
      }
      maxCount = Math.max(maxCount, nearCount);
    }
    assertEquals(
        1 / (1 + Math.pow(2, -1.5) + Math.pow(3, -1.5) + 0.125), maxCount / 20_000.0, 0.02);
  }

  @Test
  void repeatedPointCountLimitsDistinctPoints() throws IOException {
    PointSpec spec = new PointSpec(1, 5_000, 3, false, PointSpec.Distribution.CITIES, 10, 1, 7);
    assertEquals(7, Set.copyOf(writeRows(new PointDataset(spec))).size());
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-9, 1e-4, 0.1, 1, 300})
  void nightHasFortyValidJobs(double scale) {
    List<NightJob> jobs =
        new NightSpec(1, scale, NightSpec.Preset.FLEET, NightSpec.IdMix.MIXED).createJobs();
    assertEquals(40, jobs.stream().map(NightJob::name).distinct().count());
    for (NightJob job : jobs) {
      assertEquals(job.type().equals("kmeans"), job.centerCount() >= 2, job.name());
      assertTrue(job.centerCount() <= job.dataset().getRecordCount(), job.name());
    }
  }

  @Test
  void productionNightHasProductionSizes() {
    List<NightJob> jobs =
        new NightSpec(1, 1, NightSpec.Preset.PRODUCTION, NightSpec.IdMix.MIXED).createJobs();
    assertEquals(40, jobs.size());
    assertEquals(
        List.of(30_000_000_000L, 1_000_000_000L, 2_000_000_000L),
        jobs.stream().limit(3).map(job -> job.dataset().getRecordCount()).toList());
  }

  @Test
  void manifestNamesEveryInput() throws IOException {
    List<NightJob> jobs =
        new NightSpec(1, 1e-5, NightSpec.Preset.STANDARD, NightSpec.IdMix.DENSE).createJobs();
    String manifest =
        Files.readString(
            NightWriter.writeNight(
                jobs, directory, 0, PartSelection.ALL, FileFormat.CSV, (_, _) -> {}));
    for (NightJob job : jobs) {
      assertTrue(manifest.contains("\"input\": \"" + job.name() + ".csv\""), job.name());
      assertEquals(
          job.dataset().getRecordCount(), readRows(directory.resolve(job.name() + ".csv")).size());
    }
  }

  @Test
  void invalidParameterIsNamed() {
    WinnowException error = assertThrows(WinnowException.class, () -> new PartSelection(4, 4, 2));
    assertEquals("--machine-index is 4 but must be between 0 and 3", error.getMessage());
  }
}
