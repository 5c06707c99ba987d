package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A job as clients see it.
 *
 * @param id the decimal job id
 * @param adoptedTaskCount the tasks that a successor driver took over instead of running them
 * @param progress null once the job has finished
 * @param batchId B if the request id is {@code B/NAME} with the job's name, as in a batch
 * @param estimatedFinishMillis null once the job has finished, while nothing indicates its speed,
 *     and while a wait of unknown duration blocks it
 * @param late whether it takes or took much longer than its previous run
 * @param inputWaitSeconds the part of {@code loadSeconds} in which it waited for its input
 * @param sideInputLocations all side inputs by name
 * @param earlierResults the results of the jobs that had the request id before this one
 */
public record JobStatus(
    String id,
    String name,
    String type,
    JobState state,
    @Nullable Reason reason,
    int plannedRounds,
    int committedRounds,
    long taskCount,
    long rerunTaskCount,
    long speculativeTaskCount,
    RerunCauses rerunCauses,
    long adoptedTaskCount,
    double loadSeconds,
    double computeSeconds,
    double maxInputFraction,
    double peakInputFraction,
    long peakHeldRecords,
    long taskMemoryBytes,
    @Nullable InputReport input,
    @Nullable Progress progress,
    List<RoundReport> rounds,
    @Nullable Result result,
    long submittedAtMillis,
    String requestId,
    @Nullable String batchId,
    @Nullable Long estimatedFinishMillis,
    boolean late,
    double inputWaitSeconds,
    String inputLocation,
    @Nullable String sideInputLocation,
    Map<String, String> sideInputLocations,
    List<EarlierResult> earlierResults) {
  public JobStatus {
    // Absent from the JSON of a release before 5.0.0.
    earlierResults = Objects.requireNonNullElse(earlierResults, List.of());
  }

  /** Returns whether the job succeeded, but a block of its result has no replica left. */
  public boolean isResultLost() {
    return state == JobState.SUCCEEDED && reason != null && reason.code() == ErrorCode.RESULT_LOST;
  }

  /** Returns whether the job succeeded, and its result is in the cluster or was written to S3. */
  public boolean isResultAvailable() {
    return state == JobState.SUCCEEDED
        && (!isResultLost()
            || (result != null
                && result.tables().stream().anyMatch(table -> table.location() != null)));
  }

  /** Returns whether the job waits for the {@code _SUCCESS} of its input. */
  public boolean isWaitingForInput() {
    return progress != null && Progress.AWAITING_INPUT.equals(progress.phase());
  }

  /** Returns when the job finished, or the time of this status if it has not. */
  public long getEndMillis() {
    return submittedAtMillis + Math.round(1000 * (loadSeconds + computeSeconds));
  }

  /** What the job's driver is doing. */
  public record Progress(
      String phase,
      int finishedTaskCount,
      int taskCount,
      @Nullable String waitingFor,
      boolean uploadRequired,
      @Nullable String driverWorkerId) {
    /** The phase of a job whose input has no {@code _SUCCESS} yet. */
    public static final String AWAITING_INPUT = "awaiting input";

    /** The {@code waitingFor} of a job whose tasks are queued behind running tasks. */
    public static final String FREE_CORE = "a free core";

    /** The {@code waitingFor} of a job that is queued behind running jobs. */
    public static final String FREE_DRIVER_SLOT = "a free driver slot";

    /** Returns whether the job waits for something else than its turn, such as a worker. */
    public boolean isBlocked() {
      return waitingFor != null
          && !waitingFor.equals(FREE_CORE)
          && !waitingFor.equals(FREE_DRIVER_SLOT);
    }
  }

  /**
   * The primary table's record count and digest. In JSON each of the {@code metrics} is a member of
   * this object.
   */
  public record Result(long recordCount, String digest, List<Table> tables, ResultMetrics metrics) {
    /**
     * Returns this result with the locations of a job whose output is {@code output}.
     *
     * @param exportId null for an export of a release before 4.0.0
     */
    public Result withLocations(String output, @Nullable String exportId) {
      return new Result(
          recordCount,
          digest,
          tables.stream()
              .map(
                  table ->
                      new Table(
                          table.name(),
                          table.recordCount(),
                          table.byteCount(),
                          table.digest(),
                          table.segmentByteCounts(),
                          ResultTable.formatLocation(output, table.name()),
                          exportId == null || table.name().equals(ResultTable.PRIMARY_NAME)
                              ? null
                              : ResultTable.formatImmutableLocation(
                                  output, exportId, table.name())))
              .toList(),
          metrics);
    }
  }

  /** The primary table of a job that may since have been deleted. */
  public record EarlierResult(String jobId, Table table) {}

  /**
   * A downloadable table.
   *
   * @param digest the SHA-256 of its CSV form, or of the digests of that text's segments
   * @param segmentByteCounts the size of each segment; empty except for a very large table
   * @param location the object that the workers have written, or null
   * @param immutableLocation for an extra table with a {@code location}, the object that only this
   *     job writes. It is deleted when another job replaces the result.
   */
  public record Table(
      String name,
      long recordCount,
      long byteCount,
      String digest,
      List<Long> segmentByteCounts,
      @Nullable String location,
      @Nullable String immutableLocation) {}
}
