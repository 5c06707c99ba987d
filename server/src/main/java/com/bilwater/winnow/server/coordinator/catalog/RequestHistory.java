package com.bilwater.winnow.server.coordinator.catalog;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.WorkerPartMode;
import com.bilwater.winnow.protocol.api.JobState;
import com.bilwater.winnow.protocol.api.JobStatus;
import com.bilwater.winnow.protocol.api.SubmitRequest;
import com.bilwater.winnow.protocol.message.DiskParts;
import com.bilwater.winnow.protocol.message.FileSetDigest;
import com.bilwater.winnow.protocol.message.SourceIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the accepted jobs of one request id have read and published, the latest first. The job that
 * has the id stores the history of its predecessors, so no other job's entry is needed. The history
 * moves in the log entry that moves the id, and ends when the id becomes free.
 */
public record RequestHistory(
    List<Input> inputs, List<Output> outputs, List<RecoveredJob> recoveredJobs) {
  static final RequestHistory EMPTY = new RequestHistory(List.of(), List.of(), List.of());

  /** Bounds the locations of each input, whose listings grow with the workers and parts. */
  private static final int MAX_LOCATION_COUNT = 8;

  private static final int MAX_OUTPUT_COUNT = 64;
  private static final String CHANGES_TABLE_NAME = "changes";

  /**
   * The latest accepted listing of one location.
   *
   * @param name {@link SubmitRequest#MAIN_INPUT}, or the name of a side input
   * @param location see {@link #normalizeLocation}
   * @param distinct whether the job read it with {@link WorkerPartMode#DISTINCT}
   */
  public record Input(
      long jobId,
      LogTime startTime,
      String name,
      String location,
      boolean distinct,
      SourceIdentity source) {
    public Input {
      source = JobOrigin.packListings(source);
    }

    boolean isOnWorkers() {
      return location.startsWith(WorkerPartMode.SCHEME);
    }

    /** Returns the directories and the link targets of the parts; empty before release 5.0.0. */
    Set<String> listPaths() {
      return source.listings().stream()
          .flatMap(listing -> listing.paths().stream())
          .collect(Collectors.toSet());
    }

    /** A location with other link targets, or in another mode, has other parts. */
    boolean hasSameLocation(Input other) {
      return name.equals(other.name)
          && location.equals(other.location)
          && distinct == other.distinct
          && listPaths().equals(other.listPaths());
    }
  }

  /**
   * A published result, which a client may have downloaded to any file.
   *
   * @param table the primary table, by whose digest clients recognize such a file
   * @param location the job's S3 output, or null
   * @param succeeded false if the export may not have written {@code location}
   */
  public record Output(
      long jobId, JobStatus.Table table, @Nullable String location, boolean succeeded) {}

  /**
   * A job that had or awaited the request id at a recovery of the catalog. It or a replacement may
   * have published a result whose log entry is lost, so no client can recognize that result.
   *
   * @param location the job's S3 output, or null
   * @param offers the side files that were offered at submissions, and thus before that result
   */
  public record RecoveredJob(long jobId, @Nullable String location, List<FileSetDigest> offers) {}

  /** Returns the history of the request id that {@code owner} has, including that job. */
  static RequestHistory ofOwner(JobEntry owner) {
    RequestHistory earlier = owner.submission().origin().history();
    List<Input> inputs = new ArrayList<>(earlier.inputs);
    for (Input input : listInputs(owner)) {
      inputs.removeIf(input::hasSameLocation);
      addEntry(inputs, input, other -> other.name.equals(input.name), MAX_LOCATION_COUNT);
    }
    List<Output> outputs = new ArrayList<>(earlier.outputs);
    StoredResult result = owner.getPublishedResult();
    if (result != null && hasChanges(result)) {
      Output output =
          new Output(
              owner.id(),
              result.summary().tables().getFirst(),
              owner.submission().spec().output(),
              owner.getState() == JobState.SUCCEEDED);
      addEntry(outputs, output, _ -> true, MAX_OUTPUT_COUNT);
    }
    RequestHistory history =
        new RequestHistory(List.copyOf(inputs), List.copyOf(outputs), earlier.recoveredJobs);
    // A recovery before release 5.0.0 has left only this reason.
    Reason reason = owner.getReason();
    return result == null && reason != null && reason.code() == ErrorCode.CATALOG_RECOVERED
        ? history.addRecoveredJobs(List.of(owner))
        : history;
  }

  /** Adds the job that has the request id at a recovery, and its pending replacement. */
  RequestHistory addRecoveredJobs(List<JobEntry> jobs) {
    List<FileSetDigest> offers =
        jobs.stream()
            .flatMap(job -> job.submission().origin().offeredSideDigests().values().stream())
            .toList();
    List<RecoveredJob> entries = new ArrayList<>(recoveredJobs);
    for (JobEntry job : jobs) {
      if (entries.stream().noneMatch(entry -> entry.jobId == job.id())) {
        RecoveredJob entry = new RecoveredJob(job.id(), job.submission().spec().output(), offers);
        addEntry(entries, entry, _ -> true, MAX_OUTPUT_COUNT);
      }
    }
    return new RequestHistory(inputs, outputs, List.copyOf(entries));
  }

  /** Returns whether a recovery has ended a pending replacement of the job {@code ownerId}. */
  public boolean hasRecoveredReplacement(long ownerId) {
    return recoveredJobs.stream().anyMatch(job -> job.jobId > ownerId);
  }

  /** Returns the hashes of the disks whose parts the request id of {@code owner} has read. */
  public static Set<Long> hashDisks(JobEntry owner) {
    return ofOwner(owner).inputs.stream()
        .flatMap(input -> input.source.listings().stream())
        .flatMap(listing -> listing.partsByDisk().keySet().stream())
        .map(DiskParts::hashDisk)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns what a client compares with the local side inputs of a replacement. */
  public List<JobStatus.EarlierResult> listResults() {
    return outputs.stream()
        .map(output -> new JobStatus.EarlierResult(Long.toString(output.jobId), output.table))
        .toList();
  }

  /** A full group keeps its oldest and its latest half. */
  private static <T> void addEntry(List<T> entries, T entry, Predicate<T> isInGroup, int maxCount) {
    entries.addFirst(entry);
    List<T> group = entries.stream().filter(isInGroup).toList();
    if (group.size() > maxCount) {
      entries.remove(group.get(maxCount / 2));
    }
  }

  /** A result without changes is as good a start as the previous result that its job has read. */
  private static boolean hasChanges(StoredResult result) {
    return result.summary().tables().stream()
        .noneMatch(table -> table.name().equals(CHANGES_TABLE_NAME) && table.recordCount() == 0);
  }

  /** Returns the side inputs of an accepted job, and its main input if that is on the workers. */
  static List<Input> listInputs(JobEntry job) {
    JobSpec spec = job.submission().spec();
    JobOrigin origin = job.submission().origin();
    List<Input> inputs = new ArrayList<>();
    if (origin.mainSource() != null && spec.input().startsWith(WorkerPartMode.SCHEME)) {
      inputs.add(createInput(job, SubmitRequest.MAIN_INPUT, spec.input(), origin.mainSource()));
    }
    spec.getSideInputs()
        .forEach(
            (name, location) -> {
              SourceIdentity source = origin.sideSources().get(name);
              if (source != null) {
                inputs.add(createInput(job, name, location, source));
              }
            });
    return inputs;
  }

  private static Input createInput(
      JobEntry job, String name, String location, SourceIdentity source) {
    JobEntry.Submission submission = job.submission();
    return new Input(
        job.id(),
        submission.getStartTime(),
        name,
        normalizeLocation(location),
        name.equals(SubmitRequest.MAIN_INPUT)
            && WorkerPartMode.parseMode(submission.spec().inputOptions())
                == WorkerPartMode.DISTINCT,
        source);
  }

  /** Resolves the empty, "." and ".." segments of a path, which need not be valid on this node. */
  static String normalizeLocation(String location) {
    String scheme = location.startsWith(WorkerPartMode.SCHEME) ? WorkerPartMode.SCHEME : "";
    if (scheme.isEmpty() && location.contains("://")) {
      return location;
    }
    Deque<String> segments = new ArrayDeque<>();
    for (String segment : location.substring(scheme.length()).split("/", -1)) {
      if (segment.equals("..")) {
        segments.pollLast();
      } else if (!segment.isEmpty() && !segment.equals(".")) {
        segments.addLast(segment);
      }
    }
    return scheme + "/" + String.join("/", segments);
  }
}
