package com.bilwater.winnow.protocol.api;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.round.ResultMetrics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job as clients see it.
 *
 * @param id the decimal job id
 * @param progress null once the job has finished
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
    long submittedAtMillis) {
  /** What the job's driver is doing. */
  public record Progress(
      String phase,
      int finishedTaskCount,
      int taskCount,
      @Nullable String waitingFor,
      boolean uploadRequired,
      @Nullable String driverWorkerId) {}

  /**
   * The primary table's record count and digest. In JSON each of the {@code metrics} is a member of
   * this object.
   */
  public record Result(
      long recordCount, String digest, List<Table> tables, ResultMetrics metrics) {}

  /** A downloadable table; {@code digest} is the SHA-256 of its CSV form. */
  public record Table(String name, long recordCount, long byteCount, String digest) {}
}
