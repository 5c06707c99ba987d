package com.bilwater.winnow.cli.batch;

import com.bilwater.winnow.cli.cluster.TemporaryClusterOptions;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.Failures;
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
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow batch}: one thread per job submits it, waits and downloads its result. */
@Command(name = "batch", description = "Run all the jobs of a manifest and download their results.")
public final class BatchCommand implements Callable<Integer> {
  /** Bounds the connections that one batch holds open on the leading coordinator. */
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
      description = "The input_version of each job that has none.")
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
    ExportedObjects objects = new ExportedObjects(System.getenv());
    try (BatchOutput destination =
        ObjectOutputOption.isObjectLocation(outputLocation)
            ? new BatchPrefix(
                BatchPrefix.parsePrefix(outputLocation), outputFormat, readJobs(), objects)
            : new BatchDirectory(
                LocalPathConverter.parsePath("--output", outputLocation),
                outputFormat,
                readJobs(),
                objects,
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
                    .inputVersion(job.inputVersion() == null ? inputVersion : job.inputVersion())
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
    BatchRun run =
        client.startBatch(submission.getRequestId(), jobs.stream().map(JobSpec::name).toList());
    destination.startBatch();
    Map<String, JobStatus> earlierJobs = submission.listEarlierJobsByRequestId(client);
    System.err.println(
        "Submitting " + jobs.size() + " jobs with --request-id " + submission.getRequestId());

    ProgressReporter progress = new ProgressReporter(jobs.size());
    List<JobOutcome> jobOutcomes = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_JOBS)) {
      SubmissionOrder order = new SubmissionOrder(jobs.size());
      List<Future<JobOutcome>> futures = new ArrayList<>();
      for (JobSpec job : jobs) {
        int jobIndex = futures.size();
        Consumer<JobStatus> listener = progress.andThen(_ -> order.finishSubmission(jobIndex));
        futures.add(
            executor.submit(
                () -> {
                  try {
                    order.awaitPredecessor(jobIndex);
                    return runJob(
                        client,
                        run,
                        job,
                        earlierJobs.get(run.batchId() + "/" + job.name()),
                        destination,
                        listener);
                  } finally {
                    order.finishSubmission(jobIndex);
                  }
                }));
      }
      for (Future<JobOutcome> future : futures) {
        jobOutcomes.add(future.get());
      }
    }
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

  private JobOutcome runJob(
      WinnowClient client,
      BatchRun run,
      JobSpec spec,
      @Nullable JobStatus earlierJob,
      BatchOutput destination,
      Consumer<JobStatus> listener)
      throws InterruptedException {
    AtomicReference<@Nullable JobStatus> lastStatus = new AtomicReference<>();
    AtomicBoolean endedEarlier = new AtomicBoolean(true);
    Consumer<JobStatus> recorder =
        listener
            .andThen(lastStatus::set)
            .andThen(job -> endedEarlier.compareAndSet(true, job.state().isTerminal()));
    try {
      destination.checkInputs(spec);
      JobStatus status =
          SubmissionOptions.createReplacement(client)
              .submitJob(
                  earlierJob,
                  () -> client.submitBatchJob(run, spec, submission.isUploadForced(), recorder));
      if (!status.state().isTerminal()) {
        status = client.waitForJob(status.id(), null, recorder);
      }
      if (status.state() == JobState.SUCCEEDED) {
        destination.downloadResult(client, spec, status);
      }
      return new JobOutcome(spec, status, null, endedEarlier.get());
    } catch (IOException | UncheckedIOException | WinnowException e) {
      return new JobOutcome(spec, lastStatus.get(), Failures.getReason(e), false);
    }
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
