package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputSchema;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.InputStatistics;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds string vertex ids to a graph algorithm on integer ids, at the cost of two rounds. Jobs with
 * integer ids run unchanged.
 *
 * <p>The first round shuffles the distinct names by hash and compares those with equal hashes byte
 * by byte, so that {@link NameIds} is one-to-one for every seed. The wrapped algorithm reads the
 * input through that map, as sparse ids, with one input reader open at a time, unless each has a
 * buffer of {@link TaskContext#MIN_READ_BUFFER_BYTES}. The last round replaces the values of each
 * INT64 result column with their names.
 *
 * <p>Names are vertex state. Memory is a worst-case bound: names that do not fit take more passes
 * within a task, never more rounds.
 */
public final class NamedVertexAlgorithm implements Algorithm {
  private static final int VERSION = 1;
  private static final long HASH_PURPOSE = 1000;

  private final Algorithm graphAlgorithm;
  private final long hashMask;

  public NamedVertexAlgorithm(Algorithm graphAlgorithm) {
    this(graphAlgorithm, NameHash.BIT_COUNT);
  }

  /** Lets a test cause collisions with a short hash. */
  NamedVertexAlgorithm(Algorithm graphAlgorithm, int hashBits) {
    this.graphAlgorithm = graphAlgorithm;
    hashMask = Long.MAX_VALUE ^ (Long.MAX_VALUE >>> hashBits);
  }

  @Override
  public String getType() {
    return graphAlgorithm.getType();
  }

  @Override
  public int getVersion() {
    return 1000 * VERSION + graphAlgorithm.getVersion();
  }

  @Override
  public InputShape getInputShape() {
    return graphAlgorithm.getInputShape();
  }

  @Override
  public boolean needsUnseededVertexCount() {
    return graphAlgorithm.needsUnseededVertexCount();
  }

  @Override
  public void validateSpec(JobSpec spec) {
    graphAlgorithm.validateSpec(spec);
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    if (!hasNames(statistics)) {
      return graphAlgorithm.planJob(spec, statistics, limits);
    }
    long taskBytes = planDictionary(spec, statistics, limits).getTaskBytes();
    JobPlan graphPlan = planGraphRounds(spec, statistics, limits);
    long edgeCount = statistics.recordCount();
    long vertexCount = statistics.maxVertexCount();
    long outputRecords = graphPlan.rounds().stream().mapToLong(RoundBound::outputRecords).sum();
    List<RoundBound> rounds = new ArrayList<>();
    rounds.add(
        new RoundBound(
            NamedVertexProgram.DICTIONARY_ROUND,
            taskBytes,
            2 * edgeCount,
            2 * edgeCount,
            2 * vertexCount));
    for (RoundBound round : graphPlan.rounds()) {
      // If the wrapped job ends early, the names are resolved in one of its later rounds.

      rounds.add(
          new RoundBound(
              round.name(),
              Math.max(
                  round.taskMemoryBytes() + GraphTask.EXTRA_MEMORY_BYTES,
                  rounds.size() > 1 ? taskBytes : 0),
              round.taskRecords(),
              round.shuffleRecords(),
              round.outputRecords()));
    }
    rounds.add(new RoundBound(NamedVertexProgram.RESOLVE_ROUND, taskBytes, 0, 0, outputRecords));

    // The wrapped plan covers 3 copies of the result. The last round has 2 with ids and 2 with
    // names.
    long resultEdges =
        Math.min(Math.min(edgeCount, vertexCount), (graphPlan.storedRecords() - 2 * edgeCount) / 3);
    long storedRecords = Math.max(graphPlan.storedRecords(), 2 * edgeCount + 4 * resultEdges);
    // Names are stored in the input, the shuffle, the dictionary and the result.
    long storedNames =
        2 * (2 * edgeCount) + 2 * edgeCount + 2 * vertexCount + 3 * (2 * resultEdges);
    long nameBytes = Math.ceilDiv(statistics.byteCount(), Math.max(1, 2 * edgeCount));
    return new JobPlan(rounds, storedRecords, graphPlan.diskBytes() + storedNames * nameBytes);
  }

  private JobPlan planGraphRounds(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    String explanation = "String vertex ids take 2 rounds of max_rounds " + spec.maxRounds();
    if (spec.maxRounds() <= 2) {
      throw new WinnowException(
          ErrorCode.ROUND_LIMIT_EXCEEDED, explanation + ", which leaves none for " + getType());
    }
    try {
      return graphAlgorithm.planJob(
          getGraphSpec(spec), getGraphStatistics(statistics), getGraphLimits(limits));
    } catch (WinnowException refusal) {
      throw refusal.getCode() == ErrorCode.ROUND_LIMIT_EXCEEDED
          ? new WinnowException(
              refusal.getCode(),
              explanation + ". For the remaining rounds: " + refusal.getMessage(),
              refusal)
          : refusal;
    }
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    if (!hasNames(statistics)) {
      return new GraphProgram(
          graphAlgorithm.createProgram(spec, statistics, limits, input, sideInput),
          null,
          List.of(),
          List.of());
    }
    return new NamedVertexProgram(
        planDictionary(spec, statistics, limits),
        graphAlgorithm.createProgram(
            getGraphSpec(spec),
            getGraphStatistics(statistics),
            getGraphLimits(limits),
            input,
            sideInput),
        input);
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    return RecordCodec.decode(NameTask.class, arguments).runTask(graphAlgorithm, context);
  }

  private static boolean hasNames(InputStatistics statistics) {
    return statistics.schema().getTypes().contains(ColumnType.STRING);
  }

  private DictionaryPlan planDictionary(
      JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    return DictionaryPlan.createPlan(
        new NameHash(Hashing.deriveKey(spec.seed(), HASH_PURPOSE), hashMask), statistics, limits);
  }

  private static JobSpec getGraphSpec(JobSpec spec) {
    return spec.withMaxRounds(spec.maxRounds() - 2);
  }

  private static ClusterLimits getGraphLimits(ClusterLimits limits) {
    return new ClusterLimits(
        limits.workerCount(),
        limits.machineCount(),
        limits.slotCount(),
        limits.taskMemoryBytes() - GraphTask.EXTRA_MEMORY_BYTES,
        Math.max(1, limits.slotMemoryBytes() - GraphTask.EXTRA_MEMORY_BYTES),
        limits.maxInputFraction());
  }

  private static InputStatistics getGraphStatistics(InputStatistics statistics) {
    InputSchema schema = statistics.schema();
    return new InputStatistics(
        new InputSchema(
            EdgeWriter.getColumns(schema.weighted()),
            schema.weighted(),
            false,
            schema.declaredVertexCount(),
            schema.weightBits()),
        statistics.recordCount(),
        statistics.byteCount(),
        -NameHash.MAX_COLLIDING_NAMES,
        Long.MAX_VALUE,
        statistics.maxVertexCount(),
        statistics.minValues(),
        statistics.maxValues(),
        statistics.unseededVertexCount());
  }
}
