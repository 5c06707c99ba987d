package com.bilwater.winnow.bench.tasks;

import com.bilwater.winnow.cli.options.Algorithms;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import com.bilwater.winnow.core.statistics.SketchOptions;
import com.bilwater.winnow.formats.InputLayout;
import com.bilwater.winnow.formats.InputReader;
import com.bilwater.winnow.generator.NightJob;
import com.bilwater.winnow.generator.NightSpec;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import com.bilwater.winnow.stores.listing.LocalInputFiles;
import com.bilwater.winnow.stores.local.LocalInputStore;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Runs the jobs of a generated night on one thread, with their pages in memory, and prints the time
 * of each phase. The units of work are bytes for parsing and encoding, and otherwise input records.
 * A stage's time excludes decoding, digests and encoding. See bench/tasks.
 */
public final class TaskBenchmark {
  private static final MemoryBudget BUDGET = MemoryBudget.create(256 << 20, 1, false);
  private static final int WORKER_COUNT = 16;
  private static final long INPUT_BYTES_PER_SLOT = 32 << 20;

  private final Map<MemoryStream.Key, MemoryStream> streams = new HashMap<>();
  private final Algorithm algorithm;
  private final Arena arena;
  private final MemoryPool pool;
  private final PhaseTimer timer;
  private int stageIndex;

  private TaskBenchmark(String type, Arena arena, MemoryPool pool, PhaseTimer timer) {
    algorithm = Algorithms.createRegistry().getAlgorithm(type);
    this.arena = arena;
    this.pool = pool;
    this.timer = timer;
  }

  /** Takes {@code DIRECTORY SEED JOB_REGEX PASS_COUNT}; without arguments, prints JVM options. */
  public static void main(String[] arguments) throws IOException {
    if (arguments.length == 0) {
      BUDGET.getJvmOptions().forEach(System.out::println);
      System.out.println("-XX:CompileCommand=dontinline,com.bilwater.winnow.bench.*::*Batch");
      return;
    }
    NightSpec night =
        new NightSpec(
            Long.parseLong(arguments[1]), 1, NightSpec.Preset.STANDARD, NightSpec.IdMix.MIXED);
    List<NightJob> jobs =
        night.createJobs().stream().filter(job -> job.name().matches(arguments[2])).toList();
    try (MemoryPool pool = new MemoryPool(BUDGET.taskMemoryBytes())) {
      for (int pass = 0; pass < Integer.parseInt(arguments[3]); pass++) {
        PhaseTimer timer = new PhaseTimer();
        long digest = 0;
        for (NightJob job : jobs) {
          try (Arena arena = Arena.ofConfined()) {
            digest +=
                new TaskBenchmark(job.type(), arena, pool, timer)
                    .runJob(job, Path.of(arguments[0], job.name() + ".csv"));
          }
        }
        timer.printPhases();
        System.out.printf("Digest of all written records: %016x%n", digest);
      }
    }
  }

  private MemoryStream getStream(MemoryStream.Key key) {
    return streams.computeIfAbsent(key, _ -> new MemoryStream(arena, timer));
  }

  /** Returns the sum of the digests of the job's streams. */
  private long runJob(NightJob job, Path path) throws IOException {
    JobProgram program = createProgram(job, loadInput(LocalInputFiles.describeFile(path)));
    Step step = program.planFirstStep();
    while (step instanceof Step.Round round) {
      String phase = job.type() + " " + round.name();
      StageOutput mapOutput = runStage(phase + " (map)", round.mapTasks(), round.broadcast());
      StageOutput reduceOutput =
          runStage(phase + " (reduce)", program.planReduceTasks(mapOutput), round.broadcast());
      step = program.planNextStep(mapOutput, reduceOutput);
    }
    return streams.values().stream().mapToLong(MemoryStream::getDigest).sum();
  }

  private InputStatistics loadInput(InputFile file) {
    InputReader reader = new InputReader(LocalInputStore.createUnrestricted());
    InputLayout layout =
        reader.inspectInput(List.of(file), algorithm.getInputShape(), InputOptions.DEFAULTS);
    InputStatisticsCollector statistics =
        new InputStatisticsCollector(layout.schema(), SketchOptions.DEFAULTS);
    MemoryStream input = getStream(new MemoryStream.Key(0, 0, OutputKind.ROUND_RECORDS));
    timer.switchPhase("parse");
    timer.addWork(file.sizeBytes());
    reader.readFiles(
        layout,
        List.of(file),
        batch -> {
          timer.switchPhase("statistics");
          statistics.addBatch(batch);
          timer.addWork(batch.getRowCount());
          timer.switchPhase("parse");
          input.writeBatch(batch);
        });
    timer.switchPhase(PhaseTimer.UNTIMED);
    return statistics.getStatistics(file.sizeBytes());
  }

  private JobProgram createProgram(NightJob job, InputStatistics statistics) {
    int slotCount = Math.clamp(statistics.byteCount() / INPUT_BYTES_PER_SLOT, 1, WORKER_COUNT);
    List<Run> input = new ArrayList<>();
    for (int slot = 0; slot < slotCount; slot++) {
      long start = statistics.recordCount() * slot / slotCount;
      long end = statistics.recordCount() * (slot + 1) / slotCount;
      input.add(new Run(0, 0, OutputKind.ROUND_RECORDS, start, end - start, 0, slot));
    }
    long taskBytes = BUDGET.taskMemoryBytes();
    ClusterLimits limits =
        new ClusterLimits(slotCount, WORKER_COUNT, slotCount, taskBytes, taskBytes, 1);
    return algorithm.createProgram(job.createSpec(), statistics, limits, input, List.of());
  }

  private StageOutput runStage(String phase, List<TaskPlan> tasks, List<Run> broadcast) {
    var stage = new MemoryTaskContext.Stage(++stageIndex, broadcast, this::getStream, timer);
    List<Run> runs = new ArrayList<>();
    List<byte[]> summaries = new ArrayList<>();
    for (TaskPlan task : tasks) {
      try (MemoryReservation memory = Objects.requireNonNull(pool.tryReserve(task.memoryBytes()))) {
        var context = new MemoryTaskContext(stage, summaries.size(), task.inputs(), memory);
        timer.switchPhase(phase);
        timer.addWork(Runs.countRecords(task.inputs()));
        summaries.add(algorithm.runTask(task.arguments(), context));
        timer.switchPhase(PhaseTimer.UNTIMED);
        runs.addAll(context.listWrittenRuns());
      }
    }
    return new StageOutput(runs, summaries);
  }
}
