package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.formats.source.S3Location;
import com.bilwater.winnow.formats.source.S3ObjectWriter;
import com.bilwater.winnow.formats.source.S3OutputStore;
import com.bilwater.winnow.protocol.api.JobStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Compares the objects in S3 with the results of the jobs that wrote them. */
final class ExportedObjects {
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private final S3OutputStore store;

  ExportedObjects(Map<String, String> environment) {
    store = new S3OutputStore(List.of(S3Location.SCHEME), environment);
  }

  S3ObjectWriter openObject(String location) {
    return store.openObject(location, () -> {});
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
    for (JobStatus.Table table : result.tables()) {
      String location = ResultTable.formatLocation(output, table.name());
      try {
        if (openObject(location)
            .findObject()
            .filter(object -> object.digest().equals(table.digest()))
            .isEmpty()) {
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
