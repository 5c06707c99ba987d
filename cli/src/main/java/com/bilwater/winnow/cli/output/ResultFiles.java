package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.cli.options.Algorithms;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.client.download.AtomicFile;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.AlgorithmRegistry;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps a job's tables to files: the primary table to NAME.csv, any other to NAME.TABLE.csv. */
public final class ResultFiles {
  private static final AlgorithmRegistry ALGORITHMS = Algorithms.createRegistry();

  private ResultFiles() {}

  public static Path getTableFile(Path primaryFile, String tableName) {
    return Path.of(ResultTable.formatLocation(primaryFile.toString(), tableName));
  }

  /**
   * Returns the tables that {@code job} writes. A job with an invalid flag is refused, and writes
   * none.
   */
  static List<String> listTableNames(JobSpec job) {
    try {
      return prependPrimaryName(ALGORITHMS.getAlgorithm(job.type()).listExtraTables(job)).toList();
    } catch (WinnowException _) {
      return List.of(ResultTable.PRIMARY_NAME);
    }
  }

  private static Stream<String> prependPrimaryName(List<String> extraTableNames) {
    return Stream.concat(Stream.of(ResultTable.PRIMARY_NAME), extraTableNames.stream());
  }

  /** Returns the location of each table that a job of {@code type} can have, the primary first. */
  static List<String> listLocations(String type, String primaryLocation) {
    return formatLocations(
        new AlgorithmRegistry(List.of(ALGORITHMS.getAlgorithm(type))), primaryLocation);
  }

  static List<String> listLocationsOfAllTypes(String primaryLocation) {
    return formatLocations(ALGORITHMS, primaryLocation);
  }

  private static List<String> formatLocations(
      AlgorithmRegistry algorithms, String primaryLocation) {
    return prependPrimaryName(algorithms.listExtraTableNames())
        .map(tableName -> ResultTable.formatLocation(primaryLocation, tableName))
        .toList();
  }

  static List<Path> listFiles(String type, Path primaryFile) {
    return listLocations(type, primaryFile.toString()).stream().map(Path::of).toList();
  }

  /** Throws if two of {@code jobs} would write one file or object, or one would write an input. */
  static void requireSeparateLocations(
      List<JobSpec> jobs, JobInputs inputs, Function<JobSpec, String> primaryLocator) {
    Set<String> locations = new HashSet<>();
    for (JobSpec job : jobs) {
      for (String location : listLocations(job.type(), primaryLocator.apply(job))) {
        if (!locations.add(location)) {
          throw new UsageException(
              "Two jobs would write " + location + "; rename job '" + job.name() + "'");
        }
      }
      inputs.requireSeparateOutput(job, primaryLocator.apply(job));
    }
  }

  /**
   * Downloads every table of a job, and then replaces the earlier result at {@code primaryFile}.
   * The files that exist at any time are those of one job. No file of {@code inputs} is moved.
   */
  public static void downloadTables(
      WinnowClient client, JobStatus job, Path primaryFile, JobInputs inputs)
      throws IOException, InterruptedException {
    ResultFormat format = ResultFormat.fromLocation(primaryFile.toString());
    JobStatus.Result result = Objects.requireNonNull(job.result());
    List<Path> targets = new ArrayList<>();
    try (StagedTables tables = new StagedTables()) {
      for (JobStatus.Table table : result.tables().reversed()) {
        targets.addFirst(AtomicFile.resolveTarget(getTableFile(primaryFile, table.name())));
        tables.downloadTable(client, job, table.name(), format, targets.getFirst());
      }
      try (OutputLock _ = OutputLock.lockRenames(getDirectory(primaryFile))) {
        // The target of a symbolic link has other files beside it.
        List<Path> obsoleteFiles = new ArrayList<>();
        for (Path file : List.of(primaryFile, targets.getFirst())) {
          obsoleteFiles.addAll(inputs.excludeInputs(listObsoleteFiles(job.type(), file, targets)));
        }
        for (JobStatus.Table table : result.tables()) {
          Path file = getTableFile(primaryFile, table.name());
          saveManifest(file, table.digest());
          saveManifest(AtomicFile.resolveTarget(file), table.digest());
        }
        for (Path file : obsoleteFiles) {
          if (!targets.contains(file.toAbsolutePath())) {
            saveManifest(file, null);
          }
          new PreviousDirectory(getDirectory(file)).saveFiles(List.of(file));
        }
        replaceFiles(targets.size() == 1 ? List.of() : inputs.excludeInputs(targets), tables);
      }
    }
  }

  private static Path getDirectory(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().getParent());
  }

  /** Moves a batch's manifest that lists {@code file} with another digest; null is a removal. */
  private static void saveManifest(Path file, @Nullable String digest) throws IOException {
    Path manifestFile = file.resolveSibling(OutputManifest.FILE_NAME);
    OutputManifest manifest = OutputManifest.readManifest(manifestFile);
    String listedDigest = manifest.getDigestsByFile().get(String.valueOf(file.getFileName()));
    if (listedDigest != null && !listedDigest.equals(digest)) {
      new WrittenFiles(getDirectory(file)).loadFiles(manifest);
      new PreviousDirectory(getDirectory(file)).saveFiles(List.of(manifestFile));
    }
  }

  private static List<Path> listObsoleteFiles(String type, Path primaryFile, List<Path> targets)
      throws IOException {
    if (Files.notExists(primaryFile)) {
      // Without a primary table, a file with the name of an extra table is no earlier result.
      return listFiles(type, primaryFile);
    }
    List<Path> files = new ArrayList<>();
    for (String location : listLocationsOfAllTypes(primaryFile.toString())) {
      Path file = Path.of(location);
      if (Files.isRegularFile(file) && !targets.contains(file.toRealPath())) {
        files.add(file);
      }
    }
    return files;
  }

  /** Keeps {@code earlierFiles} in {@code _previous} until all of {@code tables} are renamed. */
  private static void replaceFiles(List<Path> earlierFiles, StagedTables tables)
      throws IOException {
    Map<Path, PreviousDirectory> directoriesByFile = new LinkedHashMap<>();
    for (Path file : earlierFiles) {
      if (Files.exists(file)) {
        PreviousDirectory previous = new PreviousDirectory(getDirectory(file));
        previous.saveFiles(List.of(file));
        directoriesByFile.put(file, previous);
      }
    }
    tables.renameTables();
    for (Map.Entry<Path, PreviousDirectory> entry : directoriesByFile.entrySet()) {
      Files.delete(entry.getValue().getSavedFile(entry.getKey()));
      entry.getValue().deleteEmptyDirectories();
    }
  }
}
