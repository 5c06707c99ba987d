package com.bilwater.winnow.cli.batch;

import com.bilwater.winnow.cli.cluster.TemporaryClusterOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.LocalPathConverter;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.job.JobText;
import com.bilwater.winnow.cli.job.ProgressReporter;
import com.bilwater.winnow.cli.options.BatchManifest;
import com.bilwater.winnow.cli.options.ObjectOutputOption;
import com.bilwater.winnow.cli.options.SubmissionOptions;
import com.bilwater.winnow.cli.output.BatchDirectory;
import com.bilwater.winnow.cli.output.BatchOutput;
import com.bilwater.winnow.cli.output.BatchPrefix;
import com.bilwater.winnow.cli.output.ExportedObjects;
import com.bilwater.winnow.cli.output.JobOutcome;
import com.bilwater.winnow.client.WinnowClient;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.BatchRun;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow batch}: submits the jobs together, and downloads each result once it exists. */
@Command(
    name = "batch",
    description = "Run all the jobs of a manifest and download their results.",
    footer = {
      "%nA manifest has up to 1,000 jobs, of which 128 are active at a time. A job's name is a file"
          + " name of up to 200 bytes, and its paths are relative to the manifest. An unknown key"
          + " or a repeated name is a usage error, and nothing is then submitted.",
      "%nEvery job runs, even if others fail. The exit status is the first of 5, 1 and 3 that"
          + " applies to one of the jobs. With --json, the document has 'jobs' and"
          + " 'makespan_seconds', the time from the first submission to the last download."
    })
public final class BatchCommand implements Callable<Integer> {
  /** Bounds the downloads and the separate submissions of one batch. */
  private static final int MAX_CONCURRENT_JOBS = 128;

  private static final List<Integer> EXIT_STATUS_PRECEDENCE =
      List.of(ExitStatus.UNREACHABLE, ExitStatus.FAILURE, ExitStatus.REFUSED, ExitStatus.SUCCESS);

  private record Report(double makespanSeconds, List<JsonObject> jobs) {}

  @Parameters(
      paramLabel = "MANIFEST",
      description =
          "A JSON file: {\"jobs\": [{\"name\", \"type\", \"input\", ...}]}. Other keys are job"
              + " options in snake case.")
  private Path manifestFile;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      required = true,
      description =
          "Receives NAME.csv for each job, then _MANIFEST.json. The workers write the results under"
              + " an s3://BUCKET/PREFIX.")
  private String outputLocation;

  @Option(
      names = "--output-format",
      paramLabel = "FORMAT",
      description = "csv or parquet. Default: csv.")
  private ResultFormat outputFormat = ResultFormat.CSV;

  @Option(
      names = "--input-version",
      paramLabel = "TOKEN",
      description = "The input_version of each job that has neither one nor a snapshot.")
  private @Nullable String inputVersion;

  @Option(names = "--strict-input", description = "Set strict_input for every job.")
  private boolean inputStrict;

  @Option(names = "--reuse-input", description = "Set reuse_input for every job.")
  private boolean inputReused;

  @Mixin private final SubmissionOptions submission = new SubmissionOptions();
  @Mixin private final TemporaryClusterOptions cluster = new TemporaryClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (BatchOutput destination =
        ObjectOutputOption.isObjectLocation(outputLocation)
            ? new BatchPrefix(
                BatchPrefix.parsePrefix(outputLocation),
                outputFormat,
                readJobs(),
                new ExportedObjects(System.getenv()))
            : new BatchDirectory(
                LocalPathConverter.parsePath("--output", outputLocation),
                outputFormat,
                readJobs(),
                InputMatcher.createFactory())) {
      return runBatch(destination);
    }
  }

  /** These options change from night to night, so the manifest need not have them. */
  private List<JobSpec> readJobs() throws IOException {
    return BatchManifest.readJobs(manifestFile).stream()
        .map(
            job ->
                job.toBuilder()
                    .inputVersion(
                        job.inputVersion() == null && job.inputOptions().snapshot() == null
                            ? inputVersion
                            : job.inputVersion())
                    .strictInput(job.strictInput() || inputStrict)
                    .reuseInput(job.reuseInput() || inputReused)
                    .build())
        .toList();
  }

  private int runBatch(BatchOutput destination)
      throws IOException, InterruptedException, ExecutionException {
    List<JobSpec> jobs = destination.getJobs();
    submission.validateOptions();
    WinnowClient client = cluster.createClient();
    long startNanos = System.nanoTime();
    client.checkConnection();
    // A cluster that rejects the batch must do so before the earlier results are moved.
    BatchRun run =
        client.startBatch(submission.getRequestId(), jobs.stream().map(JobSpec::name).toList());
    destination.startBatch(new StaleResultCheck(client, run, jobs, submission)::checkManifest);
    Map<String, JobStatus> earlierJobs = submission.listEarlierJobsByRequestId(client);
    System.err.println(
        "Submitting " + jobs.size() + " jobs with --request-id " + submission.getRequestId());

    List<JobOutcome> jobOutcomes = runJobs(client, run, earlierJobs, destination);

    double makespanSeconds = (System.nanoTime() - startNanos) / 1e9;

    List<JobOutcome> outcomes = destination.finishBatch(submission.getRequestId(), jobOutcomes);
    output.printResult(
        new Report(makespanSeconds, outcomes.stream().map(JobOutcome::toJson).toList()),
        () -> formatSummary(outcomes, makespanSeconds));
    return outcomes.stream()
        .map(JobOutcome::getExitStatus)
        .min(Comparator.comparingInt(EXIT_STATUS_PRECEDENCE::indexOf))
        .orElse(ExitStatus.SUCCESS);
  }

  private List<JobOutcome> runJobs(
      WinnowClient client,
      BatchRun run,
      Map<String, JobStatus> earlierJobs,
      BatchOutput destination)
      throws InterruptedException, ExecutionException {
    ProgressReporter progress = new ProgressReporter(destination.getJobs().size());
    Map<String, BatchJob> jobsByName = new LinkedHashMap<>();
    for (JobSpec spec : destination.getJobs()) {
      JobStatus earlierJob = earlierJobs.get(run.batchId() + "/" + spec.name());
      jobsByName.put(spec.name(), new BatchJob(spec, earlierJob, destination, progress));
    }
    List<BatchJob> readyJobs = jobsByName.values().stream().filter(BatchJob::isReady).toList();
    List<Future<JobStatus>> statuses;
    try {
      statuses =
          client.submitBatch(
              run,
              readyJobs.stream().map(BatchJob::getSpec).toList(),
              submission.isUploadForced(),
              (spec, status) ->
                  Objects.requireNonNull(jobsByName.get(spec.name())).recordStatus(status));
    } catch (WinnowException failure) {
      statuses = Collections.nCopies(readyJobs.size(), CompletableFuture.failedFuture(failure));
    }
    for (int index = 0; index < readyJobs.size(); index++) {
      readyJobs.get(index).setBatchStatus(statuses.get(index));
    }

    List<JobOutcome> outcomes = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_JOBS)) {
      List<Future<JobOutcome>> futures = new ArrayList<>();
      for (BatchJob job : jobsByName.values()) {
        futures.add(executor.submit(() -> job.runJob(client, run, submission.isUploadForced())));
      }
      for (Future<JobOutcome> future : futures) {
        outcomes.add(future.get());
      }
    }
    return outcomes;
  }

  private String formatSummary(List<JobOutcome> outcomes, double makespanSeconds) {
    List<JobStatus> jobs =
        outcomes.stream().flatMap(outcome -> Stream.ofNullable(outcome.status())).toList();
    StringBuilder text =
        new StringBuilder(JobText.formatJobTable(jobs)).append(JobText.formatInputNotes(jobs));
    for (JobOutcome outcome : outcomes) {
      Reason reason = outcome.getReason();
      if (reason != null) {
        text.append(
            "%s: %s, %s%n"
                .formatted(
                    outcome.spec().name(), outcome.getState(), JobText.formatReason(reason)));
      }
    }
    long successCount =
        outcomes.stream().filter(outcome -> outcome.getExitStatus() == ExitStatus.SUCCESS).count();
    return "%s%d of %d jobs succeeded in %s; results are in %s"
        .formatted(
            text,
            successCount,
            outcomes.size(),
            Units.formatSeconds(makespanSeconds),
            outputLocation);
  }
}
