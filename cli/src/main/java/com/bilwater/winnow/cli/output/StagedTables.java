package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.io.DurableFiles;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** The tables of one result in hidden files, so that none is visible before all are complete. */
final class StagedTables implements Closeable {
  /** In the order of their download. */
  private final Map<Path, Path> stagedFilesByTarget = new LinkedHashMap<>();

  /** Downloads a table to a file beside {@code target}, and returns that file. */
  Path downloadTable(
      WinnowClient client, JobStatus job, String tableName, ResultFormat format, Path target)
      throws IOException, InterruptedException {
    Path file =
        target.resolveSibling(
            ".winnow-%x.%s"
                .formatted(
                    ThreadLocalRandom.current().nextLong(),
                    format == ResultFormat.PARQUET ? "tmp.parquet" : "tmp"));
    stagedFilesByTarget.put(target.toAbsolutePath(), file);
    file.toFile().deleteOnExit();
    client.stageTable(job, tableName, file);
    return file;
  }

  void renameTables() throws IOException {
    for (Map.Entry<Path, Path> entry : stagedFilesByTarget.entrySet()) {
      Files.move(entry.getValue(), entry.getKey(), StandardCopyOption.ATOMIC_MOVE);
    }
    for (Path target : stagedFilesByTarget.keySet()) {
      DurableFiles.syncPath(Objects.requireNonNull(target.getParent()));
    }
  }

  @Override
  public void close() throws IOException {
    for (Path file : stagedFilesByTarget.values()) {
      Files.deleteIfExists(file);
    }
  }
}
