package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.algorithms.changes.ChangeOptions;
import com.bilwater.winnow.algorithms.graph.EdgeWriter;
import com.bilwater.winnow.algorithms.graph.UncountedRound;
import com.bilwater.winnow.algorithms.msf.MsfAlgorithm;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.SideTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Adds string vertex ids to a graph algorithm on integer ids. Jobs with integer ids run unchanged.
 *
 * <p>Loading has replaced the ids with integers; see {@link VertexIdEncoder}. If all are IPv4
 * addresses, nothing else is needed. Otherwise the first round also shuffles the distinct names,
 * those of side inputs included, by hash and compares those with equal hashes byte by byte, and one
 * more round replaces the values of each INT64 result column with their names. Among n names, two
 * collide with probability n^2 / 2^64. That restarts the job, but changes neither its plan nor its
 * round count.
 *
 * <p>The wrapped algorithm has one input reader open at a time, unless each has a buffer of {@link
 * TaskContext#MIN_READ_BUFFER_BYTES}.
 *
 * <p>Names are vertex state. Memory is a worst-case bound: names that do not fit take more passes
 * within a task, never more rounds.
 */
public final class NamedVertexAlgorithm extends DelegatingAlgorithm {
  private static final int VERSION = 2;

  /**
   * A component's label has its lowest hash. A name with a share q of all hashes below its own
   * labels more than 33 / q vertices with a probability below e^-32.
   */
  private static final int LABELED_ROWS_PER_INVERSE_RANK = 33;

  private final Algorithm graphAlgorithm;
  private final int hashBits;

  public NamedVertexAlgorithm(Algorithm graphAlgorithm) {
    this(graphAlgorithm, NameHash.BIT_COUNT);
  }

  /** Lets a test cause collisions with a short hash. */
  NamedVertexAlgorithm(Algorithm graphAlgorithm, int hashBits) {
    super(graphAlgorithm);
    this.graphAlgorithm = graphAlgorithm;
    this.hashBits = hashBits;
  }

  @Override
  public int getVersion() {
    return 1000 * VERSION + graphAlgorithm.getVersion();
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    if (!hasNames(statistics)) {
      return addSideNames(
          graphAlgorithm.planJob(spec, getGraphStatistics(statistics, false), limits), statistics);
    }
    if (needsRecount(statistics)) {
      // The job was accepted without this round, so it does not count against max_rounds.
      return RecountProgram.prependRound(
          planDictionary(spec, statistics, limits),
          planJob(
              spec,
              statistics.withVertices(
                  statistics.minId(),
                  statistics.maxId(),
                  statistics.maxVertexCount(),
                  statistics.maxVertexCount()),
              limits));
    }
    long taskBytes = planDictionary(spec, statistics, limits).getTaskBytes();
    JobPlan graphPlan = planGraphRounds(spec, statistics, limits);
    InputStatistics.Bindings bindings = DictionaryPlan.getBindings(statistics);
    long nameCount = Math.min(statistics.maxVertexCount(), bindings.count());
    long sideNameCount = SideNames.countNames(statistics);

    List<RoundBound> rounds = new ArrayList<>();
    for (RoundBound round : graphPlan.rounds()) {
      // The first round builds the dictionary. If the wrapped job ends early, a later one resolves
      // the names.
      long shuffledNames = rounds.isEmpty() ? bindings.count() + sideNameCount : 0;
      rounds.add(
          new RoundBound(
              round.name(),
              Math.max(round.taskMemoryBytes() + GraphTask.EXTRA_MEMORY_BYTES, taskBytes),
              Math.max(round.taskRecords(), shuffledNames),
              round.shuffleRecords() + shuffledNames,
              round.outputRecords() + (rounds.isEmpty() ? 2 * (nameCount + sideNameCount) : 0)));
    }
    long outputRecords = graphPlan.rounds().stream().mapToLong(RoundBound::outputRecords).sum();
    rounds.add(new RoundBound(NamedVertexProgram.RESOLVE_ROUND, taskBytes, 0, 0, outputRecords));

    // The wrapped plan covers 3 copies of the result. The last round has 2 with ids and 2 with
    // names.
    long edgeCount = statistics.recordCount();
    long resultEdges =
        Math.min(
            Math.min(edgeCount, statistics.maxVertexCount()),
            (graphPlan.storedRecords() - 2 * edgeCount) / 3);
    long storedRecords = Math.max(graphPlan.storedRecords(), 2 * edgeCount + 4 * resultEdges);
    // Names are stored in the bindings, the shuffle, the dictionary and the result.
    long storedNames = 2 * bindings.count() + bindings.count() + 2 * nameCount;
    long nameBytes =
        Integer.BYTES + Math.ceilDiv(bindings.nameBytes(), Math.max(1, bindings.count()));
    List<String> tables = listExtraTables(spec);
    // The wrapped plan counts an id for each name of the result, which covers its stored length.
    long resultNameBytes =
        bindings.countsByNameBytes().isEmpty()
            ? 2 * (resultEdges + nameCount * tables.size()) * nameBytes
            : boundEdgeNameBytes(bindings, resultEdges)
                + tables.stream()
                    .mapToLong(table -> boundTableNameBytes(table, statistics, resultEdges))
                    .sum();
    SideTable links = SideNames.findNamedLinks(statistics);
    if (links != null) {
      resultNameBytes +=
          links.columns().stream().mapToLong(SideTable.ColumnSummary::textBytes).sum();
    }
    // The shuffle has the names of side inputs once, and the dictionary twice.
    long sideBytes = 3 * (SideNames.countNameBytes(statistics) + Integer.BYTES * sideNameCount);
    return addSideNames(
        new JobPlan(
            rounds,
            storedRecords,
            graphPlan.diskBytes() + storedNames * nameBytes + sideBytes + 3 * resultNameBytes,
            graphPlan.resultBytes() + resultNameBytes),
        statistics);
  }

  /**
   * Adds two replicas of the text in the side inputs, whose ids the wrapped plan sees as integers.
   */
  private static JobPlan addSideNames(JobPlan plan, InputStatistics statistics) {
    return new JobPlan(
        plan.rounds(),
        plan.storedRecords(),
        plan.diskBytes() + 2 * SideNames.countNameBytes(statistics),
        plan.resultBytes());
  }

  /** Returns a bound on the length of the input's names in an extra table. */
  private long boundTableNameBytes(String table, InputStatistics statistics, long edgeCount) {
    InputStatistics.Bindings bindings = DictionaryPlan.getBindings(statistics);
    if (table.equals(ChangeOptions.TABLE_NAME)) {
      return boundEdgeNameBytes(bindings, edgeCount);
    }
    long vertexCount = statistics.maxVertexCount();
    long vertexBytes = sumLongestIdBytes(bindings.countsByNameBytes(), vertexCount, 1);
    if (!table.equals(MsfAlgorithm.COMPONENTS_TABLE)) {
      return vertexBytes;
    }
    Map<Integer, Long> rowCountsByLabelBytes = new TreeMap<>(bindings.inverseRanksByNameBytes());
    rowCountsByLabelBytes.replaceAll(
        (_, inverseRank) -> LABELED_ROWS_PER_INVERSE_RANK * Math.min(inverseRank, vertexCount));
    // Statistics without ranks get the expected length of the labels, which is that of the names.
    return vertexBytes
        + Math.max(vertexBytes, sumLongestIdBytes(rowCountsByLabelBytes, vertexCount, 1));
  }

  /** A forest can repeat a name in every edge, but a matching has it once. */
  private long boundEdgeNameBytes(InputStatistics.Bindings bindings, long edgeCount) {
    long byteCount = sumLongestIdBytes(bindings.edgeCountsByIdBytes(), edgeCount, 2);
    return graphAlgorithm.hasDisjointResultEdges()
        ? Math.min(byteCount, sumLongestIdBytes(bindings.countsByNameBytes(), 2 * edgeCount, 1))
        : byteCount;
  }

  /**
   * Returns the total length of the ids in the {@code rowCount} longest rows of a histogram. Rows
   * beyond its total consist of addresses, which have no binding.
   */
  private static long sumLongestIdBytes(
      Map<Integer, Long> countsByIdBytes, long rowCount, int idsPerRow) {
    long byteCount = 0;
    long remainingCount = rowCount;
    for (Map.Entry<Integer, Long> bucket :
        new TreeMap<>(countsByIdBytes).descendingMap().entrySet()) {
      long selectedCount = Math.min(remainingCount, bucket.getValue());
      byteCount += selectedCount * bucket.getKey();
      remainingCount -= selectedCount;
    }
    return byteCount + remainingCount * idsPerRow * Ipv4Addresses.MAX_TEXT_BYTES;
  }

  private JobPlan planGraphRounds(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    JobSpec graphSpec = getGraphSpec(spec);
    return planRemainingRounds(
        getType(),
        graphSpec.maxRounds(),
        "Vertex names take 1 round of max_rounds " + spec.maxRounds(),
        _ ->
            graphAlgorithm.planJob(
                graphSpec, getGraphStatistics(statistics, true), getGraphLimits(limits)));
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    if (needsRecount(statistics)) {
      return new RecountProgram(
          planDictionary(spec, statistics, limits),
          statistics.schema(),
          spec.seed(),
          input,
          recount ->
              createGraphProgram(
                  spec,
                  statistics.withVertices(
                      recount.minId(),
                      recount.maxId(),
                      recount.maxVertexCount(),
                      recount.unseededVertexCount()),
                  hasNames(recount),
                  limits,
                  input,
                  sideInput));
    }
    return createGraphProgram(spec, statistics, hasNames(statistics), limits, input, sideInput);
  }

  private JobProgram createGraphProgram(
      JobSpec spec,
      InputStatistics statistics,
      boolean hasNames,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    InputStatistics graphStatistics = getGraphStatistics(statistics, hasNames);
    ClusterLimits graphLimits = hasNames(statistics) ? getGraphLimits(limits) : limits;
    Map<Boolean, List<Run>> runsByIsBinding =
        sideInput.stream().collect(Collectors.partitioningBy(run -> run.partition() == 0));
    List<Run> sideRuns = Objects.requireNonNull(runsByIsBinding.get(false));
    GraphProgram.Ids ids =
        new GraphProgram.Ids(
            NameHash.createHash(spec.seed(), hashBits), SideNames.listTables(statistics));
    if (!hasNames) {
      // Addresses that are stored as text have the plan of names, which converts them.
      JobProgram program =
          new GraphProgram(
              graphAlgorithm.createProgram(spec, graphStatistics, graphLimits, input, sideRuns),
              hasNames(statistics) ? planDictionary(spec, statistics, limits) : null,
              List.of(),
              List.of(),
              ids);
      return statistics.schema().hasStringIds() ? new AddressProgram(program) : program;
    }
    return new NamedVertexProgram(
        planLimits -> planDictionary(spec, statistics, planLimits),
        limits,
        graphAlgorithm.createProgram(
            getGraphSpec(spec), graphStatistics, graphLimits, input, sideRuns),
        input,
        Objects.requireNonNull(runsByIsBinding.get(true)),
        SideNames.countNames(statistics) == 0 ? List.of() : sideRuns,
        ids);
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    return RecordCodec.decode(NameTask.class, arguments).runTask(graphAlgorithm, context);
  }

  /** Returns whether a string id may be something else than an address. */
  private static boolean hasNames(InputStatistics statistics) {
    return statistics.schema().hasStringIds()
        && (DictionaryPlan.getBindings(statistics).count() > 0
            || SideNames.findNamedLinks(statistics) != null);
  }

  /** Returns whether the result depends on a count that the input's statistics lack. */
  private boolean needsRecount(InputStatistics statistics) {
    return graphAlgorithm.needsUnseededVertexCount()
        && hasNames(statistics)
        && statistics.bindings() == null
        && statistics.unseededVertexCount() == 0;
  }

  private DictionaryPlan planDictionary(
      JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    return DictionaryPlan.createPlan(
        NameHash.createHash(spec.seed(), hashBits),
        CollidingName.decodeParameters(spec),
        statistics,
        limits);
  }

  /** The result of a job with colliding names is defined as that of a limit of one round less. */
  private static JobSpec getGraphSpec(JobSpec spec) {
    JobSpec graphSpec = spec.withMaxRounds(spec.maxRounds() - 1);
    return CollidingName.decodeParameters(spec).isEmpty()
        ? graphSpec
        : UncountedRound.markLastRound(graphSpec);
  }

  static ClusterLimits getGraphLimits(ClusterLimits limits) {
    return new ClusterLimits(
        limits.workerCount(),
        limits.machineCount(),
        limits.slotCount(),
        limits.taskMemoryBytes() - GraphTask.EXTRA_MEMORY_BYTES,
        Math.max(1, limits.slotMemoryBytes() - GraphTask.EXTRA_MEMORY_BYTES),
        limits.maxInputFraction(),
        limits.reservedMachineCount(),
        limits.extraInputCopyCount());
  }

  private static InputStatistics getGraphStatistics(InputStatistics statistics, boolean hasNames) {
    InputSchema schema = statistics.schema();
    if (!schema.hasStringIds()) {
      return statistics.withSideTables(SideNames.convertTables(statistics));
    }
    return new InputStatistics(
        new InputSchema(
            EdgeWriter.getColumns(schema.weighted()),
            schema.weighted(),
            false,
            schema.declaredVertexCount(),
            schema.weightBits(),
            schema.skipsInvalidRows()),
        statistics.recordCount(),
        statistics.byteCount(),
        hasNames ? -NameIds.MAX_COLLIDING_NAMES : statistics.minId(),
        hasNames ? Long.MAX_VALUE : statistics.maxId(),
        statistics.maxVertexCount(),
        statistics.minValues(),
        statistics.maxValues(),
        statistics.unseededVertexCount(),
        hasNames ? DictionaryPlan.getBindings(statistics) : null,
        statistics.omittedRows(),
        0,
        0,
        0,
        SideNames.convertTables(statistics));
  }
}
