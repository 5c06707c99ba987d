package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputStatistics;
import com.bilwater.winnow.core.job.JobSpec;

/**
 * Every choice that affects the output. It is a function of the input and the job's parameters,
 * never of the cluster.
 *
 * @param seedingRoundCount 0 if the job has initial centers
 * @param sampleSize the most candidates that one seeding round adds
 * @param spareRound whether the round limit allows reclustering to take a round of its own
 */
record Schedule(
    PointSpace space,
    KMeansParameters parameters,
    long rowCount,
    int seedingRoundCount,
    int sampleSize,
    int lloydRoundCount,
    boolean spareRound) {
  private static final int MAX_LLOYD_ROUND_COUNT = 100;

  /** Up to this many input values, one task can merge all candidate totals on any cluster. */
  private static final long MAX_SMALL_VALUE_COUNT = 1 << 21;

  /**
   * Candidates beyond three per center have at most this many values, so they fit small workers.
   */
  private static final long MAX_CANDIDATE_VALUE_COUNT = 2_500_000;

  static Schedule create(JobSpec spec, InputStatistics statistics) {
    KMeansParameters parameters = KMeansParameters.parseSpec(spec);
    long rowCount = statistics.recordCount();
    parameters.checkRowCount(rowCount);
    PointSpace space = PointSpace.create(statistics);
    int minRoundCount = spec.sideInput() == null ? 3 : 1;
    if (spec.maxRounds() < minRoundCount) {
      throw new WinnowException(
          ErrorCode.ROUND_LIMIT_EXCEEDED,
          "Job requires %d rounds but --max-rounds is %d"
              .formatted(minRoundCount, spec.maxRounds()));
    }
    int freeRoundCount = spec.maxRounds() - minRoundCount;
    if (spec.sideInput() != null) {
      return new Schedule(
          space,
          parameters,
          rowCount,
          0,
          0,
          Math.min(freeRoundCount, MAX_LLOYD_ROUND_COUNT),
          false);
    }
    long centerCount = parameters.centerCount();
    long candidateCount =
        Math.max(
            3 * centerCount,
            Math.min(
                MAX_CANDIDATE_VALUE_COUNT / (space.dimensionCount() + 2), 6 * centerCount + 1000));
    if (candidateCount >= rowCount) {
      return new Schedule(space, parameters, rowCount, 1, (int) rowCount, 0, false);
    }
    int seedingRoundCount = Math.min(2, 1 + freeRoundCount);
    freeRoundCount -= seedingRoundCount - 1;
    boolean spareRound =
        freeRoundCount > 0 && rowCount > MAX_SMALL_VALUE_COUNT / space.dimensionCount();
    freeRoundCount -= spareRound ? 1 : 0;
    return new Schedule(
        space,
        parameters,
        rowCount,
        seedingRoundCount,
        (int) Math.ceilDiv(candidateCount, seedingRoundCount),
        Math.min(freeRoundCount, MAX_LLOYD_ROUND_COUNT),
        spareRound);
  }

  /** Returns the most candidates after {@code roundCount} seeding rounds, for any seed. */
  int getMaxCandidateCount(int roundCount) {
    return (int) Math.min(rowCount, (long) roundCount * sampleSize);
  }

  /** Returns how far Lloyd round {@code index} moves a center toward its centroid. */
  double getStepLength(int index) {
    return 1;
  }

  /** Returns the format of the totals that a round of {@code phase} shuffles. */
  CellTotals.Format getFormat(Phase phase) {
    int binBits = Math.min(BinnedSums.MAX_BIN_BITS, Long.numberOfLeadingZeros(rowCount) - 1);
    if (phase == Phase.MEASURE) {
      return new CellTotals.Format(
          space,
          parameters.reportDistances() ? CellTotals.Kind.DISTANCES : CellTotals.Kind.COUNTS,
          binBits);
    }
    return new CellTotals.Format(space, CellTotals.Kind.CENTROIDS, binBits);
  }
}
