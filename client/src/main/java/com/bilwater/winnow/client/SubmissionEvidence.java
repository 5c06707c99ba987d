package com.bilwater.winnow.client;

import com.bilwater.winnow.client.upload.OfferLister;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.formats.result.ResultFormat;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
   * Returns the names of the side inputs of {@code spec} that have a file with the bytes of the
   * result of {@code job}.
   *
   * @param maxFileCount excludes a side input with more files
   */
  static List<String> listOverwrittenSideInputs(
      WinnowClient client, JobStatus job, JobSpec spec, int maxFileCount)
      throws InterruptedException {
    List<String> names = new ArrayList<>();
    for (Map.Entry<String, String> side : spec.getSideInputs().entrySet()) {
      String name = side.getKey();
      String location = side.getValue();
      if (JobSpec.isEarlierResult(name)
          && job.state() == JobState.SUCCEEDED
          && !location.contains("://")) {
        List<InputFile> files = listReadableFiles(location);
        if (files.size() <= maxFileCount && containsResult(client, job, files)) {
          names.add(name);
        }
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

  private static boolean containsResult(WinnowClient client, JobStatus job, List<InputFile> files)
      throws InterruptedException {
    try {
      Path directory = Files.createTempDirectory("winnow-");
      Set<Path> resultFiles = new HashSet<>();
      try {
        for (InputFile file : files) {
          Path path = Path.of(file.location()).toRealPath();
          // The name selects the format.
          Path resultFile =
              directory.resolve("result." + ResultFormat.fromLocation(path.toString()));
          if (resultFiles.add(resultFile)) {
            client.stageTable(job, ResultTable.PRIMARY_NAME, resultFile);
          }
          if (Files.mismatch(resultFile, path) < 0) {
            return true;
          }
        }
        return false;
      } finally {
        for (Path resultFile : resultFiles) {
          Files.deleteIfExists(resultFile);
        }
        Files.delete(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
