package com.bilwater.winnow.client;

import com.bilwater.winnow.client.upload.OfferLister;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.protocol.api.JobState;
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

  /**
   * Returns the names of the side inputs of {@code spec} that are files of {@code job}, under any
   * path, and now have the bytes of its result.
   */
  static List<String> listOverwrittenSideInputs(WinnowClient client, JobStatus job, JobSpec spec)
      throws InterruptedException {
    List<String> names = new ArrayList<>();
    for (Map.Entry<String, String> side : spec.getSideInputs().entrySet()) {
      String location = job.sideInputLocations().get(side.getKey());
      if (location != null && isOwnResult(client, job, location, Path.of(side.getValue()))) {
        names.add(side.getKey());
      }
    }
    return names;
  }

  private static boolean isOwnResult(WinnowClient client, JobStatus job, String location, Path file)
      throws InterruptedException {
    if (job.state() != JobState.SUCCEEDED
        || !Files.isRegularFile(Path.of(location))
        || !Files.isRegularFile(file)) {
      return false;
    }
    try {
      if (!Files.isSameFile(Path.of(location), file)) {
        return false;
      }
      Path directory = Files.createTempDirectory("winnow-");
      // The name selects the format.
      Path resultFile = directory.resolve(Path.of(location).toRealPath().getFileName());
      try {
        client.stageTable(job, ResultTable.PRIMARY_NAME, resultFile);
        return Files.mismatch(resultFile, Path.of(location)) < 0;
      } finally {
        Files.deleteIfExists(resultFile);
        Files.delete(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
