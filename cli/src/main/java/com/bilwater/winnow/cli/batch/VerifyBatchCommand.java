package com.bilwater.winnow.cli.batch;

import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.job.Verification;
import com.bilwater.winnow.cli.options.BatchManifest;
import com.bilwater.winnow.cli.output.BatchOutput;
import com.bilwater.winnow.cli.output.OutputManifest;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.reference.ResultVerifier;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow verify-batch}. */
@Command(name = "verify-batch", description = "Check every result of a batch, without a cluster.")
public final class VerifyBatchCommand implements Callable<Integer> {
  /** One check uses the cores that the serial phases of the other leave idle. */
  private static final int CONCURRENT_JOB_COUNT = 2;

  private record Report(boolean valid, List<JsonObject> jobs) {}

  @Parameters(paramLabel = "MANIFEST", description = "The manifest of the batch.")
  private Path manifestFile;

  @Option(
      names = "--results",
      paramLabel = "DIRECTORY",
      required = true,
      description = "The output directory of the batch.")
  private Path resultDirectory;

  @Option(
      names = "--output-format",
      paramLabel = "FORMAT",
      description = "As given to batch. Default: csv.")
  private ResultFormat outputFormat = ResultFormat.CSV;

  @Mixin private final OutputOptions output = new OutputOptions();

  private Path getResultFile(JobSpec job) {
    return resultDirectory.resolve(BatchOutput.formatFileName(job, outputFormat));
  }

  /** Reads each table as the job did, unless {@code job} names another snapshot. */
  private Verification verifyAtSnapshots(JobSpec job, OutputManifest results) {
    Path file = getResultFile(job);
    OutputManifest.Entry entry =
        results.jobs().stream()
            .filter(candidate -> candidate.name().equals(job.name()))
            .findFirst()
            .orElse(null);
    if (entry == null) {
      return Verification.verifyJob(job, file);
    }
    InputOptions options = job.inputOptions();
    JobSpec snapshotJob =
        options.snapshot() != null
            ? job
            : job.toBuilder()
                .inputOptions(options.toBuilder().snapshot(entry.snapshotId()).build())
                .build();
    return ScopedValue.where(
            ResultVerifier.SIDE_SNAPSHOT_IDS,
            Objects.requireNonNullElse(entry.sideSnapshotIds(), Map.of()))
        .call(() -> Verification.verifyJob(snapshotJob, file));
  }

  @Override
  public Integer call() throws IOException {
    List<JobSpec> jobs = BatchManifest.readJobs(manifestFile);
    jobs.forEach(job -> Verification.requireSeparatePrevious(job, getResultFile(job)));
    OutputManifest results =
        OutputManifest.readManifest(resultDirectory.resolve(OutputManifest.FILE_NAME));
    List<Verification> verifications = new ArrayList<>();
    ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_JOB_COUNT);
    try {
      List<CompletableFuture<Verification>> futures =
          jobs.stream()
              .map(
                  job ->
                      CompletableFuture.supplyAsync(
                          () -> verifyAtSnapshots(job, results), executor))
              .toList();
      for (CompletableFuture<Verification> future : futures) {
        verifications.add(future.join());
        System.err.println(verifications.getLast().formatText());
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    } finally {
      executor.shutdownNow();
    }
    long validCount = verifications.stream().filter(Verification::isValid).count();
    boolean valid = validCount == verifications.size();
    output.printResult(
        new Report(valid, verifications.stream().map(Verification::toJson).toList()),
        () -> validCount + " of " + verifications.size() + " results are valid");
    return valid ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
  }
}
