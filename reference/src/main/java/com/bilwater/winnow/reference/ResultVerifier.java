package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.stores.source.InputStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Checks a result file against the input files and options of its job. */
public final class ResultVerifier {
  /** Where it is bound, it has the snapshot at which to read each side table, by name. */
  public static final ScopedValue<Map<String, String>> SIDE_SNAPSHOT_IDS =
      ScopedValue.newInstance();

  private ResultVerifier() {}

  /**
   * Returns the report of the job type's checker.
   *
   * @throws InvalidResultException if the result is not a valid answer
   */
  public static Record verifyResult(InputStore store, JobSpec job, String resultLocation) {
    return verifyResult(store, job, resultLocation, _ -> {});
  }

  /** Also passes the number of invalid input rows, which were skipped, to {@code skipConsumer}. */
  public static Record verifyResult(
      InputStore store, JobSpec job, String resultLocation, LongConsumer skipConsumer) {
    InputShape shape = getInputShape(job);
    FileInput input = new FileInput(store, job.input(), shape, job.inputOptions());
    Checker checker =
        shape == InputShape.EDGES && job.getSideInputs().containsKey("previous")
            ? createStableChecker(store, job, input, resultLocation)
            : createChecker(store, job, input.getSchema(), resultLocation);
    BatchInput rows =
        CombinedInput.applyStatistics(
            input, () -> new FileInput(store, job.input(), shape, job.inputOptions()), job);
    rows = DifferentAttributeInput.applyVertexTable(rows, store, input, job);
    Evidence evidence = checker.scanInput(rows);
    skipConsumer.accept(input.checkRows(job));
    Record report = checker.finishCheck(evidence);
    checker.recheckInput(rows, evidence);
    return report instanceof ClusteringChecker.Report clustering
        ? checkSites(store, job, input, resultLocation, clustering)
        : report;
  }

  /** Checks the candidates and the change threshold of a k-means job that has them. */
  private static Record checkSites(
      InputStore store,
      JobSpec job,
      FileInput input,
      String resultLocation,
      ClusteringChecker.Report clustering) {
    boolean hasCandidates = job.getSideInputs().containsKey("candidates");
    boolean hasPrevious = job.getSideInputs().containsKey("previous");
    if (!hasCandidates && !hasPrevious) {
      return clustering;
    }
    SiteChecker sites = new SiteChecker(store, input, job, resultLocation);
    SiteChecker.Report report = hasCandidates ? sites.checkCandidates(clustering) : null;
    if (hasPrevious) {
      new ThresholdChecker(input, PreviousEdges.parseThreshold(job))
          .checkChanges(
              sites.listChanges(),
              clustering.cost(),
              report == null ? 0 : report.overflowFraction());
    }
    return report == null ? clustering : report;
  }

  /** Returns the checker of a graph job with a previous result. */
  private static Checker createStableChecker(
      InputStore store, JobSpec job, FileInput input, String resultLocation) {
    GraphResult result = readGraph(store, resultLocation, input.getSchema());
    boolean isForest = job.type().equals("msf");
    if (isForest) {
      result.requireSortedRows();
    }
    PreviousEdges previous = new PreviousEdges(store, input, job, result);
    result.applyPrevious(previous);
    if (isForest) {
      result.getEdges().sortByWeight();
    }
    Checker checker = createGraphChecker(job, input.getSchema(), result);
    return new Checker() {
      @Override
      public Evidence scanInput(BatchInput rows) {
        return checker.scanInput(rows);
      }

      @Override
      public Record finishCheck(Evidence evidence) {
        previous.checkWeights();
        if (!isForest) {
          previous.checkReplacedPairs(usesWeightOrder(job, input.getSchema()));
        }
        return checker.finishCheck(evidence);
      }

      @Override
      public void recheckInput(BatchInput rows, Evidence evidence) {
        checker.recheckInput(rows, evidence);
      }
    };
  }

  private static Checker createGraphChecker(JobSpec job, InputSchema schema, GraphResult result) {
    WeightRange range = WeightRange.fromJob(job, schema);
    return job.type().equals("msf")
        ? new ForestChecker(result, range)
        : new MatchingChecker(result, range, usesWeightOrder(job, schema));
  }

  private static boolean usesWeightOrder(JobSpec job, InputSchema schema) {
    return schema.weighted()
        && !"random".equalsIgnoreCase(job.parameters().get("edge_order"))
        && !Boolean.parseBoolean(job.parameters().get("maximize_pairs"));
  }

  /**
   * Reads a result for a check against an input with {@code schema}.
   *
   * @throws InvalidResultException if the result is invalid for every input
   */
  public static Checker createChecker(
      InputStore store, JobSpec job, InputSchema schema, String resultLocation) {
    Map<String, String> parameters = job.parameters();
    return switch (job.type()) {
      case "msf", "matching" ->
          createGraphChecker(job, schema, readGraph(store, resultLocation, schema));
      case "kmeans" -> {
        CenterTable table =
            CenterTable.readTable(
                store, resultLocation, schema, Boolean.parseBoolean(parameters.get("distances")));
        String k = parameters.get("k");
        yield new ClusteringChecker(
            table, k == null ? table.pointCounts().length : Long.parseLong(k), schema);
      }
      default ->
          throw new WinnowException(
              ErrorCode.INVALID_PARAMETER, "Job type '" + job.type() + "' has no checker");
    };
  }

  /**
   * Checks a further table of a result that {@link #verifyResult} accepted.
   *
   * @throws InvalidResultException if {@code tableFile} does not follow from the input and the
   *     result
   */
  public static void verifyTable(
      InputStore store, JobSpec job, String resultLocation, String tableName, Path tableFile) {
    switch (tableName) {
      case "components" ->
          verifyComponents(store, job, resultLocation, tableFile.toAbsolutePath().toString());
      case "changes" ->
          verifyChanges(store, job, resultLocation, tableFile.toAbsolutePath().toString());
      case "unmatched" -> verifyUnmatchedList(store, job, resultLocation, tableFile);
      case "assignments" ->
          verifyAssignments(store, job, resultLocation, tableFile.toAbsolutePath().toString());
      default ->
          throw new WinnowException(
              ErrorCode.INVALID_PARAMETER, "Table '" + tableName + "' has no checker");
    }
  }

  private static void verifyChanges(
      InputStore store, JobSpec job, String resultLocation, String tableLocation) {
    FileInput input = new FileInput(store, job.input(), getInputShape(job), job.inputOptions());
    if (getInputShape(job) == InputShape.POINTS) {
      new SiteChecker(store, input, job, resultLocation).checkChanges(tableLocation);
      return;
    }
    new PreviousEdges(store, input, job, readGraph(store, resultLocation, input.getSchema()))
        .checkChanges(
            new ResultFile(store, tableLocation, ColumnType.STRING),
            input.getSchema().getTypes().getFirst());
  }

  private static InputShape getInputShape(JobSpec job) {
    return job.type().equals("kmeans") ? InputShape.POINTS : InputShape.EDGES;
  }

  private static void verifyComponents(
      InputStore store, JobSpec job, String resultLocation, String tableLocation) {
    FileInput input = new FileInput(store, job.input(), InputShape.EDGES, job.inputOptions());
    InputSchema schema = input.getSchema();
    int forestEdgeCount = readGraph(store, resultLocation, schema).getEdges().size;
    new ComponentChecker(readGraph(store, tableLocation, schema, List.of("vertex", "component")))
        .checkInput(input, WeightRange.fromJob(job, schema), forestEdgeCount);
  }

  private static void verifyUnmatchedList(
      InputStore store, JobSpec job, String resultLocation, Path listFile) {
    FileInput input = new FileInput(store, job.input(), InputShape.EDGES, job.inputOptions());
    GraphResult matching = readGraph(store, resultLocation, input.getSchema());
    if (Files.notExists(listFile)) {
      throw new InvalidResultException("The unmatched list " + listFile + " does not exist");
    }
    ColumnType idType = input.getSchema().getTypes().getFirst();
    ResultFile list = new ResultFile(store, listFile.toAbsolutePath().toString(), idType);
    list.requireNames(List.of("vertex"));
    long[] listedIds = matching.registerVertices(list.selectColumns(List.of(idType), List.of(0)));
    UnmatchedListChecker.checkList(input, matching, listedIds);
  }

  private static void verifyAssignments(
      InputStore store, JobSpec job, String resultLocation, String tableLocation) {
    FileInput input = new FileInput(store, job.input(), InputShape.POINTS, job.inputOptions());
    CenterTable table = CenterTable.readTable(store, resultLocation, input.getSchema(), false);
    new ClusteringChecker(table, table.pointCounts().length, input.getSchema())
        .checkAssignments(input, new AssignmentReader(store, tableLocation, input.getSchema()));
  }

  private static GraphResult readGraph(InputStore store, String location, InputSchema inputSchema) {
    return readGraph(store, location, inputSchema, null);
  }

  /** Reads a table of two id columns; without {@code idNames} it is a forest or a matching. */
  private static GraphResult readGraph(
      InputStore store, String location, InputSchema inputSchema, @Nullable List<String> idNames) {
    ColumnType idType = inputSchema.getTypes().getFirst();
    ResultFile result = new ResultFile(store, location, idType);
    if (result.getNames().equals(idNames == null ? List.of("source", "target") : idNames)) {
      return new GraphResult(result.selectColumns(List.of(idType, idType), List.of(0, 1)));
    }
    if (idNames == null && result.getNames().equals(List.of("source", "target", "weight"))) {
      return new GraphResult(
          result.selectColumns(List.of(idType, idType, ColumnType.FLOAT64), List.of(0, 1, 2)));
    }
    // Another program wrote this table.
    return new GraphResult(
        result.detectEdges(
            InputOptions.builder()
                .columns(idNames)
                .idType(idType == ColumnType.STRING ? "string" : "integer")
                .quoting("doubled")
                .build()));
  }
}
