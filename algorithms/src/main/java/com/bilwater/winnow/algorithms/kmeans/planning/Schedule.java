package com.bilwater.winnow.algorithms.kmeans.planning;

import com.bilwater.winnow.algorithms.kmeans.points.PointSpace;
import com.bilwater.winnow.algorithms.kmeans.search.CenterGrid;
import com.bilwater.winnow.algorithms.kmeans.seeding.CostConcentration;
import com.bilwater.winnow.algorithms.kmeans.seeding.CostEstimate;
import com.bilwater.winnow.algorithms.kmeans.seeding.SampleSpec;
import com.bilwater.winnow.algorithms.kmeans.sites.SiteSpec;
import com.bilwater.winnow.algorithms.kmeans.totals.BinnedSums;
import com.bilwater.winnow.algorithms.kmeans.totals.CellTotals;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every choice that affects the output. It is a function of the input and the job's parameters,
 * never of the cluster. The constants come from journal/kmeans-schedule.md.
 *
 * @param maxCandidateCount the most candidates of all seeding rounds together
 * @param sampleSizes the most candidates that each seeding round adds; empty with initial centers
 *     or candidates
 * @param sites null unless the centers are chosen from a pool
 * @param surveyCount the most rounds that choose from it
 */
public record Schedule(
    PointSpace space,
    KMeansParameters parameters,
    long rowCount,
    int maxCandidateCount,
    List<Integer> sampleSizes,
    int lloydRoundCount,
    @Nullable SiteSpec sites,
    int surveyCount) {
  /** The index of the seeding round that looks for groups without a candidate, if one follows. */
  private static final int COARSE_ROUND_INDEX = 1;

  private static final int MAX_LLOYD_ROUND_COUNT = 100;
  private static final int MAX_SURVEY_COUNT = 3;
  private static final double LONG_STEP_LENGTH = 1.7;

  /** Without a grid, few rows are near a boundary, and a longer last step mostly overshoots. */
  private static final double DENSE_STEP_LENGTH = 1.35;

  private static final int MIN_LONG_STEP_CENTER_COUNT = 100;

  /** The mean number of rows per candidate that sampling must leave. */
  private static final int MIN_WEIGHED_ROWS = 200;

  /** The same without a grid, where a search costs more and sampling costs less. */
  private static final int MIN_DENSE_WEIGHED_ROWS = 48;

  /** The mean number of rows per center that sampling must leave in a Lloyd round. */
  private static final int MIN_LLOYD_ROWS = 2500;

  /** The same if a later Lloyd round corrects the sampling error. */
  private static final int MIN_EARLY_LLOYD_ROWS = 1000;

  /** Without a grid, a Lloyd round samples this many times fewer rows. */
  private static final double DENSE_LLOYD_DIVISOR = 2.5;

  /** With fewer effective rows per candidate, outliers dominate and need exact weights. */
  private static final double MIN_EFFECTIVE_ROWS = 15;

  /**
   * The stride that {@link #MIN_EFFECTIVE_ROWS} allows; the limit grows with the effective rows.
   */
  private static final int BASE_ROW_STRIDE = 8;

  /** From this stride on, a round samples {@link #LARGE_INPUT_ROW_SHARE} of the minimum rows. */
  private static final int LARGE_INPUT_STRIDE = 4;

  private static final double LARGE_INPUT_ROW_SHARE = 0.625;

  /** The rows that the first seeding round considers per candidate; the surplus covers repeats. */
  private static final double UNIFORM_OVERSAMPLING = 4;

  /** The same for later rounds; the surplus covers the error of the {@link CostEstimate}. */
  private static final double COST_OVERSAMPLING = 1.4;

  /** The precision of a sampled offset, whose rounding error is far below the sampling error. */
  private static final int SAMPLED_BIN_BITS = 6;

  /**
   * Candidates beyond three per center have at most this many values, so they fit small workers.
   */
  private static final long MAX_CANDIDATE_VALUE_COUNT = 2_500_000;

  public static Schedule create(JobSpec spec, InputStatistics statistics) {
    KMeansParameters parameters = KMeansParameters.parseSpec(spec);
    long rowCount = statistics.recordCount();
    parameters.checkRowCount(rowCount);
    PointSpace space = PointSpace.create(statistics);
    SiteSpec sites = SiteParameters.createSpec(spec, statistics, space, parameters.centerCount());
    int freeRoundCount = countFreeRounds(spec);
    if (sites != null && sites.candidates() != null) {
      int surveyCount = Math.min(1 + freeRoundCount, MAX_SURVEY_COUNT);
      return new Schedule(
          space, parameters, rowCount, sites.getSiteCount(), List.of(), 0, sites, surveyCount);
    }
    if (spec.sideInput() != null) {
      int lloydCount = Math.min(freeRoundCount, MAX_LLOYD_ROUND_COUNT);
      return new Schedule(space, parameters, rowCount, 0, List.of(), lloydCount, null, 0);
    }
    int candidateCount =
        countCandidates(rowCount, space.dimensionCount(), parameters.centerCount());
    int usefulRoundCount = candidateCount == rowCount ? 0 : freeRoundCount;
    List<Integer> sampleSizes =
        divideCandidates(candidateCount, parameters.centerCount(), 1 + usefulRoundCount);
    return new Schedule(
        space,
        parameters,
        rowCount,
        candidateCount,
        sampleSizes,
        Math.min(1 + usefulRoundCount - sampleSizes.size(), MAX_LLOYD_ROUND_COUNT),
        sites,
        sites == null ? 0 : 1);
  }

  /** Returns the rounds of a job beyond those that it requires, or refuses the job. */
  static int countFreeRounds(JobSpec spec) {
    int minRoundCount = SiteParameters.countMinRounds(spec);
    if (spec.maxRounds() < minRoundCount) {
      throw new WinnowException(
          ErrorCode.ROUND_LIMIT_EXCEEDED,
          "Job requires %d rounds but --max-rounds is %d"
              .formatted(minRoundCount, spec.maxRounds()));
    }
    return spec.maxRounds() - minRoundCount;
  }

  /**
   * Returns the sample sizes of at most three seeding rounds. The last round keeps at least k
   * points, so it finds all that remain of an input with k distinct ones. It may use part of what
   * the coarse round leaves.
   */
  private static List<Integer> divideCandidates(
      int candidateCount, int centerCount, int maxRoundCount) {
    if (maxRoundCount == 1) {
      return List.of(candidateCount);
    }
    int lastSize = candidateCount - candidateCount / 3;
    int firstSize = Math.max(centerCount, candidateCount / (maxRoundCount == 2 ? 3 : 4));
    return maxRoundCount == 2
        ? List.of(firstSize, lastSize)
        : List.of(firstSize, candidateCount / 4, lastSize);
  }

  private static int countCandidates(long rowCount, int dimensionCount, long centerCount) {
    // Without a grid, the time of a pass is proportional to the number of candidates.
    int countPerCenter = dimensionCount <= CenterGrid.MAX_DIMENSION_COUNT ? 6 : 5;
    long preferredCount =
        countPerCenter * centerCount
            + Math.clamp(rowCount / (64L * dimensionCount * dimensionCount), 300, 1000);
    long affordableCount =
        Math.max(3 * centerCount, MAX_CANDIDATE_VALUE_COUNT / (dimensionCount + 2));
    return (int) Math.min(rowCount, Math.min(preferredCount, affordableCount));
  }

  /** Returns the most candidates after {@code roundCount} seeding rounds, for any seed. */
  int getMaxCandidateCount(int roundCount) {
    int candidateCount = 0;
    for (int sampleSize : sampleSizes.subList(0, roundCount)) {
      candidateCount += sampleSize;
    }
    return Math.min(candidateCount, maxCandidateCount);
  }

  /** Returns the most points or cells of tasks that each write up to {@code outputCount}. */
  long getMaxShuffledCount(int outputCount, int taskCount) {
    return Math.min(rowCount, (long) taskCount * outputCount);
  }

  /**
   * Returns how far Lloyd round {@code index} moves a center, as a multiple of the way to its
   * centroid.
   */
  public double getStepLength(int index) {
    // Reclustered centers are near a local minimum, where long steps converge faster. The last step
    // ends on the centroids, unless it is the only one and many centers have not converged.
    boolean endsOnCentroids =
        index == lloydRoundCount - 1
            && (index > 0 || parameters.centerCount() < MIN_LONG_STEP_CENTER_COUNT);
    if (sampleSizes.isEmpty() || endsOnCentroids) {
      return 1;
    }
    return isDense() && lloydRoundCount == 1 ? DENSE_STEP_LENGTH : LONG_STEP_LENGTH;
  }

  /** Returns whether there are too many dimensions for a grid. */
  boolean isDense() {
    return space.dimensionCount() > CenterGrid.MAX_DIMENSION_COUNT;
  }

  /** Returns the size of the sample that seeding round {@code index} draws, and may keep. */
  int getMaxSampleSize(int index) {
    return index == COARSE_ROUND_INDEX && mayEndSeedingEarly()
        ? maxCandidateCount - sampleSizes.getFirst()
        : sampleSizes.get(index);
  }

  /**
   * Returns whether the coarse round may be the last. In low dimensions it always removes most of
   * the cost, and Lloyd passes gain less.
   */
  boolean mayEndSeedingEarly() {
    return isDense() && sampleSizes.size() > COARSE_ROUND_INDEX + 1;
  }

  /** Returns the schedule in which a Lloyd pass replaces the seeding round after the coarse one. */
  Schedule endSeedingEarly() {
    return new Schedule(
        space,
        parameters,
        rowCount,
        maxCandidateCount,
        List.of(sampleSizes.getFirst(), getMaxSampleSize(COARSE_ROUND_INDEX)),
        Math.min(lloydRoundCount + 1, MAX_LLOYD_ROUND_COUNT),
        sites,
        surveyCount);
  }

  /** Returns whether a round may use a sample of the rows, if the cost is not concentrated. */
  public boolean maySampleRows() {
    return getMaxRowStride(Phase.WEIGH, 0) > 1
        || getMaxRowStride(Phase.LLOYD, 0) > 1
        || (mayEndSeedingEarly() && endSeedingEarly().maySampleRows());
  }

  /**
   * Returns the sample of seeding round {@code index}. The expected number of rows above its
   * minimum priority depends on the sample size and the distribution, but not on the row count.
   *
   * @param candidateCount the candidates of the earlier rounds
   * @param cost a low estimate of the cost against those candidates, or 0
   */
  public SampleSpec getSampleSpec(int index, int candidateCount, double cost) {
    int size = Math.min(getMaxSampleSize(index), maxCandidateCount - candidateCount);
    double totalPriority =
        index == 0 ? (double) rowCount / UNIFORM_OVERSAMPLING : cost / COST_OVERSAMPLING;
    return new SampleSpec(
        size,
        Math.min(size, sampleSizes.get(index)),
        space.weighted() || sampleSizes.size() == 1 ? 0 : totalPriority / size,
        index == COARSE_ROUND_INDEX && index < sampleSizes.size() - 1);
  }

  /** Returns s if a round uses one row in s, given the estimate of {@link CostConcentration}. */
  public int getRowStride(Phase phase, int index, double effectiveRowCount) {
    double surplus = effectiveRowCount / (MIN_EFFECTIVE_ROWS * maxCandidateCount);
    return surplus >= 1
        ? (int) Math.min(getMaxRowStride(phase, index), BASE_ROW_STRIDE * surplus)
        : 1;
  }

  /** Returns the stride of round {@code index} of {@code phase} for an input without outliers. */
  public int getMaxRowStride(Phase phase, int index) {
    if (space.weighted() || lloydRoundCount + surveyCount == 0) {
      return 1;
    }
    boolean dense = isDense();
    long sampledRows = rowCount;
    if (phase == Phase.WEIGH) {
      long rowsPerCandidate = dense ? MIN_DENSE_WEIGHED_ROWS : MIN_WEIGHED_ROWS;
      sampledRows = rowsPerCandidate * maxCandidateCount;
    } else if (phase == Phase.LLOYD && maySampleLloydRound(index)) {
      long rowsPerCenter = index < lloydRoundCount - 1 ? MIN_EARLY_LLOYD_ROWS : MIN_LLOYD_ROWS;
      sampledRows =
          (long) (rowsPerCenter * parameters.centerCount() / (dense ? DENSE_LLOYD_DIVISOR : 1));
    }
    double ratio = (double) rowCount / (double) sampledRows;
    return (int)
        Math.max(1, ratio < LARGE_INPUT_STRIDE || dense ? ratio : ratio / LARGE_INPUT_ROW_SHARE);
  }

  /** A last step is exact if there are few centers, or if many rounds let them converge. */
  private boolean maySampleLloydRound(int index) {
    return getStepLength(index) > 1
        || (isDense()
            && index == 1
            && !sampleSizes.isEmpty()
            && parameters.centerCount() >= MIN_LONG_STEP_CENTER_COUNT);
  }

  /** Returns whether a round of {@code phase} writes the nearest center of each row. */
  public boolean listsAssignments(Phase phase) {
    return phase == Phase.MEASURE && parameters.listAssignments();
  }

  /** Returns the format of the totals that a round of {@code phase} shuffles. */
  public CellTotals.Format getFormat(Phase phase, int rowStride) {
    // A row's bin follows from the sum of its offsets in all dimensions.
    int sampledBits =
        SAMPLED_BIN_BITS + Integer.SIZE - Integer.numberOfLeadingZeros(space.dimensionCount());
    int binBits =
        Math.min(
            rowStride > 1 ? sampledBits : BinnedSums.MAX_BIN_BITS,
            Long.numberOfLeadingZeros(rowCount) - 1);
    if (phase == Phase.MEASURE) {
      return new CellTotals.Format(
          space,
          parameters.reportDistances() ? CellTotals.Kind.DISTANCES : CellTotals.Kind.COUNTS,
          binBits);
    }
    return new CellTotals.Format(
        space,
        phase == Phase.SURVEY
            ? Objects.requireNonNull(sites).getTotalsKind()
            : CellTotals.Kind.CENTROIDS,
        binBits);
  }
}
