package com.bilwater.winnow.algorithms.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RecordCap;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.ResultTable;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs any {@link Algorithm} in memory and fails with an {@link AssertionError} if it violates a
 * contract of the round engine.
 *
 * <p>{@code layoutSeed} selects what an algorithm must not depend on: the input's run layout,
 * locality groups, batch boundaries, thread counts and the initial contents of memory. A third of
 * the tasks, including the first of each stage, run twice and must write equal output. A second
 * program replays the job and must plan equal stages.
 */
public final class InProcessEngine {
  private static final int MAX_ARGUMENT_BYTES = 16 * 1024;
  private static final int MAX_SUMMARY_BYTES = 2 * 1024;
  private static final int MAX_STAGE_RUNS = 100_000;

  private final Algorithm algorithm;
  private final Deque<Replan> replans;
  private final SplittableRandom random;
  private final Map<StoredStream.Key, StoredStream> streams = new HashMap<>();
  private final List<RoundBound> measuredRounds = new ArrayList<>();
  private final List<JobOutcome.StateTraffic> stateTraffic = new ArrayList<>();
  private ClusterLimits limits;
  private RecordCap cap;
  private long writtenStateBytes;
  private long readStateBytes;
  private List<Run> committedRuns = List.of();
  private int stage;
  private int taskCount;

  /** A change to {@code limits} once {@code roundCount} rounds, at least one, have finished. */
  public record Replan(int roundCount, ClusterLimits limits) {}

  private InProcessEngine(
      Algorithm algorithm,
      ClusterLimits limits,
      List<Replan> replans,
      long recordCount,
      long layoutSeed) {
    this.replans = new ArrayDeque<>(replans);
    this.algorithm = algorithm;
    this.limits = limits;
    cap = limits.getRecordCap(recordCount);
    random = new SplittableRandom(layoutSeed);
  }

  /** Admits and runs a job; a refusal is a {@code WinnowException}. */
  public static JobOutcome runJob(
      Algorithm algorithm, JobSpec spec, JobInput input, ClusterLimits limits, long layoutSeed) {
    return runJob(algorithm, spec, input, null, input.computeStatistics(), limits, layoutSeed);
  }

  /** Admits and runs a job with a side input or with precomputed {@code statistics}. */
  public static JobOutcome runJob(
      Algorithm algorithm,
      JobSpec spec,
      JobInput input,
      @Nullable RecordTable sideInput,
      InputStatistics statistics,
      ClusterLimits limits,
      long layoutSeed) {
    LoadedInput loaded =
        new LoadedInput(List.of(new LoadedInput.Task(input.records(), sideInput)), statistics);
    return runPlan(
        algorithm,
        spec,
        loaded,
        Admission.admitJob(algorithm, spec, statistics, limits),
        limits,
        layoutSeed);
  }

  /** Omits the round that only an input of release 1.0.0 has, which max_rounds does not count. */
  public static long countLimitedRounds(JobPlan plan) {
    return plan.rounds().stream().filter(round -> !round.name().equals("count vertices")).count();
  }

  /** Runs a job within the bounds of {@code plan}. */
  public static JobOutcome runPlan(
      Algorithm algorithm,
      JobSpec spec,
      LoadedInput input,
      JobPlan plan,
      ClusterLimits limits,
      long layoutSeed) {
    checkBound("planned rounds", countLimitedRounds(plan), spec.maxRounds());
    for (RoundBound bound : plan.rounds()) {
      checkBound(
          bound.name() + ": planned task memory",
          bound.taskMemoryBytes(),
          limits.taskMemoryBytes());
    }
    return runPlan(algorithm, spec, input, plan, limits, List.of(), layoutSeed);
  }

  /**
   * Runs a job that changes its limits, so only those and max_rounds bound it. Like a driver, this
   * repeats the rounds if the program cannot keep them.
   */
  public static JobOutcome runWithReplans(
      Algorithm algorithm,
      JobSpec spec,
      LoadedInput input,
      ClusterLimits limits,
      List<Replan> replans) {
    long count = Integer.MAX_VALUE;
    var bound = new RoundBound("any", Long.MAX_VALUE, count, count, count);
    var plan = new JobPlan(Collections.nCopies(spec.maxRounds(), bound), count, 0, 0);
    return runPlan(algorithm, spec, input, plan, limits, replans, 1);
  }

  private static JobOutcome runPlan(
      Algorithm algorithm,
      JobSpec spec,
      LoadedInput input,
      JobPlan plan,
      ClusterLimits limits,
      List<Replan> replans,
      long layoutSeed) {
    InputStatistics statistics = input.statistics();
    InProcessEngine engine =
        new InProcessEngine(algorithm, limits, replans, statistics.recordCount(), layoutSeed);
    List<Run> inputRuns = new ArrayList<>();
    List<Run> sideRuns = new ArrayList<>();
    for (int task = 0; task < input.tasks().size(); task++) {
      long firstRow = Runs.countRecords(inputRuns);
      RecordTable state = input.tasks().get(task).state();
      inputRuns.addAll(
          engine.loadTable(
              task,
              OutputKind.ROUND_RECORDS,
              firstRow,
              input.tasks().get(task).records(),
              input.tasks().get(task).partition(),
              true));
      if (state != null) {
        sideRuns.addAll(
            engine.loadTable(
                task,
                OutputKind.ROUND_STATE,
                firstRow,
                state,
                0,
                !statistics.schema().hasStringIds()));
      }
    }
    long sideRowCount = 0;
    for (Map.Entry<String, RecordTable> side : input.sideTables().entrySet()) {
      int partition =
          Objects.requireNonNull(statistics.sideTables().get(side.getKey())).getPartition();
      sideRuns.addAll(
          engine.loadTable(
              input.tasks().size() + partition,
              OutputKind.ROUND_STATE,
              sideRowCount,
              side.getValue(),
              partition,
              true));
      sideRowCount += side.getValue().getRowCount();
    }
    return engine.runProgram(
        (programSpec, programLimits) ->
            new ReplayedProgram(
                algorithm.createProgram(
                    programSpec, statistics, programLimits, inputRuns, sideRuns),
                algorithm.createProgram(
                    programSpec, statistics, programLimits, inputRuns, sideRuns)),
        spec,
        plan,
        statistics);
  }

  static void checkBound(String quantity, long actual, long bound) {
    assertTrue(
        actual <= bound, () -> "%s: %d exceeds the bound %d".formatted(quantity, actual, bound));
  }

  private List<Run> loadTable(
      int task,
      OutputKind kind,
      long firstRow,
      RecordTable table,
      int partition,
      boolean splitsRuns) {
    StoredStream stream = new StoredStream(kind, cap);
    stream.loadTable(table, firstRow);
    streams.put(new StoredStream.Key(0, task, kind), stream);
    long maxRunRecords =
        Math.min(
            cap.blockRecords(),
            1 + 2L * table.getRowCount() / (1 + random.nextInt(3 * limits.workerCount())));
    List<Run> runs = new ArrayList<>();
    long offset = 0;
    while (offset < table.getRowCount()) {
      long recordCount =
          Math.min(
              table.getRowCount() - offset,
              splitsRuns ? 1 + random.nextLong(maxRunRecords) : Long.MAX_VALUE);
      runs.add(
          new Run(
              0,
              task,
              kind,
              firstRow + offset,
              recordCount,
              partition,
              random.nextInt(limits.workerCount())));
      offset += recordCount;
    }
    return List.copyOf(runs);
  }

  private JobOutcome runProgram(
      BiFunction<JobSpec, ClusterLimits, JobProgram> programFactory,
      JobSpec spec,
      JobPlan plan,
      InputStatistics statistics) {
    long outputBound = plan.storedRecords() - 2 * statistics.recordCount();
    JobProgram program = programFactory.apply(spec, limits);
    measuredRounds.clear();
    committedRuns = List.of();
    Step step = program.planFirstStep();
    while (step instanceof Step.Round round) {
      if (!replans.isEmpty() && replans.getFirst().roundCount() == measuredRounds.size()) {
        limits = replans.removeFirst().limits();
        cap = limits.getRecordCap(statistics.recordCount());
        Optional<Step> replacement = program.replanRounds(limits);
        if (replacement.isEmpty()) {
          return runProgram(programFactory, spec, plan, statistics);
        }
        step = replacement.get();
        continue;
      }
      checkBound("executed rounds", measuredRounds.size() + 1L, plan.rounds().size());
      step = runRound(program, round, plan.rounds().get(measuredRounds.size()), outputBound);
    }
    if (step instanceof Step.Restart restart) {
      JobSpec restartSpec = spec.toBuilder().parameters(restart.parameters()).build();
      assertNotEquals(spec, restartSpec, "a second restart");
      return runProgram(programFactory, restartSpec, plan, statistics);
    }
    Step.Finish finish = (Step.Finish) step;
    assertEquals(Optional.empty(), algorithm.findResultDefect(spec, statistics, finish));
    assertEquals(ResultTable.PRIMARY_NAME, finish.tables().getFirst().name());
    Map<String, RecordTable> tables = new LinkedHashMap<>();
    Map<String, List<Column>> columns = new LinkedHashMap<>();
    long resultRecords = 0;
    for (ResultTable table : finish.tables()) {
      assertTrue(
          table.runs().stream().allMatch(run -> run.stage() > 0),
          "a result run is not round output");
      checkReadable(table.runs(), committedRuns);
      tables.put(table.name(), readTable(table));
      columns.put(table.name(), table.columns());
      resultRecords += countCappedRecords(table.runs());
    }
    checkBound("stored records at the end, less 2 x input", 3 * resultRecords, outputBound);
    return new JobOutcome(
        plan, measuredRounds, stateTraffic, taskCount, tables, columns, finish.metrics());
  }

  private Step runRound(JobProgram program, Step.Round round, RoundBound bound, long outputBound) {
    String label = "round %d (%s): ".formatted(measuredRounds.size() + 1, round.name());
    assertFalse(round.mapTasks().isEmpty(), label + "no map task");
    assertTrue(
        round.broadcast().stream().allMatch(run -> run.kind() == OutputKind.ROUND_STATE),
        label + "a broadcast run is not ROUND_STATE");
    checkReadable(round.broadcast(), committedRuns);
    checkReadable(round.retained(), committedRuns);

    StageOutput mapOutput = runStage(round.mapTasks(), round.broadcast(), committedRuns);
    List<Run> shuffle = mapOutput.runs().stream().filter(run -> run.kind().isShuffle()).toList();
    List<TaskPlan> reduceTasks = program.planReduceTasks(mapOutput);
    StageOutput reduceOutput =
        runStage(reduceTasks, round.broadcast(), concatenateLists(committedRuns, shuffle));
    assertTrue(
        reduceOutput.runs().stream().noneMatch(run -> run.kind().isShuffle()),
        label + "a reduce task wrote shuffle output");

    List<TaskPlan> tasks = concatenateLists(round.mapTasks(), reduceTasks);
    List<Run> output =
        concatenateLists(mapOutput.runs(), reduceOutput.runs()).stream()
            .filter(run -> !run.kind().isShuffle())
            .toList();
    RoundBound measured =
        new RoundBound(
            round.name(),
            tasks.stream().mapToLong(TaskPlan::memoryBytes).max().orElse(0),
            reduceTasks.stream().mapToLong(InProcessEngine::countShuffleRecords).max().orElse(0),
            Runs.countRecords(shuffle),
            Runs.countRecords(output));
    checkBound(label + "taskMemoryBytes", measured.taskMemoryBytes(), bound.taskMemoryBytes());
    checkBound(label + "taskRecords", measured.taskRecords(), bound.taskRecords());
    checkBound(label + "shuffleRecords", measured.shuffleRecords(), bound.shuffleRecords());
    checkBound(label + "outputRecords", measured.outputRecords(), bound.outputRecords());
    checkBound(
        label + "storedRecords, less 2 x input",
        2 * (countCappedRecords(committedRuns) + countCappedRecords(output))
            + countCappedRecords(shuffle),
        outputBound);
    measuredRounds.add(measured);
    stateTraffic.add(new JobOutcome.StateTraffic(writtenStateBytes, readStateBytes));
    writtenStateBytes = 0;
    readStateBytes = 0;
    Step next = program.planNextStep(mapOutput, reduceOutput);
    List<Run> retained =
        next instanceof Step.Round nextRound
            ? nextRound.selectLiveRuns(round.retained())
            : round.retained();
    committedRuns =
        concatenateLists(
            retained.stream().filter(run -> run.stage() > 0).distinct().toList(), output);
    return next;
  }

  private StageOutput runStage(List<TaskPlan> tasks, List<Run> broadcast, List<Run> readable) {
    stage++;
    taskCount += tasks.size();
    checkReadable(tasks.stream().flatMap(task -> task.inputs().stream()).toList(), readable);
    List<Run> runs = new ArrayList<>();
    List<byte[]> summaries = new ArrayList<>();
    for (int index = 0; index < tasks.size(); index++) {
      TaskPlan task = tasks.get(index);
      checkBound("TaskPlan.bufferedRecords", task.bufferedRecords(), cap.bufferedRecords());
      checkBound("TaskPlan.memoryBytes", task.memoryBytes(), limits.taskMemoryBytes());
      checkBound("task argument bytes", task.arguments().length, MAX_ARGUMENT_BYTES);
      Attempt attempt = runAttempt(task, broadcast);
      if (index == 0 || random.nextInt(3) == 0) {
        Attempt rerun = runAttempt(task, broadcast);
        assertEquals(attempt.summary(), rerun.summary(), "summary of a rerun in stage " + stage);
        for (OutputKind kind : OutputKind.values()) {
          assertEquals(
              attempt.context().getOutput(kind).getRuns(),
              rerun.context().getOutput(kind).getRuns(),
              kind + " of a rerun in stage " + stage);
        }
      }
      summaries.add(attempt.summary().array());
      writtenStateBytes +=
          attempt.context().getOutput(OutputKind.SHUFFLE_STATE).computeEncodedBytes();
      readStateBytes += attempt.context().getReadStateBytes();
      int localityGroup = random.nextInt(limits.workerCount());
      for (OutputKind kind : OutputKind.values()) {
        StoredStream stream = attempt.context().getOutput(kind);
        streams.put(new StoredStream.Key(stage, index, kind), stream);
        for (StoredStream.WrittenRun run : stream.getRuns()) {
          runs.add(
              new Run(
                  stage,
                  index,
                  kind,
                  run.offset(),
                  run.records().getRowCount(),
                  run.partition(),
                  localityGroup));
        }
      }
    }
    checkBound("runs of one stage", runs.size(), MAX_STAGE_RUNS);
    return new StageOutput(List.copyOf(runs), List.copyOf(summaries));
  }

  private record Attempt(CheckedTaskContext context, ByteBuffer summary) {}

  private Attempt runAttempt(TaskPlan task, List<Run> broadcast) {
    try (CheckedTaskContext context =
        new CheckedTaskContext(task, broadcast, streams, cap, random.split())) {
      byte[] summary = algorithm.runTask(task.arguments().clone(), context);
      context.checkReadersClosed();
      checkBound("task summary bytes", summary.length, MAX_SUMMARY_BYTES);
      return new Attempt(context, ByteBuffer.wrap(summary));
    }
  }

  /** Checks that each of {@code runs} is loaded input or is covered by {@code readable}. */
  private static void checkReadable(List<Run> runs, List<Run> readable) {
    Map<StoredStream.Key, BitSet> offsets = new HashMap<>();
    for (Run run : readable) {
      offsets
          .computeIfAbsent(StoredStream.Key.fromRun(run), _ -> new BitSet())
          .set((int) run.offset(), (int) (run.offset() + run.recordCount()));
    }
    for (Run run : runs) {
      BitSet covered = offsets.getOrDefault(StoredStream.Key.fromRun(run), new BitSet());
      assertTrue(
          run.stage() == 0
              || covered.nextClearBit((int) run.offset()) >= run.offset() + run.recordCount(),
          () -> run + " is retired or not committed");
    }
  }

  private RecordTable readTable(ResultTable result) {
    RecordTable table = new RecordTable(Column.getTypes(result.columns()));
    RecordBatch batch = new RecordBatch(table.getTypes());
    int bufferBytes = TaskContext.MIN_READ_BUFFER_BYTES;
    TaskPlan task = new TaskPlan(new byte[0], result.runs(), bufferBytes, 0, 1);
    try (CheckedTaskContext context =
            new CheckedTaskContext(task, List.of(), streams, RecordCap.UNLIMITED, random.split());
        RecordReader reader = context.openInputs(0, result.runs().size(), bufferBytes, 0)) {
      while (reader.readBatch(batch)) {
        table.appendBatch(batch);
      }
    }
    return table;
  }

  private static long countShuffleRecords(TaskPlan task) {
    return Runs.countRecords(task.inputs().stream().filter(run -> run.kind().isShuffle()).toList());
  }

  private static long countCappedRecords(List<Run> runs) {
    return Runs.countRecords(runs.stream().filter(run -> run.kind().isCapped()).toList());
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
