package com.bilwater.winnow.algorithms.kmeans;

import com.bilwater.winnow.algorithms.kmeans.planning.KMeansPlanner;
import com.bilwater.winnow.algorithms.kmeans.planning.Phase;
import com.bilwater.winnow.algorithms.kmeans.planning.RoundLayout;
import com.bilwater.winnow.algorithms.kmeans.planning.Schedule;
import com.bilwater.winnow.algorithms.kmeans.points.PointReader;
import com.bilwater.winnow.algorithms.kmeans.search.CenterCache;
import com.bilwater.winnow.algorithms.kmeans.seeding.CostEstimate;
import com.bilwater.winnow.algorithms.kmeans.seeding.SampleSpec;
import com.bilwater.winnow.algorithms.kmeans.totals.ExactSum;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultMetrics;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.round.TaskSplits;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs the planned rounds. Each one broadcasts the candidates or centers of the previous one. */
final class KMeansProgram implements JobProgram {
  private final long seed;
  private final InputSchema schema;
  private final List<Run> input;
  private final @Nullable Surveys surveys;
  private KMeansPlanner planner;
  private boolean seedingEndedEarly;
  private Schedule schedule;
  private List<RoundLayout> rounds;
  private List<Run> centers;
  private int roundIndex;
  private int candidateCount;
  private CostEstimate costEstimate = CostEstimate.UNKNOWN;
  private double remainingCost;

  /** The lowest estimate of any seeding round. */
  private double effectiveRowCount = Double.POSITIVE_INFINITY;

  KMeansProgram(
      KMeansPlanner planner,
      long seed,
      InputStatistics statistics,
      List<Run> input,
      List<Run> sideInput) {
    this.planner = planner;
    schedule = planner.getSchedule();
    rounds = planner.planRounds();
    this.seed = seed;
    schema = statistics.schema();
    this.input = input;
    surveys =
        schedule.sites() == null ? null : new Surveys(schedule.sites(), statistics, sideInput);
    centers = surveys == null ? sideInput : List.of();
    candidateCount = schedule.sampleSizes().isEmpty() ? schedule.maxCandidateCount() : 0;
  }

  @Override
  public Step planFirstStep() {
    return planRound();
  }

  @Override
  public boolean canWidenRounds() {
    return true;
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    return Optional.of(replacePlanner(new KMeansPlanner(planner.getSchedule(), limits)));
  }

  Step replacePlanner(KMeansPlanner newPlanner) {
    // The finished weighing has committed either candidates or centers, whatever the new plan does.
    boolean reclusters = rounds.get(roundIndex).reclusters();
    planner = newPlanner;
    updateRounds();
    if (rounds.get(roundIndex).reclusters() != reclusters) {
      rounds.set(
          roundIndex,
          createRemainingPlanner().replanReclustering(rounds.get(roundIndex), reclusters));
    }
    return planRound();
  }

  private KMeansPlanner createRemainingPlanner() {
    return seedingEndedEarly ? planner.endSeedingEarly() : planner;
  }

  private void updateRounds() {
    KMeansPlanner remaining = createRemainingPlanner();
    schedule = remaining.getSchedule();
    rounds = new ArrayList<>(remaining.planRounds());
  }

  private Step planRound() {
    RoundLayout round = rounds.get(roundIndex);
    RoundLayout.Tasks layout = round.mapTasks();
    PointReader.Buffers buffers = round.scanBuffers();
    long bufferedRecords =
        Math.min(
            layout.splitCount()
                * (buffers.prefetchRecords() + countBatches(round) * buffers.batchRows()),
            schedule.rowCount());
    List<TaskPlan> tasks = new ArrayList<>();
    for (List<Run> runs : divideInput()) {
      List<Run> inputs = new ArrayList<>();
      TaskSplits splits = TaskSplits.appendSplits(runs, layout.splitCount(), inputs);
      InputScan scan =
          new InputScan(splits, round.optionalIndexBytes(), round.splitBytes(), buffers);
      tasks.add(
          planTask(createMapTask(round, scan, tasks.isEmpty()), inputs, layout, bufferedRecords));
    }
    return new Step.Round(
        round.bound().name(),
        tasks,
        round.phase() == Phase.SURVEY ? getSurveys().listBroadcast(centers) : centers,
        round.phase() == Phase.MEASURE && surveys != null ? surveys.getChanges() : List.of());
  }

  private Surveys getSurveys() {
    return Objects.requireNonNull(surveys);
  }

  private List<List<Run>> divideInput() {
    return Runs.splitEvenly(input, rounds.get(roundIndex).mapTasks().taskCount());
  }

  /** Selected rows, assignments and the misses of a cached search each take another batch. */
  private long countBatches(RoundLayout round) {
    if (round.phase() == Phase.SEED || schedule.listsAssignments(round.phase())) {
      return 2;
    }
    return (getRowStride(round) > 1 ? 2L : 1L)
        + (CenterCache.supportsDimensions(schedule.space().dimensionCount()) ? 1 : 0);
  }

  private KMeansTask createMapTask(RoundLayout round, InputScan scan, boolean isFirstTask) {
    long hashKey =
        Hashing.deriveKey(seed, ((long) round.phase().ordinal() << Integer.SIZE) + round.index());
    if (round.phase() == Phase.SEED) {
      return new SampleTask(schedule.space(), scan, hashKey, getSampleSpec(round));
    }
    if (round.phase() == Phase.SURVEY) {
      return getSurveys().createMapTask(schedule.getFormat(Phase.SURVEY, 1), scan);
    }
    return new AssignTask(
        schedule.getFormat(round.phase(), getRowStride(round)),
        scan,
        getPartitionSize(round),
        getRowStride(round),
        hashKey,
        new AssignTask.CenterSource(
            round.reclusters() ? schedule.parameters().centerCount() : 0,
            round.reclusters() && isFirstTask),
        schedule.listsAssignments(round.phase()));
  }

  private SampleSpec getSampleSpec(RoundLayout round) {
    return schedule.getSampleSpec(round.index(), candidateCount, remainingCost);
  }

  private int getRowStride(RoundLayout round) {
    return schedule.getRowStride(round.phase(), round.index(), effectiveRowCount);
  }

  /** Returns the number of candidates or centers to which {@code round} assigns the rows. */
  private int countCells(RoundLayout round) {
    if (round.phase() == Phase.SURVEY) {
      return getSurveys().getSpec().getCellCount();
    }
    int broadcastCount = (int) Runs.countRecords(centers);
    return round.reclusters()
        ? Math.min(broadcastCount, schedule.parameters().centerCount())
        : broadcastCount;
  }

  private int getPartitionSize(RoundLayout round) {
    return Math.ceilDiv(countCells(round), round.reduceTasks().taskCount());
  }

  private static TaskPlan planTask(
      KMeansTask task, List<Run> inputs, RoundLayout.Tasks layout, long bufferedRecords) {
    return new TaskPlan(
        RecordCodec.encode(KMeansTask.class, task),
        inputs,
        layout.memoryBytes(),
        bufferedRecords,
        layout.threadCount());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    RoundLayout round = rounds.get(roundIndex);
    RoundLayout.Tasks layout = round.reduceTasks();
    if (round.phase() == Phase.SEED) {
      List<Run> inputs = new ArrayList<>();
      SelectTask task =
          SelectTask.create(
              schedule.space(),
              getSampleSpec(round),
              round.shuffleBufferBytes(),
              round.index() > 0 && schedule.maySampleRows(),
              mapOutput,
              inputs);
      return List.of(planTask(task, inputs, layout, 0));
    }
    Map<Integer, List<Run>> partitions =
        Runs.groupByPartition(mapOutput.getRuns(OutputKind.SHUFFLE_STATE));
    int cellCount = countCells(round);
    int partitionSize = getPartitionSize(round);
    List<TaskPlan> tasks = new ArrayList<>();
    for (int start = 0; start < cellCount; start += partitionSize) {
      List<Run> inputs =
          new ArrayList<>(partitions.getOrDefault(AssignTask.CENTER_PARTITION, List.of()));
      CenterRange range =
          new CenterRange(
              schedule.getFormat(round.phase(), getRowStride(round)),
              start,
              Math.min(cellCount, start + partitionSize),
              TaskSplits.appendSplits(
                  partitions.getOrDefault(tasks.size(), List.of()), layout.splitCount(), inputs),
              round.shuffleBufferBytes());
      if (round.phase() == Phase.MEASURE && surveys != null) {
        inputs.add(surveys.getSites().slice(start, range.end() - start));
      }
      tasks.add(planTask(createReduceTask(round, range), inputs, layout, 0));
    }
    return tasks;
  }

  private KMeansTask createReduceTask(RoundLayout round, CenterRange range) {
    int centerCount = schedule.parameters().centerCount();
    if (round.phase() == Phase.MEASURE) {
      return new ReportTask(range, centerCount, schedule.sites());
    }
    if (round.phase() == Phase.SURVEY) {
      return getSurveys()
          .createReduceTask(range, schedule.rowCount(), roundIndex == rounds.size() - 2);
    }
    int rowStride = getRowStride(round);
    if (round.phase() == Phase.LLOYD) {
      return new LloydTask(range, schedule.getStepLength(round.index()), rowStride > 1);
    }
    CentroidTask centroids = new CentroidTask(range, rowStride);
    return round.reduceTasks().taskCount() == 1
        ? new ReclusterTask(centroids, centerCount)
        : centroids;
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    RoundLayout round = rounds.get(roundIndex);
    if (round.phase() == Phase.MEASURE) {
      return finishJob(mapOutput, reduceOutput);
    }
    centers = reduceOutput.runs();
    if (round.phase() == Phase.SURVEY) {
      boolean needsSurvey = getSurveys().recordOutput(reduceOutput);
      centers = getSurveys().getCenters();
      roundIndex = needsSurvey ? roundIndex : rounds.size() - 2;
    }
    if (round.phase() == Phase.SEED) {
      candidateCount = (int) Runs.countRecords(centers);
      SelectTask.Estimates estimates =
          RecordCodec.decode(SelectTask.Estimates.class, reduceOutput.summaries().getFirst());
      if (round.index() == 0) {
        costEstimate = estimates.cost();
        remainingCost = costEstimate.computeTotalCost();
      } else {
        remainingCost = costEstimate.computeRemainingCost(estimates.threshold());
      }
      effectiveRowCount = Math.min(effectiveRowCount, estimates.effectiveRowCount());
      if (estimates.endsSeeding()) {
        seedingEndedEarly = true;
        updateRounds();
      }
    }
    roundIndex++;
    return planRound();
  }

  private Step finishJob(StageOutput mapOutput, StageOutput reduceOutput) {
    double cost = schedule.space().convertCost(ExactSum.addEncodedSums(mapOutput.summaries()));
    Map<String, String> labels = new TreeMap<>(Map.of("cost_unit", schedule.space().getCostUnit()));
    long distinctCount = Runs.countRecords(centers);
    if (distinctCount < schedule.parameters().centerCount()) {
      labels.put(
          "note",
          "Centers repeat: k is %d but the input has only %d distinct points%s"
              .formatted(
                  schedule.parameters().centerCount(),
                  distinctCount,
                  schedule.space().weighted() ? " of positive weight" : ""));
    } else if (cost > Double.MAX_VALUE) {
      labels.put("note", "The cost exceeds the largest double, which is reported instead");
    }
    Map<String, Long> counts =
        new TreeMap<>(
            Map.of(
                "candidate_count",
                (long) candidateCount,
                "planned_candidate_count",
                (long) schedule.maxCandidateCount(),
                "empty_center_count",
                ReportTask.countEmptyCenters(reduceOutput.summaries())));
    List<Column> columns =
        ReportTask.getColumns(
            schedule.getFormat(Phase.MEASURE, 1), schema.columns(), schedule.sites());
    List<ResultTable> tables = new ArrayList<>();
    tables.add(new ResultTable(ResultTable.PRIMARY_NAME, columns, reduceOutput.runs()));
    if (schedule.parameters().listAssignments()) {
      tables.add(AssignmentTable.createTable(schema, divideInput(), mapOutput));
    }
    Map<String, Double> values = new TreeMap<>(Map.of("cost", Math.min(cost, Double.MAX_VALUE)));
    if (surveys != null && surveys.getSpec().candidates() != null) {
      values.put("overflow_fraction", ReportTask.computeOverflowFraction(reduceOutput.summaries()));
    }
    if (surveys != null && surveys.getSpec().previous() != null) {
      tables.add(surveys.createChangeTable(schema.columns()));
      counts.putAll(surveys.countChanges());
    }
    return new Step.Finish(
        tables,
        new ResultMetrics(counts, values, labels),
        Map.of(ReportTask.POINT_COUNT, ReportTask.countPoints(reduceOutput.summaries())));
  }
}
