package com.bilwater.winnow.server.coordinator.api;

import static com.bilwater.winnow.core.error.ParameterChecks.requireValid;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.input.ChangeTimes;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.input.MarkerIdentity;
import com.bilwater.winnow.core.input.SealHeader;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.schema.RowSelection;
import com.bilwater.winnow.protocol.api.ManifestEntryParser;
import com.bilwater.winnow.protocol.api.RandomIds;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.api.UploadOffer;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.server.coordinator.catalog.CatalogHeap;
import com.google.gson.JsonElement;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/jobs} as received; an absent member is null.
 *
 * @param manifestEntry one job of a manifest, in place of {@code job}
 * @param baseDirectory the directory that the paths of {@code manifestEntry} are relative to
 */
record Submission(
    @Nullable String requestId,
    @Nullable JobSpec job,
    @Nullable JsonElement manifestEntry,
    @Nullable String baseDirectory,
    @Nullable UploadOffer upload,
    @Nullable String batchRunId,
    @Nullable String submissionId,
    @Nullable String sideInputResultJobId,
    boolean filesWithheld,
    @Nullable List<String> overwrittenSideInputs,
    @Nullable List<String> absentInputs,
    @Nullable String replacedJobId) {
  private static final int MAX_FAILURE_LENGTH = 1000;
  private static final int MAX_MARKER_VERSION_LENGTH = 200;

  /** Validates the members and gives the absent ones their defaults. */
  SubmitRequest toRequest(ManifestEntryParser entryParser) {
    return createRequest(
        Objects.requireNonNullElseGet(requestId, RandomIds::createId),
        resolveJob(entryParser),
        batchRunId,
        RandomIds.createId());
  }

  /** Like {@link #toRequest} for a job of a batch, whose ids follow from those of its run. */
  SubmitRequest toBatchRequest(ManifestEntryParser entryParser, String batchId, String runId) {
    JobSpec spec = resolveJob(entryParser);
    String expectedId = batchId + "/" + spec.name();
    requireValid(
        requestId == null || requestId.equals(expectedId),
        "request_id",
        "'" + requestId + "'",
        "absent or '" + expectedId + "'");
    requireValid(
        batchRunId == null || batchRunId.equals(runId),
        "batch_run_id",
        "'" + batchRunId + "'",
        "absent or equal to run_id");
    return createRequest(expectedId, spec, runId, runId);
  }

  private SubmitRequest createRequest(
      String id, JobSpec spec, @Nullable String runId, String defaultSubmissionId) {
    return new SubmitRequest(
        id,
        spec,
        upload == null
            ? null
            : CatalogHeap.packOffer(
                new UploadOffer(
                        completeFiles(upload.files()),
                        completeFiles(upload.sideFiles()),
                        upload.forced(),
                        checkFailure(upload.failure()),
                        upload.changeTimeSum(),
                        upload.sideChangeTimeSum(),
                        checkMarker(upload.marker()))
                    .withSideRanges(checkSideRanges(upload, spec))
                    .withSelection(resolveSelection(upload, spec))),
        runId,
        Objects.requireNonNullElse(submissionId, defaultSubmissionId),
        sideInputResultJobId,
        filesWithheld,
        checkSideNames(
            "overwritten_side_inputs",
            Objects.requireNonNullElse(overwrittenSideInputs, List.of()),
            spec),
        checkAbsentInputs(spec),
        replacedJobId);
  }

  /** Prunes the offer of a client that cannot evaluate {@code --where}. */
  private static UploadOffer.@Nullable Selection resolveSelection(UploadOffer offer, JobSpec spec) {
    List<Long> times = Objects.requireNonNullElse(offer.changeTimes(), List.of());
    if (times.isEmpty()) {
      return offer.selection();
    }
    List<InputFile> files = completeFiles(offer.files());
    requireValid(
        times.size() == files.size() && times.stream().allMatch(Objects::nonNull),
        "upload.change_times",
        "a list of " + times.size() + " values",
        "one integer for each of the " + files.size() + " files");
    if (RowSelection.parseUnsealedSelection(spec).conditions().isEmpty()) {
      return null;
    }
    List<InputFile> selected = RowSelection.selectOfferedFiles(spec, files);
    Set<InputFile> selectedSet = new HashSet<>(selected);
    long sum =
        IntStream.range(0, files.size())
            .filter(index -> selectedSet.contains(files.get(index)))
            .mapToLong(times::get)
            .reduce(0, ChangeTimes::addSums);
    return FileSetDigest.ofOffer(selected, sum).toSelection();
  }

  private List<String> checkAbsentInputs(JobSpec spec) {
    List<String> names = absentInputs == null ? List.of() : absentInputs;
    var _ =
        checkSideNames(
            "absent_inputs",
            names.stream().filter(name -> !SubmitRequest.MAIN_INPUT.equals(name)).toList(),
            spec);
    return names.stream().distinct().toList();
  }

  private static List<String> checkSideNames(
      String memberName, Collection<String> names, JobSpec spec) {
    Set<String> declaredNames = spec.getSideInputs().keySet();
    requireValid(
        declaredNames.containsAll(names),
        memberName,
        "a name of no side input",
        "among " + declaredNames);
    return names.stream().distinct().toList();
  }

  private static Map<String, UploadOffer.SideRange> checkSideRanges(
      UploadOffer offer, JobSpec spec) {
    Map<String, UploadOffer.SideRange> ranges =
        Objects.requireNonNullElse(offer.sideRanges(), Map.of());
    var _ = checkSideNames("upload.side_ranges", ranges.keySet(), spec);
    int fileCount = completeFiles(offer.sideFiles()).size();
    requireValid(
        !ranges.isEmpty() || fileCount == 0 || spec.getSideInputs().size() <= 1,
        "upload.side_ranges",
        "absent",
        "present in a job with several side inputs");
    ranges.forEach(
        (name, range) ->
            requireValid(
                range != null
                    && range.firstIndex() >= 0
                    && range.fileCount() >= 0
                    && range.fileCount() <= fileCount - range.firstIndex(),
                "upload.side_ranges." + name,
                range,
                "within the " + fileCount + " side_files"));
    return new TreeMap<>(ranges);
  }

  private JobSpec resolveJob(ManifestEntryParser entryParser) {
    if (manifestEntry == null || manifestEntry.isJsonNull()) {
      requireValid(job != null, "job", "absent", "an object, unless manifest_entry is set");
      return Objects.requireNonNull(job);
    }
    requireValid(job == null, "job", "present", "absent if manifest_entry is set");
    String directory = Objects.requireNonNullElse(baseDirectory, "absent");
    requireValid(
        directory.startsWith("/") && directory.indexOf(0) < 0,
        "base_directory",
        directory,
        "an absolute path");
    return entryParser.parseEntry(manifestEntry, Path.of(directory));
  }

  private static @Nullable Reason checkFailure(@Nullable Reason failure) {
    if (failure == null) {
      return null;
    }
    requireValid(
        (String.valueOf(failure.code()).startsWith("INPUT_")
                || failure.code() == ErrorCode.INVALID_PARAMETER)
            && failure.message() != null,
        "upload.failure.code",
        String.valueOf(failure.code()),
        "INVALID_PARAMETER or a code that starts with INPUT_, with a message");
    String message = failure.message();
    return new Reason(
        failure.code(), message.substring(0, Math.min(message.length(), MAX_FAILURE_LENGTH)));
  }

  private static @Nullable MarkerIdentity checkMarker(@Nullable MarkerIdentity marker) {
    if (marker != null) {
      requireValid(
          marker.version() != null && marker.version().length() <= MAX_MARKER_VERSION_LENGTH,
          "upload.marker.version",
          "absent or too long",
          "a string of at most " + MAX_MARKER_VERSION_LENGTH + " characters");
      if (marker.seal() != null) {
        SealHeader.validateVersion(Objects.toString(marker.seal().inputVersion(), ""));
      }
    }
    return marker;
  }

  private static List<InputFile> completeFiles(@Nullable List<InputFile> files) {
    List<InputFile> presentFiles = Objects.requireNonNullElse(files, List.of());
    for (InputFile file : presentFiles) {
      requireValid(
          file != null
              && file.location() != null
              && file.version() != null
              && file.sizeBytes() >= 0,
          "A file in upload",
          file,
          "an object with location, version and a size_bytes of at least 0");
    }
    return presentFiles;
  }
}
