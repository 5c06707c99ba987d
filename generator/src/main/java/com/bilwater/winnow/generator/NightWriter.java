package com.bilwater.winnow.generator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Writes the inputs of a night and its manifest. */
public final class NightWriter {
  public static final String MANIFEST_NAME = "night.json";

  private static final int MIN_PART_ROW_COUNT = 20_000;

  private NightWriter() {}

  /**
   * Writes {@code jobs} to {@code outputDirectory} and returns the manifest, which is written last.
   *
   * @param maxPartCount 0 for one file per job; otherwise a job is a directory of at most this many
   *     parts, and of fewer if a part would have under 20,000 rows
   * @param listener receives each finished job and the bytes written for it
   */
  public static Path writeNight(
      List<NightJob> jobs,
      Path outputDirectory,
      int maxPartCount,
      PartSelection selection,
      FileFormat format,
      ObjLongConsumer<NightJob> listener)
      throws IOException {
    Path manifest = Files.createDirectories(outputDirectory).resolve(MANIFEST_NAME);
    Files.deleteIfExists(manifest);
    DatasetWriter writer = new DatasetWriter(selection, format);
    List<String> entries = new ArrayList<>();
    for (NightJob job : jobs) {
      String input = job.name() + (maxPartCount == 0 ? format.getExtension() : "");
      int partCount =
          (int)
              Math.min(
                  maxPartCount, Math.max(1, job.dataset().getRecordCount() / MIN_PART_ROW_COUNT));
      listener.accept(
          job, writer.writeDataset(job.dataset(), outputDirectory.resolve(input), partCount));
      String options = job.centerCount() == 0 ? "" : ", \"k\": " + job.centerCount();
      if (selection.machineCount() > 1) {
        String path = outputDirectory.resolve(input).toAbsolutePath().normalize().toString();
        input = "worker://" + path.replace("\\", "\\\\").replace("\"", "\\\"");
        options +=
            ", \"worker_parts\": \"copies\", \"min_records\": " + job.dataset().getRecordCount();
      }
      entries.add(
          "  {\"name\": \"%s\", \"type\": \"%s\", \"input\": \"%s\", \"seed\": %s%s}"
              .formatted(job.name(), job.type(), input, job.seed(), options));
    }
    return Files.writeString(manifest, "{\"jobs\": [\n" + String.join(",\n", entries) + "\n]}\n");
  }
}
