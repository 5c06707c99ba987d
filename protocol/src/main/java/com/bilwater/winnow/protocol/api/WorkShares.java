package com.bilwater.winnow.protocol.api;

/** The finished share of a job's work, from 0 to 1. It does not depend on the elapsed time. */
public final class WorkShares {
  /** The share of a typical job's time that precedes its rounds. */
  private static final double LOAD_SHARE = 0.4;

  private WorkShares() {}

  /** Rounds may start before the acceptance, and then the whole input is loaded. */
  public static double computeLoadedShare(String phase, int finishedTaskCount, int taskCount) {
    return phase.equals("loading")
        ? (double) finishedTaskCount / Math.max(1, taskCount)
        : phase.startsWith("round") || phase.equals("publishing") ? 1 : 0;
  }

  public static double computeShareBeforeAcceptance(double loadedShare) {
    return LOAD_SHARE * loadedShare;
  }

  public static double computeShareAfterAcceptance(int committedRounds, int plannedRounds) {
    int roundCount = Math.max(1, plannedRounds);
    // Half a round stands for the publication.
    return LOAD_SHARE + (1 - LOAD_SHARE) * Math.min(committedRounds, roundCount - 0.5) / roundCount;
  }

  /** Returns the share that the log records, which every leader therefore knows. */
  public static double computeCommittedShare(JobStatus job) {
    if (job.state().isTerminal()) {
      return 1;
    }
    return job.input() == null
        ? 0
        : computeShareAfterAcceptance(job.committedRounds(), job.plannedRounds());
  }

  static double computeDoneShare(JobStatus job) {
    JobStatus.Progress progress = job.progress();
    return progress != null && job.input() == null
        ? computeShareBeforeAcceptance(
            computeLoadedShare(
                progress.phase(), progress.finishedTaskCount(), progress.taskCount()))
        : computeCommittedShare(job);
  }
}
