package com.bilwater.winnow.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.ApiJson;
import com.bilwater.winnow.protocol.api.InputReport;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The content of {@code _MANIFEST.json}, which a batch writes beside its results. */
public record OutputManifest(
    int version, String requestId, @Nullable String runId, List<Entry> jobs) {
  public static final String FILE_NAME = "_MANIFEST.json";
  static final OutputManifest EMPTY = new OutputManifest(1, "", null, List.of());

  /**
   * One job. Releases before 3.0.0 wrote no {@code tables}, and before 5.0.0 no snapshots.
   *
   * @param replacedDigests by job id, the digests of the results that this job's result replaced
   */
  public record Entry(
      @Nullable String id,
      String name,
      String type,
      String state,
      @Nullable Reason reason,
      @Nullable String file,
      @Nullable String digest,
      @Nullable List<Table> tables,
      @Nullable String snapshotId,
      @Nullable Map<String, String> sideSnapshotIds,
      @Nullable Map<String, String> replacedDigests) {
    public Entry {
      Objects.requireNonNull(name);
      Objects.requireNonNull(type);
    }

    /**
     * Returns whether this entry replaced {@code job} with other tables. The digest distinguishes
     * that job from another cluster's with the same id.
     */
    public boolean hasReplacedResult(JobStatus job) {
      JobStatus.Result result = job.result();
      return replacedDigests != null
          && result != null
          && result.digest().equals(replacedDigests.get(job.id()))
          && !listTables().stream()
              .map(Table::digest)
              .toList()
              .equals(result.tables().stream().map(JobStatus.Table::digest).toList());
    }

    /** For an entry without {@code tables}, returns each table that the job may have had. */
    public List<Table> listTables() {
      if (tables != null || file == null) {
        return Objects.requireNonNullElse(tables, List.of());
      }
      return ResultFiles.listLocations(type, file).stream()
          .map(
              location ->
                  new Table(location, location.equals(file) ? digest : null, null, null, null))
          .toList();
    }
  }

  /**
   * A file or object.
   *
   * @param fileVersion identifies a file that the client wrote
   * @param immutableFile the object of an extra table that only one export writes
   * @param segmentByteCounts present if the digest combines those of segments
   */
  public record Table(
      String file,
      @Nullable String digest,
      @Nullable String fileVersion,
      @Nullable String immutableFile,
      @Nullable List<Long> segmentByteCounts) {
    public Table {
      Objects.requireNonNull(file);
    }
  }

  public OutputManifest {
    jobs = List.copyOf(jobs);
  }

  /** Omits the extra tables of an entry without {@code tables}. */
  Map<String, String> getDigestsByFile() {
    Map<String, String> digestsByFile = new HashMap<>();
    for (Entry job : jobs) {
      for (Table table : job.listTables()) {
        if (table.digest() != null) {
          digestsByFile.put(table.file(), table.digest());
        }
      }
    }
    return digestsByFile;
  }

  boolean hasAllResults() {
    return !jobs.isEmpty() && jobs.stream().allMatch(job -> job.file() != null);
  }

  /**
   * Returns whether this manifest stays if an overlapping batch ends with {@code verified}, whose
   * results were compared with the objects after this manifest was read.
   */
  boolean supersedesManifest(OutputManifest verified) {
    Map<String, String> digests = getDigestsByFile();
    Map<String, String> verifiedDigests = verified.getDigestsByFile();
    for (Map.Entry<String, String> table : verifiedDigests.entrySet()) {
      if (!digests.getOrDefault(table.getKey(), table.getValue()).equals(table.getValue())) {
        return false;
      }
    }
    boolean hasFurtherTable = !verifiedDigests.keySet().containsAll(digests.keySet());
    return verified.hasAllResults()
        ? hasFurtherTable && digests.keySet().containsAll(verifiedDigests.keySet())
        : hasFurtherTable || hasAllResults();
  }

  public static OutputManifest readManifest(Path file) throws IOException {
    return Files.isRegularFile(file)
        ? parseManifest(new String(Files.readAllBytes(file), UTF_8))
        : EMPTY;
  }

  /** Returns {@link #EMPTY} for a text that no batch wrote. */
  static OutputManifest parseManifest(String text) {
    try {
      return Objects.requireNonNull(ApiJson.GSON.fromJson(text, OutputManifest.class));
    } catch (RuntimeException _) {
      // Gson wraps the failure of a constructor in a plain RuntimeException.
      return EMPTY;
    }
  }

  /**
   * Returns the text of a manifest.
   *
   * @param fileNamer names the primary table of each succeeded job
   * @param versionsByFile the versions of the files that the client has written
   */
  static String formatManifest(
      String requestId,
      @Nullable String runId,
      List<JobOutcome> outcomes,
      Function<JobSpec, String> fileNamer,
      Map<String, String> versionsByFile,
      BiFunction<JobSpec, JobStatus.Table, Optional<String>> immutableFileFinder) {
    List<Entry> entries = new ArrayList<>();
    for (JobOutcome outcome : outcomes) {
      JobSpec job = outcome.spec();
      JobStatus status = outcome.status();
      JobStatus.Result result = outcome.findDeliveredResult();
      List<Table> tables = new ArrayList<>();
      if (result != null) {
        for (JobStatus.Table table : result.tables()) {
          String file = ResultTable.formatLocation(fileNamer.apply(job), table.name());
          tables.add(
              new Table(
                  file,
                  table.digest(),
                  versionsByFile.get(file),
                  immutableFileFinder.apply(job, table).orElse(null),
                  table.segmentByteCounts().isEmpty() ? null : table.segmentByteCounts()));
        }
      }
      InputReport input = status == null ? null : status.input();
      entries.add(
          new Entry(
              status == null ? outcome.retainedJobId() : status.id(),
              job.name(),
              job.type(),
              outcome.getState(),
              outcome.getReason(),
              result == null ? null : fileNamer.apply(job),
              result == null ? null : result.digest(),
              tables,
              input == null ? null : input.snapshotId(),
              input == null ? null : input.sideSnapshotIds(),
              result == null || status == null ? null : getReplacedDigests(status)));
    }
    return OutputOptions.formatJson(new OutputManifest(1, requestId, runId, entries)) + "\n";
  }

  private static @Nullable Map<String, String> getReplacedDigests(JobStatus status) {
    Map<String, String> digestsByJobId = new TreeMap<>();
    for (JobStatus.EarlierResult earlier : status.earlierResults()) {
      digestsByJobId.put(earlier.jobId(), earlier.table().digest());
    }
    return digestsByJobId.isEmpty() ? null : digestsByJobId;
  }
}
