package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.stores.s3.S3Location;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.Metadata;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.StoredObject;
import com.bilwater.winnow.stores.s3.S3OutputStore;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Compares the objects in S3 with the results of the jobs that wrote them. */
public final class ExportedObjects {
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private final S3OutputStore store;

  /** The exports of the primary objects that have been verified. */
  private final Map<String, String> exportIdsByOutput = new ConcurrentHashMap<>();

  public ExportedObjects(Map<String, String> environment) {
    store = new S3OutputStore(List.of(S3Location.SCHEME), environment);
  }

  S3ObjectWriter openObject(String location) {
    return store.openObject(location, () -> {});
  }

  /** Returns those of {@code locations} that have a table of some job. */
  List<String> selectWrittenLocations(List<String> locations) {
    return locations.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_REQUESTS,
                location ->
                    S3ObjectWriter.findPermittedObject(this::openObject, location)
                        .filter(object -> !object.metadata().digest().isEmpty())
                        .map(_ -> location)))
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * Returns the immutable location of an extra table. It differs from that in the job's status if
   * another job has written an equal result since.
   */
  Optional<String> findImmutableLocation(String output, JobStatus.Table table) {
    String exportId = exportIdsByOutput.get(output);
    if (exportId == null || table.name().equals(ResultTable.PRIMARY_NAME)) {
      return Optional.ofNullable(table.immutableLocation());
    }
    return exportId.isEmpty()
        ? Optional.empty()
        : Optional.of(ResultTable.formatImmutableLocation(output, exportId, table.name()));
  }

  /**
   * Returns {@code outcomes}, with an error for each selected job whose objects are not its result.
   *
   * @param toleratedFailure whether a job's status is evidence enough after a failed request
   */
  List<JobOutcome> verifyOutcomes(
      List<JobOutcome> outcomes,
      Predicate<JobOutcome> selector,
      BiPredicate<JobOutcome, ErrorCode> toleratedFailure) {
    return outcomes.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_REQUESTS,
                outcome ->
                    selector.test(outcome) ? verifyOutcome(outcome, toleratedFailure) : outcome))
        .toList();
  }

  private JobOutcome verifyOutcome(
      JobOutcome outcome, BiPredicate<JobOutcome, ErrorCode> toleratedFailure) {
    JobStatus.Result result = outcome.findDeliveredResult();
    String output = outcome.spec().output();
    if (result == null || output == null) {
      return outcome;
    }
    String jobId = Objects.requireNonNull(outcome.status()).id();
    String resultDigests =
        result.tables().stream().map(JobStatus.Table::digest).collect(Collectors.joining(","));
    for (JobStatus.Table table : result.tables()) {
      String location = ResultTable.formatLocation(output, table.name());
      try {
        Metadata metadata =
            openObject(location).findObject().map(StoredObject::metadata).orElse(Metadata.NONE);
        if (location.equals(output)) {
          exportIdsByOutput.put(output, metadata.exportId());
        }
        // Release 2.0.0 wrote no result digests.
        if (!metadata.digest().equals(table.digest())
            || !(metadata.resultDigests().isEmpty()
                || metadata.resultDigests().equals(resultDigests))) {
          return outcome.withError(
              new Reason(
                  ErrorCode.OUTPUT_CHANGED,
                  "%s was deleted or replaced after job %s wrote it; download the result with 'winnow result %2$s', or run 'winnow delete %2$s' and repeat the batch"
                      .formatted(location, jobId)));
        }
      } catch (WinnowException e) {
        if (!toleratedFailure.test(outcome, e.getCode())) {
          return outcome.withError(
              new Reason(
                  e.getCode(),
                  "Cannot check that %s is still the result of job %s, which needs s3:GetObject: %s"
                      .formatted(location, jobId, e.getReason().message())));
        }
      }
    }
    return outcome;
  }
}
