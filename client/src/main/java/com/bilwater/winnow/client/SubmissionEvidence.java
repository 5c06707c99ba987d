package com.bilwater.winnow.client;

import com.bilwater.winnow.client.upload.OfferLister;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.result.TableDigestSink;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What only the client can tell a coordinator that compares a submission with an earlier one. */
final class SubmissionEvidence {
  private SubmissionEvidence() {}

  /**
   * Returns whether files exist that the offer lacks, because a marker or other input is absent.
   */
  static boolean hasWithheldFiles(JobSpec spec, @Nullable UploadOffer offer) {
    return ((offer == null || offer.files().isEmpty()) && hasFiles(spec.input()))
        || (offer != null
            && offer.failure() != null
            && spec.getSideInputs().values().stream().anyMatch(SubmissionEvidence::hasFiles));
  }

  /** Returns the local inputs without any part, if the request may make them appear changed. */
  static List<String> listAbsentInputs(SubmitRequest request) {
    if (!request.filesWithheld()
        && (request.upload() == null || request.upload().failure() == null)) {
      return List.of();
    }
    Map<String, String> locations = new LinkedHashMap<>(request.job().getSideInputs());
    locations.put(SubmitRequest.MAIN_INPUT, request.job().input());
    locations.values().removeIf(location -> !isAbsent(location));
    return List.copyOf(locations.keySet());
  }

  private static boolean isAbsent(String location) {
    try {
      return !location.contains("://") && LocalInputFiles.listFiles(location, 0, _ -> {}).isEmpty();
    } catch (WinnowException failure) {
      return failure.getCode() == ErrorCode.INPUT_NOT_FOUND;
    }
  }

  /** Returns a failed offer with the files of the inputs other than {@code absentNames}. */
  static @Nullable UploadOffer addRemainingFiles(SubmitRequest request, List<String> absentNames) {
    UploadOffer offer = request.upload();
    if (offer == null || offer.failure() == null) {
      return offer;
    }
    JobSpec spec = request.job();
    // A client lists no location with a scheme. Without forcing, it omits absent side inputs too.
    String input = absentNames.contains(SubmitRequest.MAIN_INPUT) ? "absent://" : spec.input();
    JobSpec remaining =
        JobSpec.builder(spec.type(), input).sideInputs(spec.getSideInputs()).build();
    UploadOffer files = new OfferLister(remaining, false).findOffer();
    // The failure still refuses a new job, in case the earlier one is deleted meanwhile.
    return files == null ? offer : files.withFailure(offer.failure());
  }

  private static boolean hasFiles(String location) {
    try {
      return !location.contains("://")
          && !LocalInputFiles.listFiles(location, 0, _ -> {}).isEmpty();
    } catch (WinnowException failure) {
      return failure.getCode() == ErrorCode.INPUT_LIMIT_EXCEEDED
          || failure.getCode() == ErrorCode.INPUT_INCOMPLETE;
    }
  }

  /** Returns the side inputs of {@code spec} whose only file is the result of {@code job}. */
  static List<String> listOverwrittenSideInputs(WinnowClient client, JobStatus job, JobSpec spec)
      throws InterruptedException {
    Map<String, List<InputFile>> filesByName = listSideFiles(spec);
    filesByName.values().removeIf(files -> files.size() > 1);
    return job.result() == null
        ? List.of()
        : listInputsWithTable(client, job.id(), job.result().tables().getFirst(), filesByName);
  }

  /**
   * Adds to {@code request} which side inputs contain the result of {@code job}, or that of an
   * earlier job of its request id.
   */
  static SubmitRequest addDiscardedResult(WinnowClient client, JobStatus job, SubmitRequest request)
      throws InterruptedException {
    Map<String, List<InputFile>> filesByName = listSideFiles(request.job());
    List<JobStatus.EarlierResult> results = new ArrayList<>(job.earlierResults());
    // A result is downloadable before its export ends, and after that export has failed.
    if (job.result() != null) {
      results.add(new JobStatus.EarlierResult(job.id(), job.result().tables().getFirst()));
    }
    for (JobStatus.EarlierResult result : results) {
      List<String> names;
      try {
        names = listInputsWithTable(client, result.jobId(), result.table(), filesByName);
      } catch (WinnowException failure) {
        if (failure.getCode() != ErrorCode.JOB_NOT_FOUND
            && failure.getCode() != ErrorCode.RESULT_LOST) {
          throw failure;
        }
        // A Parquet file may be the result that can no longer be downloaded.
        names = List.copyOf(filesByName.keySet());
      }
      if (!names.isEmpty()) {
        return request.withEvidence(result.jobId(), names, List.of());
      }
    }
    return request.withEvidence(job.id(), List.of(), List.of());
  }

  /** Returns the local files of each side input that is the result of a job. */
  private static Map<String, List<InputFile>> listSideFiles(JobSpec spec) {
    Map<String, List<InputFile>> filesByName = new LinkedHashMap<>();
    spec.getSideInputs()
        .forEach(
            (name, location) -> {
              if (JobSpec.isEarlierResult(name) && !location.contains("://")) {
                filesByName.put(name, listReadableFiles(location));
              }
            });
    return filesByName;
  }

  private static List<String> listInputsWithTable(
      WinnowClient client,
      String jobId,
      JobStatus.Table table,
      Map<String, List<InputFile>> filesByName)
      throws InterruptedException {
    List<String> names = new ArrayList<>();
    for (Map.Entry<String, List<InputFile>> side : filesByName.entrySet()) {
      try {
        if (containsTable(client, jobId, table, side.getValue())) {
          names.add(side.getKey());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return names;
  }

  private static List<InputFile> listReadableFiles(String location) {
    try {
      return LocalInputFiles.listFiles(location).stream()
          .filter(file -> Files.isReadable(Path.of(file.location())))
          .toList();
    } catch (WinnowException _) {
      // The offer or the workers' listing reports the failure.
      return List.of();
    }
  }

  /** The digest of {@code table} is that of its CSV form, so only Parquet needs a download. */
  private static boolean containsTable(
      WinnowClient client, String jobId, JobStatus.Table table, List<InputFile> files)
      throws IOException, InterruptedException {
    List<Path> parquetFiles = new ArrayList<>();
    for (InputFile file : files) {
      Path path = Path.of(file.location()).toRealPath();
      if (ResultFormat.fromLocation(path.toString()) == ResultFormat.PARQUET) {
        parquetFiles.add(path);
      } else if (file.sizeBytes() == table.byteCount()) {
        TableDigestSink sink = new TableDigestSink(table.segmentByteCounts());
        Files.copy(path, sink);
        if (sink.finishDigest().equals(table.digest())) {
          return true;
        }
      }
    }
    if (parquetFiles.isEmpty()) {
      return false;
    }
    Path directory = Files.createTempDirectory("winnow-");
    Path resultFile = directory.resolve("result.parquet");
    try {
      client.getDownloader().downloadTable(jobId, table, resultFile);
      for (Path path : parquetFiles) {
        if (Files.mismatch(resultFile, path) < 0) {
          return true;
        }
      }
      return false;
    } finally {
      Files.deleteIfExists(resultFile);
      Files.delete(directory);
    }
  }
}
