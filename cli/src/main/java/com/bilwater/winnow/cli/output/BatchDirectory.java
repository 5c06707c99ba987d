package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.client.download.AtomicFile;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.result.TableDigestSink;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The output directory of a batch: a file per table, and {@code _MANIFEST.json} once it has ended.
 * A batch overwrites no file. It deletes one only if a batch wrote it and its job has a new result.
 */
public final class BatchDirectory implements BatchOutput {
  private final Path path;
  private final Path manifestFile;
  private final ResultFormat format;
  private final List<JobSpec> jobs;
  private final JobInputs inputs;
  private final PreviousDirectory previous;
  private final WrittenFiles writtenFiles;
  private final Map<String, String> versionsByFile = new ConcurrentHashMap<>();
  private final Map<String, List<OutputManifest.Table>> tablesByJobName = new HashMap<>();

  private final Map<String, String> earlierJobIdsByName = new HashMap<>();

  /** The files that this batch has moved to {@code _previous}, the primary table first. */
  private final Map<String, List<Path>> savedFilesByJobName = new ConcurrentHashMap<>();

  /** The jobs whose initial centers may be links to their earlier files, and those files. */
  private final Map<String, List<Path>> possibleCentersByJobName = new ConcurrentHashMap<>();

  private @Nullable OutputLock lock;

  /** Whether an input that cannot be listed may link to an earlier result. */
  private volatile boolean linksUnknown;

  /** Throws if two jobs would write one file, or if a job would replace an input. */
  public BatchDirectory(
      Path path,
      ResultFormat format,
      List<JobSpec> jobs,
      Function<String, InputMatcher> matcherFactory) {
    this.path = path;
    this.format = format;
    this.jobs = jobs;
    manifestFile = path.resolve(OutputManifest.FILE_NAME);
    inputs = new JobInputs(jobs, matcherFactory);
    previous = new PreviousDirectory(path);
    writtenFiles = new WrittenFiles(path);
    requireSeparateOutputs(inputs);
  }

  @Override
  public boolean hasCheckedInputs(JobSpec job) {
    return inputs.isResolved(job);
  }

  /** Waits for an input that did not respond at the start, and then follows its links. */
  @Override
  public void checkInputs(JobSpec job) throws IOException {
    if (!inputs.isResolved(job)) {
      JobInputs resolvedInputs = new JobInputs(List.of(job), InputMatcher::new);
      inputs.addInputs(resolvedInputs);
      if (!resolvedInputs.isResolved(job)) {
        linksUnknown = true;
      }
      if (possibleCentersByJobName.containsKey(job.name())) {
        for (Path file : possibleCentersByJobName.getOrDefault(job.name(), List.of())) {
          restoreFile(file);
        }
        if (!resolvedInputs.hasUnresolvedResultInput(job)) {
          possibleCentersByJobName.remove(job.name());
          saveEarlierFiles(job);
        }
      }
      requireSeparateOutputs(resolvedInputs);
    }
  }

  private void requireSeparateOutputs(JobInputs checkedInputs) {
    ResultFiles.requireSeparateLocations(
        jobs,
        checkedInputs,
        job -> Objects.requireNonNullElse(job.output(), getResultFile(job).toString()));
    for (JobSpec job : jobs) {
      for (Path file : listFiles(job)) {
        checkedInputs.requireUnread(previous.getSavedFile(file).toString(), job);
      }
      if (startsFromOwnResult(job) && isRenamedFileAnInput(getResultFile(job))) {
        inputs.requireUnread(getRenamedFile(getResultFile(job)).toString(), null);
      }
    }
  }

  @Override
  public List<JobSpec> getJobs() {
    return jobs;
  }

  private Path getResultFile(JobSpec job) {
    return path.resolve(BatchOutput.formatFileName(job, format));
  }

  /**
   * Returns {@code NAME.csv.previous}, the name of an earlier result that may be initial centers.
   */
  static Path getRenamedFile(Path file) {
    return Path.of(file + ".previous");
  }

  private List<Path> listFiles(JobSpec job) {
    return ResultFiles.listFiles(job.type(), getResultFile(job));
  }

  private boolean startsFromOwnResult(JobSpec job) {
    return job.output() == null && inputs.containsLocation(getResultFile(job).toString());
  }

  /**
   * Moves an earlier run's manifest and results to {@code _previous}, so that even after a killed
   * batch none is lost or passes for a new one. A file that a job reads stays, and one that
   * unresponsive initial centers may link to is only renamed until they respond.
   */
  @Override
  public void startBatch(ManifestCheck check) throws IOException, InterruptedException {
    lock = OutputLock.lockDirectory(Files.createDirectories(path));
    OutputManifest manifest = OutputManifest.readManifest(manifestFile);
    check.checkManifest(manifest);
    writtenFiles.loadFiles(manifest);
    for (OutputManifest.Entry entry : manifest.jobs()) {
      tablesByJobName.put(entry.name(), entry.listTables());
      if (entry.id() != null) {
        earlierJobIdsByName.put(entry.name(), entry.id());
      }
    }
    previous.saveFiles(List.of(manifestFile));
    for (JobSpec job : jobs) {
      restoreRenamedFiles(job);
      if (inputs.hasUnresolvedResultInput(job)) {
        recordResultVersion(job);
        List<Path> files = listEarlierFiles(job).stream().filter(Files::isRegularFile).toList();
        possibleCentersByJobName.put(job.name(), files);
        renameFiles(files);
      } else {
        saveEarlierFiles(job);
      }
    }
  }

  /** Takes back the files that an earlier batch has renamed, unless the job has succeeded since. */
  private void restoreRenamedFiles(JobSpec job) throws IOException {
    if (!listEarlierTables(job).isEmpty()) {
      return;
    }
    for (String name : BatchOutput.listPossibleFileNames(job)) {
      Path file = path.resolve(name);
      if (Files.exists(getRenamedFile(file))
          && !isRenamedFileAnInput(file)
          && (job.name().equals(writtenFiles.findJobName(getRenamedFile(file)))
              || inputs.hasUnresolvedResultInput(job)
              || inputs.containsLocation(file.toString()))) {
        restoreFile(file);
      }
    }
  }

  /** An input that selects both names reads whichever of them the batch has given the result. */
  private boolean isRenamedFileAnInput(Path file) {
    return inputs.hasExclusiveReader(getRenamedFile(file).toString(), file.toString());
  }

  private static void restoreFile(Path file) throws IOException {
    if (Files.exists(getRenamedFile(file)) && Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
      Files.move(getRenamedFile(file), file);
    }
  }

  private void renameFiles(List<Path> files) throws IOException {
    for (Path file : files) {
      if (Files.isRegularFile(file)) {
        previous.saveFiles(List.of(getRenamedFile(file)));
        Files.move(file, getRenamedFile(file));
      }
    }
  }

  private List<OutputManifest.Table> listEarlierTables(JobSpec job) {
    return tablesByJobName.getOrDefault(job.name(), List.of());
  }

  private void saveEarlierFiles(JobSpec job) throws IOException {
    List<Path> files = listEarlierFiles(job);
    savedFilesByJobName.put(job.name(), files.stream().filter(Files::isRegularFile).toList());
    previous.saveFiles(files);
    recordResultVersion(job);
  }

  private void recordResultVersion(JobSpec job) throws IOException {
    if (Files.exists(getResultFile(job))) {
      versionsByFile.put(
          BatchOutput.formatFileName(job, format), WrittenFiles.readVersion(getResultFile(job)));
    }
  }

  /** Returns the job's own file names, and its results of another type or format, except inputs. */
  private List<Path> listEarlierFiles(JobSpec job) throws IOException {
    Set<Path> files = new LinkedHashSet<>(listFiles(job));
    for (String name : BatchOutput.listPossibleFileNames(job)) {
      if (listEarlierTables(job).stream().anyMatch(table -> table.file().equals(name))
          || job.name().equals(writtenFiles.findJobName(path.resolve(name)))) {
        files.add(path.resolve(name));
      }
    }
    if (Files.exists(getResultFile(job))) {
      ResultFiles.listLocationsOfAllTypes(getResultFile(job).toString())
          .forEach(location -> files.add(Path.of(location)));
    }
    return inputs.excludeInputs(files);
  }

  @Override
  public void downloadResult(WinnowClient client, JobSpec job, JobStatus status)
      throws IOException, InterruptedException {
    if (job.output() != null) {
      return;
    }
    try (StagedTables tables = new StagedTables()) {
      for (JobStatus.Table table : Objects.requireNonNull(status.result()).tables().reversed()) {
        String name =
            ResultTable.formatLocation(BatchOutput.formatFileName(job, format), table.name());
        Path stagedFile =
            tables.downloadTable(client, status, table.name(), format, path.resolve(name));
        versionsByFile.put(name, writtenFiles.addFile(job.name(), name, stagedFile));
      }
      // Apart from the job's initial centers, these files have appeared since the start.
      List<Path> files = new ArrayList<>(inputs.excludeInputs(listFiles(job)));
      List<Path> centers =
          files.contains(getResultFile(job)) ? List.of() : List.of(getResultFile(job));
      files.addAll(0, centers);
      previous.saveFiles(files, centers);
      tables.renameTables();
    }
  }

  @Override
  public List<JobOutcome> finishBatch(String requestId, List<JobOutcome> jobOutcomes)
      throws IOException {
    try (OutputLock _ = OutputLock.lockRenames(path)) {
      List<JobOutcome> outcomes = new ArrayList<>();
      for (JobOutcome outcome : jobOutcomes) {
        outcomes.add(verifyFiles(outcome));
        restoreRetainedResult(outcome);
      }
      writeManifest(requestId, outcomes);
      return outcomes;
    }
  }

  /** Takes back the saved result of a job that still has its request id and its input. */
  private void restoreRetainedResult(JobOutcome outcome) throws IOException {
    String name = outcome.spec().name();
    String jobId = outcome.retainedJobId();
    if (jobId != null && jobId.equals(earlierJobIdsByName.get(name))) {
      for (Path file : savedFilesByJobName.getOrDefault(name, List.of()).reversed()) {
        if (name.equals(writtenFiles.findJobName(previous.getSavedFile(file)))
            && Files.notExists(file, LinkOption.NOFOLLOW_LINKS)) {
          Files.move(previous.getSavedFile(file), file);
        }
      }
    }
  }

  /** Adds an error if another program has replaced a table, or moved it to {@code _previous}. */
  private JobOutcome verifyFiles(JobOutcome outcome) throws IOException {
    JobStatus.Result result = outcome.findDeliveredResult();
    if (result == null || outcome.spec().output() != null) {
      return outcome;
    }
    for (JobStatus.Table table : result.tables()) {
      Path file = ResultFiles.getTableFile(getResultFile(outcome.spec()), table.name());
      Path savedFile = previous.getSavedFile(file);
      if (Files.exists(file)
          ? isReplaced(file) && !computeDigest(file, table).equals(table.digest())
          : Files.exists(savedFile) && !isReplaced(savedFile)) {
        return outcome.withError(
            new Reason(
                ErrorCode.OUTPUT_CHANGED,
                "%s was replaced after this batch wrote it; repeat the batch with its request id to download it again"
                    .formatted(file)));
      }
    }
    return outcome;
  }

  private boolean isReplaced(Path file) throws IOException {
    return !WrittenFiles.readVersion(file)
        .equals(versionsByFile.get(String.valueOf(file.getFileName())));
  }

  private static String computeDigest(Path file, JobStatus.Table table) throws IOException {
    TableDigestSink digest = new TableDigestSink(table.segmentByteCounts());
    Files.copy(file, digest);
    return digest.finishDigest();
  }

  private void writeManifest(String requestId, List<JobOutcome> outcomes) throws IOException {
    Set<String> deliveredJobNames = new HashSet<>();
    for (JobOutcome outcome : outcomes) {
      JobSpec job = outcome.spec();
      if (outcome.findDeliveredResult() != null) {
        deliveredJobNames.add(job.name());
      } else if (outcome.hasEndedWithoutResult()
          && !(Files.exists(getResultFile(job)) && isReplaced(getResultFile(job)))) {
        renameFiles(possibleCentersByJobName.getOrDefault(job.name(), List.of()));
        renameFiles(startsFromOwnResult(job) ? List.of(getResultFile(job)) : List.of());
      }
    }
    String manifestText =
        OutputManifest.formatManifest(
            requestId,
            null,
            outcomes,
            job ->
                Objects.requireNonNullElse(job.output(), BatchOutput.formatFileName(job, format)),
            versionsByFile,
            (_, table) -> Optional.ofNullable(table.immutableLocation()));
    AtomicFile.writeString(manifestFile, manifestText);
    if (!linksUnknown) {
      deleteReplacedFiles(deliveredJobNames);
    }
    writtenFiles.compactLog(OutputManifest.parseManifest(manifestText), previous.listEntries());
  }

  private void deleteReplacedFiles(Set<String> deliveredJobNames) throws IOException {
    for (Path file : inputs.excludeInputs(previous.listEntries())) {
      String jobName = writtenFiles.findJobName(file);
      if (deliveredJobNames.contains(jobName)
          && !inputs.hasOtherReader(path.resolve(file.getFileName()).toString(), jobName)) {
        Files.delete(file);
      }
    }
    List<Path> savedFiles = previous.listEntries();
    for (Path file : savedFiles) {
      if (file.endsWith(OutputManifest.FILE_NAME)
          && WrittenFiles.isObsolete(OutputManifest.readManifest(file), savedFiles)) {
        Files.delete(file);
      }
    }
    previous.deleteEmptyDirectories();
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
  }
}
