package com.bilwater.winnow.cli.output;

import com.bilwater.winnow.cli.options.ObjectOutputOption;
import com.bilwater.winnow.client.download.InputMatcher;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.formats.result.ResultFormat;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import com.bilwater.winnow.stores.s3.S3ObjectWriter.StoredText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The S3 prefix of a batch. The workers write the results. The client writes {@code _MANIFEST.json}
 * with its own credentials, and the batch also runs without any.
 */
public final class BatchPrefix implements BatchOutput {
  private static final String CONTENT_TYPE = "application/json";
  private static final String UNMATCHED_ENTITY_TAG = "\"00000000000000000000000000000000\"";

  /**
   * Gives the manifest an entity tag that differs from that of an earlier run of the same batch.
   */
  private final String runId = UUID.randomUUID().toString();

  private final String prefix;
  private final List<JobSpec> jobs;
  private final ExportedObjects objects;
  private final S3ObjectWriter manifestWriter;

  /** Whether the client has shown its access by deleting an earlier manifest. */
  private boolean manifestWritable;

  /** Throws if two jobs would write one object, or if a job would replace an input. */
  public BatchPrefix(
      String prefix, ResultFormat format, List<JobSpec> specs, ExportedObjects objects) {
    this.prefix = prefix;
    this.objects = objects;
    manifestWriter = objects.openObject(prefix + OutputManifest.FILE_NAME);
    jobs = specs.stream().map(job -> assignOutput(job, prefix, format)).toList();
    JobInputs inputs = new JobInputs(jobs, InputMatcher::createUnresolved);
    ResultFiles.requireSeparateLocations(jobs, inputs, BatchPrefix::getLocation);
  }

  /** Returns {@code location} with a trailing slash, or throws a usage error. */
  public static String parsePrefix(String location) {
    String prefix = location.endsWith("/") ? location : location + "/";
    ObjectOutputOption.requireValidOutput(prefix + OutputManifest.FILE_NAME);
    return prefix;
  }

  private static JobSpec assignOutput(JobSpec job, String prefix, ResultFormat format) {
    return job.output() != null
        ? job
        : ObjectOutputOption.setOutput(job, prefix + BatchOutput.formatFileName(job, format));
  }

  private static String getLocation(JobSpec job) {
    return Objects.requireNonNull(job.output());
  }

  @Override
  public List<JobSpec> getJobs() {
    return jobs;
  }

  @Override
  public void startBatch(ManifestCheck check) throws InterruptedException {
    Optional<StoredText> manifest = findManifestText();
    check.checkManifest(OutputManifest.parseManifest(manifest.map(StoredText::text).orElse("")));
    try {
      deleteManifest(manifest);
      manifestWritable = true;
    } catch (WinnowException e) {
      S3ObjectWriter.requireDeniedAccess(e);
      if (manifest.isPresent()) {
        throw new WinnowException(
            e.getCode(),
            "%s%s of an earlier batch would stay beside the new results; delete it, allow s3:DeleteObject, or choose another --output: %s"
                .formatted(prefix, OutputManifest.FILE_NAME, e.getMessage()),
            e);
      }
      System.err.printf(
          "warning: %s%s is not written, because this client has no access: %s%n",
          prefix, OutputManifest.FILE_NAME, e.getMessage());
    }
    warnAboutOtherFormats();
  }

  /**
   * Deletes with a condition, so that a delayed request spares the new manifest. Without a
   * manifest, the request only shows the access.
   */
  private void deleteManifest(Optional<StoredText> manifest) {
    try {
      String entityTag = manifest.map(StoredText::entityTag).orElse(UNMATCHED_ENTITY_TAG);
      if (manifestWriter.deleteObject(entityTag, () -> true)
          || manifestWriter.findText().isEmpty()) {
        return;
      }
    } catch (WinnowException e) {
      S3ObjectWriter.requireDeniedAccess(e);
    }
    // The client may not read the manifest, it has changed, or the server rejects every condition.
    Optional<StoredText> current = findManifestText();
    if (current.isPresent() && !current.equals(manifest)) {
      deleteManifest(current);
    } else {
      manifestWriter.deleteObject();
    }
  }

  private Optional<StoredText> findManifestText() {
    try {
      return manifestWriter.findText();
    } catch (WinnowException e) {
      S3ObjectWriter.requireDeniedAccess(e);
      return Optional.empty();
    }
  }

  /** Another format is another key, and no client deletes a table. */
  private void warnAboutOtherFormats() {
    List<String> locations = new ArrayList<>();
    for (ResultFormat format : ResultFormat.values()) {
      jobs.forEach(job -> locations.add(prefix + BatchOutput.formatFileName(job, format)));
    }
    locations.removeAll(jobs.stream().map(BatchPrefix::getLocation).collect(Collectors.toSet()));
    for (String location : objects.selectWrittenLocations(locations)) {
      System.err.printf(
          "warning: %s is an earlier result that this batch does not replace; delete it and its"
              + " extra tables%n",
          location);
    }
  }

  @Override
  public List<JobOutcome> finishBatch(String requestId, List<JobOutcome> jobOutcomes) {
    if (!manifestWritable) {
      return jobOutcomes;
    }
    List<JobOutcome> outcomes = jobOutcomes;
    Set<String> sentTexts = new HashSet<>();
    String writtenText = "";
    // An object can change while a request for the manifest is under way. Errors only accumulate.
    while (true) {
      Optional<StoredText> stored = findManifestText();
      outcomes = objects.verifyOutcomes(outcomes);
      String text = formatManifest(requestId, outcomes);
      String storedText = stored.map(StoredText::text).orElse("");
      if (text.equals(writtenText) || text.equals(storedText)) {
        return outcomes;
      }
      OutputManifest manifest = OutputManifest.parseManifest(text);
      if (!sentTexts.contains(storedText)
          && OutputManifest.parseManifest(storedText).supersedesManifest(manifest)) {
        break;
      }
      sentTexts.add(text);
      if (manifestWriter.replaceObject(
          CONTENT_TYPE, text, stored.map(StoredText::entityTag).orElse(""))) {
        writtenText = text;
      } else if (stored.equals(findManifestText())) {
        // The client may not read the manifest, or the server rejects a condition that holds.
        if (stored.isEmpty() && writtenText.isEmpty() && !manifest.hasAllResults()) {
          break;
        }
        manifestWriter.putObject(CONTENT_TYPE, text);
        writtenText = text;
      }
    }
    System.err.printf(
        "warning: %s%s is that of another batch, which ended meanwhile%n",
        prefix, OutputManifest.FILE_NAME);
    return outcomes;
  }

  private String formatManifest(String requestId, List<JobOutcome> outcomes) {
    return OutputManifest.formatManifest(
        requestId,
        runId,
        outcomes,
        job -> formatRelativeLocation(getLocation(job)),
        Map.of(),
        (job, table) ->
            objects
                .findImmutableLocation(getLocation(job), table)
                .map(this::formatRelativeLocation));
  }

  private String formatRelativeLocation(String location) {
    return location.startsWith(prefix) ? location.substring(prefix.length()) : location;
  }
}
