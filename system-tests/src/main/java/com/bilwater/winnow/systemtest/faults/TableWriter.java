package com.bilwater.winnow.systemtest.faults;

import com.bilwater.winnow.generator.Dataset;
import com.bilwater.winnow.generator.DatasetWriter;
import com.bilwater.winnow.generator.FileFormat;
import com.bilwater.winnow.generator.PartSelection;
import com.google.gson.Gson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes a graph as a Delta or Iceberg table that also has deleted and unselected files. */
final class TableWriter {
  /** The table formats. */
  enum Format {
    DELTA,
    ICEBERG
  }

  private static final int PART_COUNT = 5;
  private static final long EXCLUDED_WEIGHT = 1_000_000;
  private static final FileFormat PARQUET = new FileFormat(FileFormat.Codec.SNAPPY, 1 << 16);
  private static final String DELETED_FILE = "deleted.parquet";
  private static final String DELTA_SCHEMA =
      """
      {"type": "struct", "fields": [{"name": "source", "type": "long"},
        {"name": "target", "type": "long"}, {"name": "weight", "type": "double"}]}
      """;
  private static final String ICEBERG_METADATA =
      """
      {"format-version": 1, "location": "file:///warehouse/probes", "current-snapshot-id": 2,
       "schema": {"type": "struct", "fields": [{"id": 1, "name": "source", "type": "long"},
         {"id": 2, "name": "target", "type": "long"}, {"id": 3, "name": "weight", "type": "double"}]},
       "snapshots": [{"snapshot-id": 2, "manifests": ["file:///warehouse/probes/metadata/m0.avro"]}]}
      """;
  private static final String MANIFEST_SCHEMA =
      """
      {"type": "record", "name": "manifest_entry", "fields": [{"name": "status", "type": "int"},
        {"name": "data_file", "type": {"type": "record", "name": "r2", "fields": [
          {"name": "file_path", "type": "string"}, {"name": "file_format", "type": "string"},
          {"name": "file_size_in_bytes", "type": "long"}]}}]}
      """;

  private final Path root;

  TableWriter(Path root) {
    this.root = root;
  }

  /**
   * Returns the conditions that select exactly {@code rows}. The first {@code decoyRows} are in a
   * deleted file, and with weights that fail the conditions in a current one.
   */
  List<String> writeTable(Format format, Dataset rows, Dataset decoyRows) throws IOException {
    DatasetWriter writer = new DatasetWriter(PartSelection.ALL, PARQUET);
    writer.writeDataset(rows, root, PART_COUNT);
    writer.writeDataset(new DecoyRows(decoyRows, 0), root.resolve(DELETED_FILE), 0);
    writer.writeDataset(new DecoyRows(decoyRows, EXCLUDED_WEIGHT), root.resolve("slow.parquet"), 0);
    Map<String, Long> sizesByName = new TreeMap<>();
    try (Stream<Path> files = Files.list(root)) {
      for (Path file : files.toList()) {
        sizesByName.put(root.relativize(file).toString(), Files.size(file));
      }
    }
    switch (format) {
      case DELTA -> writeDeltaLog(sizesByName);
      case ICEBERG -> writeIcebergMetadata(sizesByName);
    }
    return List.of("weight < " + EXCLUDED_WEIGHT);
  }

  private record DecoyRows(Dataset rows, long addedWeight) implements Dataset {
    @Override
    public long getRecordCount() {
      return rows.getRecordCount() / PART_COUNT;
    }

    @Override
    public List<Dataset.Field> getFields() {
      return rows.getFields();
    }

    @Override
    public void generateRecord(long row, long[] values) {
      rows.generateRecord(row, values);
      values[2] += addedWeight * Math.powExact(10L, getFields().get(2).decimalCount());
    }
  }

  private void writeDeltaLog(Map<String, Long> sizesByName) throws IOException {
    List<Map<String, ?>> actions = new ArrayList<>();
    actions.add(Map.of("protocol", Map.of("minReaderVersion", 1, "minWriterVersion", 2)));
    actions.add(
        Map.of(
            "metaData",
            Map.of(
                "format", Map.of("provider", "parquet"),
                "schemaString", DELTA_SCHEMA,
                "partitionColumns", List.of())));
    sizesByName.forEach(
        (name, size) -> actions.add(Map.of("add", Map.of("path", name, "size", size))));
    writeDeltaCommit(0, actions);
    writeDeltaCommit(1, List.of(Map.of("remove", Map.of("path", DELETED_FILE))));
  }

  private void writeDeltaCommit(int version, List<Map<String, ?>> actions) throws IOException {
    Path log = Files.createDirectories(root.resolve("_delta_log"));
    Files.write(
        log.resolve("%020d.json".formatted(version)),
        actions.stream().map(new Gson()::toJson).toList());
  }

  private void writeIcebergMetadata(Map<String, Long> sizesByName) throws IOException {
    ByteArrayOutputStream entries = new ByteArrayOutputStream();
    sizesByName.forEach(
        (name, size) -> {
          writeAvroLong(entries, name.equals(DELETED_FILE) ? 2 : 0);
          writeAvroString(entries, "file:///warehouse/probes/" + name);
          writeAvroString(entries, "PARQUET");
          writeAvroLong(entries, size);
        });
    byte[] syncMarker = new byte[16];
    ByteArrayOutputStream manifest = new ByteArrayOutputStream();
    manifest.writeBytes(new byte[] {'O', 'b', 'j', 1});
    writeAvroLong(manifest, 1);
    writeAvroString(manifest, "avro.schema");
    writeAvroString(manifest, MANIFEST_SCHEMA);
    writeAvroLong(manifest, 0);
    manifest.writeBytes(syncMarker);
    writeAvroLong(manifest, sizesByName.size());
    writeAvroLong(manifest, entries.size());
    entries.writeTo(manifest);
    manifest.writeBytes(syncMarker);
    Path metadata = Files.createDirectories(root.resolve("metadata"));
    Files.write(metadata.resolve("m0.avro"), manifest.toByteArray());
    Files.writeString(metadata.resolve("v2.metadata.json"), ICEBERG_METADATA);
  }

  private static void writeAvroString(ByteArrayOutputStream output, String asciiText) {
    writeAvroLong(output, asciiText.length());
    output.writeBytes(asciiText.getBytes(StandardCharsets.US_ASCII));
  }

  /** Writes the non-negative {@code value} as a zigzag varint. */
  private static void writeAvroLong(ByteArrayOutputStream output, long value) {
    long bits = value << 1;
    for (; bits >= 0x80; bits >>>= 7) {
      output.write((int) (bits & 0x7f) | 0x80);
    }
    output.write((int) bits);
  }
}
