package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.Algorithms;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.LocalInputFiles;
import com.bilwater.winnow.core.round.Parameter;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps a job's tables to files: the primary table to NAME.csv, any other to NAME.TABLE.csv. */
final class ResultFiles {
  private ResultFiles() {}

  static Path getTableFile(Path primaryFile, String tableName) {
    return Path.of(ResultTable.formatLocation(primaryFile.toString(), tableName));
  }

  /**
   * Returns the location of each table that a job of this type can have, now or in an earlier run.
   */
  static List<String> listLocations(JobSpec job, String primaryLocation) {
    return Stream.concat(
            Stream.of(ResultTable.PRIMARY_NAME),
            Algorithms.createRegistry().getAlgorithm(job.type()).getParameters().stream()
                .map(Parameter::tableName)
                .filter(Objects::nonNull))
        .map(tableName -> ResultTable.formatLocation(primaryLocation, tableName))
        .toList();
  }

  /** Throws if two of {@code jobs} would write one file or object. */
  static void requireDistinctLocations(
      List<JobSpec> jobs, Function<JobSpec, String> primaryLocator) {
    Set<String> locations = new HashSet<>();
    for (JobSpec job : jobs) {
      for (String location : listLocations(job, primaryLocator.apply(job))) {
        if (!locations.add(location)) {
          throw new UsageException(
              "Two jobs would write " + location + "; rename job '" + job.name() + "'");
        }
      }
    }
  }

  /** Downloads every table of a succeeded job; the primary file appears last. */
  static void downloadTables(WinnowClient client, JobStatus job, Path primaryFile)
      throws IOException, InterruptedException {
    for (JobStatus.Table table : Objects.requireNonNull(job.result()).tables().reversed()) {
      client.downloadTable(job, table.name(), getTableFile(primaryFile, table.name()));
    }
  }

  /** Returns the real paths of the local files that {@code location} selects. */
  static Set<Path> listRealPaths(@Nullable String location) throws IOException {
    if (location == null || location.contains("://")) {
      return Set.of();
    }
    try {
      Set<Path> paths = new HashSet<>();
      for (InputFile file : LocalInputFiles.listFiles(location)) {
        paths.add(Path.of(file.location()).toRealPath());
      }
      return Set.copyOf(paths);
    } catch (WinnowException notVisibleLocally) {
      return Set.of();
    }
  }

  /** Throws if writing one of {@code outputFiles} would destroy an input file of {@code jobs}. */
  static void requireSeparateFromInput(List<JobSpec> jobs, List<Path> outputFiles)
      throws IOException {
    Set<Path> existingFiles = new HashSet<>();
    for (Path file : outputFiles) {
      if (Files.exists(file)) {
        existingFiles.add(file.toRealPath());
      }
    }
    if (existingFiles.isEmpty()) {
      return;
    }
    for (JobSpec job : jobs) {
      for (Path file : listRealPaths(job.input())) {
        if (existingFiles.contains(file)) {
          throw new UsageException(
              "Output file %s is an input of job '%s'; choose another --output"
                  .formatted(file, job.name()));
        }
      }
    }
  }
}
