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
   * Returns {@code outcomes}, with an error for each job whose objects have been replaced during
   * the batch. Without read access, the workers' check at the export or the attachment is the last
   * one.
   */
  List<JobOutcome> verifyOutcomes(List<JobOutcome> outcomes) {
    return outcomes.stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, this::verifyOutcome))
        .toList();
  }

  private JobOutcome verifyOutcome(JobOutcome outcome) {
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
        if (!metadata.isTable(table.digest(), resultDigests)) {
          return outcome.withError(
              new Reason(
                  ErrorCode.OUTPUT_CHANGED,
                  "%s was deleted or replaced after job %s wrote it; download the result with 'winnow result %2$s', or run 'winnow delete %2$s' and repeat the batch"
                      .formatted(location, jobId)));
        }
      } catch (WinnowException e) {
        if (e.getCode() != ErrorCode.OUTPUT_NOT_ALLOWED) {
          return outcome.withError(
              new Reason(
                  e.getCode(),
                  "Cannot check that %s is still the result of job %s: %s"
                      .formatted(location, jobId, e.getReason().message())));
        }
      }
    }
    return outcome;
  }
}
