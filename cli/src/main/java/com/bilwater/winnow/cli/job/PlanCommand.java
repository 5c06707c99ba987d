package com.bilwater.winnow.cli.job;

import com.bilwater.winnow.cli.cluster.ClusterSettings;
import com.bilwater.winnow.cli.console.ExitStatus;
import com.bilwater.winnow.cli.console.OutputOptions;
import com.bilwater.winnow.cli.console.TextTable;
import com.bilwater.winnow.cli.console.Units;
import com.bilwater.winnow.cli.console.UsageException;
import com.bilwater.winnow.cli.options.Algorithms;
import com.bilwater.winnow.cli.options.JobArguments;
import com.bilwater.winnow.cli.options.JobOptions;
import com.bilwater.winnow.core.data.Column;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputOptions;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Admission;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.statistics.DistinctCountSketch;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.OmittedRows;
import com.bilwater.winnow.formats.schema.InputLimits;
import com.bilwater.winnow.server.driver.input.UploadCap;
import com.bilwater.winnow.server.worker.memory.MemoryBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code winnow plan}: admission on hypothetical statistics, without a cluster or an input. */
@Command(
    name = "plan",
    description =
        "Show the rounds and bounds of a job of a given size, or why it would be refused.",
    footer = {
      "%nIt runs the cluster's own admission. Loading only estimates the number of sparse or string"
          + " ids, so for those it adds 9.5%% to --vertices. --id-type string plans for names of 32"
          + " bytes. An upload counts against the input fraction as a third copy; with --json,"
          + " min_upload_input_fraction is the smallest fraction for that.",
      "%nSide inputs are not read. --previous and --initial-centers are assumed to be as large as a"
          + " result, and ids and attributes to have 32 bytes."
    })
public final class PlanCommand implements Callable<Integer> {
  private static final int DEFAULT_MAX_CORE_COUNT = 16;

  private record Report(
      int plannedRounds,
      @Nullable Reason reason,
      long taskMemoryBytes,
      double maxInputFraction,
      double minUploadInputFraction,
      long storedRecords,
      long diskBytes,
      Map<String, Long> sideInputRows,
      List<RoundBound> rounds) {}

  @Parameters(
      paramLabel = "TYPE",
      converter = JobArguments.TypeConverter.class,
      description = "msf, matching or kmeans.")
  private String type;

  @Option(
      names = "--records",
      paramLabel = "M",
      required = true,
      description = "The number of edges or points.")
  private long recordCount;

  @Option(
      names = "--vertices",
      paramLabel = "N",
      description = "Graphs: the number of vertices. Default: the worst case up to 2 x M.")
  private @Nullable Long vertexCount;

  @Option(names = "--tls", description = "The nodes use TLS, which leaves 14 MiB less for tasks.")
  private boolean tls;

  @Option(
      names = "--sparse-ids",
      description = "Graphs: ids are IPv4 addresses or arbitrary 64-bit values, not 0 to N - 1.")
  private boolean sparseIds;

  @Option(
      names = "--dimensions",
      paramLabel = "D",
      description = "k-means: the number of coordinates. Default: 2.")
  private int dimensionCount = 2;

  @Option(
      names = "--workers",
      paramLabel = "W",
      required = true,
      description = "The number of workers, one per machine.")
  private int workerCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      required = true,
      converter = Units.SizeConverter.class,
      description = "The memory of each worker.")
  private long memoryBytes;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "The cores of each worker. Default: what --memory can keep busy, up to 16.")
  private @Nullable Integer coreCount;

  @Mixin private final AssumedSideInputs sideInputs = new AssumedSideInputs();
  @Mixin private final JobOptions job = new JobOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    UsageException.requireRange("--records", recordCount, 0, 1L << 46);
    UsageException.requireRange("--workers", workerCount, 2, 1_000_000);
    UsageException.requireRange("--dimensions", dimensionCount, 1, InputLimits.MAX_DIMENSION_COUNT);
    Algorithm algorithm = Algorithms.createRegistry().getAlgorithm(type);
    JobSpec spec = job.createSpec(type, "input", Path.of(""));
    List<InputStatistics> inputs =
        algorithm.getInputShape() == InputShape.EDGES
            ? describeGraphs(algorithm, spec)
            : List.of(addSideTables(algorithm, spec, describePoints(spec.inputOptions()), 0));
    Map<String, Long> sideInputRows = new TreeMap<>();
    inputs
        .getFirst()
        .sideTables()
        .forEach((name, table) -> sideInputRows.put(name, table.recordCount()));
    ClusterLimits limits = createLimits(spec).withExtraInputCopies(spec.countExtraInputReplicas());
    JobPlan plan = new JobPlan(List.of(), 0, 0, 0);
    Reason reason = null;
    try {
      plan =
          inputs.stream()
              .map(statistics -> Admission.admitJob(algorithm, spec, statistics, limits))
              .reduce(plan, JobPlan::includePlan);
    } catch (WinnowException refusal) {
      reason = refusal.getReason();
    }
    Report report =
        new Report(
            plan.rounds().size(),
            reason,
            limits.taskMemoryBytes(),
            limits.maxInputFraction(),
            UploadCap.findMinFraction(
                recordCount,
                workerCount,
                JobSpec.DEFAULT_INPUT_REPLICAS + spec.countExtraInputReplicas()),
            plan.storedRecords(),
            plan.diskBytes(),
            sideInputRows,
            plan.rounds());
    output.printResult(report, () -> formatReport(report));
    return reason == null ? ExitStatus.SUCCESS : ExitStatus.REFUSED;
  }

  private ClusterLimits createLimits(JobSpec spec) {
    int cores =
        coreCount == null
            ? MemoryBudget.getDefaultCoreCount(memoryBytes, DEFAULT_MAX_CORE_COUNT)
            : coreCount;
    UsageException.requireRange("--cores", cores, 1, 1_024);
    long taskMemoryBytes = MemoryBudget.create(memoryBytes, cores, tls).taskMemoryBytes();
    double fraction =
        Objects.requireNonNullElse(
            spec.maxInputFraction(), ClusterSettings.getDefaultInputFraction(workerCount));
    ClusterLimits limits =
        new ClusterLimits(
            workerCount,
            workerCount,
            workerCount * cores,
            taskMemoryBytes,
            taskMemoryBytes / cores,
            fraction);
    return spec.taskMemoryBytes() == null
        ? limits
        : limits.withTaskMemory(Math.min(spec.taskMemoryBytes(), taskMemoryBytes));
  }

  /**
   * Returns the statistics that loading can produce, the most vertices first. Those need the most
   * memory, but a denser graph can need more rounds.
   */
  private List<InputStatistics> describeGraphs(Algorithm algorithm, JobSpec spec) {
    long maxCount = Objects.requireNonNullElse(vertexCount, 2 * recordCount);
    UsageException.requireRange("--vertices", maxCount, Math.min(1, recordCount), 1L << 47);
    ColumnType idType =
        "string".equalsIgnoreCase(spec.inputOptions().idType())
            ? ColumnType.STRING
            : ColumnType.INT64;
    List<InputStatistics> graphs = new ArrayList<>();
    long count = maxCount;
    do {
      // Loading counts consecutive ids exactly, and bounds others with a sketch.
      List<Long> bounds =
          sparseIds || idType == ColumnType.STRING
              ? List.of(DistinctCountSketch.predictUpperBound(count), count)
              : List.of(count);
      for (long bound : bounds) {
        graphs.add(addSideTables(algorithm, spec, describeGraph(idType, count, bound), count));
      }
      count /= 2;
    } while (vertexCount == null && count > Math.sqrt((double) recordCount));
    return graphs;
  }

  private InputStatistics addSideTables(
      Algorithm algorithm, JobSpec spec, InputStatistics statistics, long vertices) {
    return statistics.withSideTables(
        sideInputs.describeTables(algorithm, spec, statistics, vertices));
  }

  private InputStatistics describeGraph(ColumnType idType, long vertices, long maxVertexCount) {
    List<Column> columns =
        List.of(
            new Column("source", idType),
            new Column("target", idType),
            new Column("weight", ColumnType.FLOAT64));
    return new InputStatistics(
        new InputSchema(columns, true, false, 0),
        recordCount,
        recordCount * columns.size() * Long.BYTES,
        0,
        sparseIds ? Long.MAX_VALUE : Math.max(0, vertices - 1),
        Math.min(maxVertexCount, 2 * recordCount),
        List.of(0.0),
        List.of(1.0),
        0,
        // At worst, every endpoint stores its name.
        idType == ColumnType.STRING
            ? new InputStatistics.Bindings(
                2 * recordCount, 2 * recordCount * AssumedSideInputs.TEXT_BYTES)
            : null,
        OmittedRows.NONE,
        0,
        0,
        0,
        Map.of());
  }

  private InputStatistics describePoints(InputOptions options) {
    boolean weighted = options.weightColumn() != null;
    int columnCount = dimensionCount + (weighted ? 1 : 0);
    List<Column> columns =
        new ArrayList<>(Collections.nCopies(columnCount, new Column("x", ColumnType.FLOAT64)));
    boolean hasStringIds =
        options.idColumn() != null && !"integer".equalsIgnoreCase(options.idType());
    if (options.idColumn() != null) {
      columns.add(new Column("id", hasStringIds ? ColumnType.STRING : ColumnType.INT64));
    }
    return new InputStatistics(
        new InputSchema(columns, weighted, "geographic".equals(options.metric()), 0),
        recordCount,
        recordCount * columnCount * Double.BYTES,
        0,
        0,
        0,
        Collections.nCopies(columnCount, 0.0),
        Collections.nCopies(columnCount, 1.0),
        0,
        null,
        OmittedRows.NONE,
        hasStringIds ? recordCount * AssumedSideInputs.TEXT_BYTES : 0,
        0,
        0,
        Map.of());
  }

  private static String formatReport(Report report) {
    StringBuilder assumptions = new StringBuilder();
    report
        .sideInputRows()
        .forEach(
            (name, rowCount) ->
                assumptions.append(
                    "%s is not read, and is assumed to have %s rows.%n"
                        .formatted(
                            SideDeclaration.formatOption(name), Units.formatCount(rowCount))));
    if (report.reason() != null) {
      return assumptions + "Refused. " + JobText.formatReason(report.reason());
    }
    TextTable table =
        new TextTable(
            "ROUND", ">TASK MEMORY", ">TASK INPUT", ">SHUFFLE RECORDS", ">OUTPUT RECORDS");
    report
        .rounds()
        .forEach(
            round ->
                table.addRow(
                    round.name(),
                    Units.formatSize(round.taskMemoryBytes()),
                    round.taskRecords(),
                    round.shuffleRecords(),
                    round.outputRecords()));
    return assumptions
        + "Accepted with task memory %s and input fraction %s. Upper bounds: %d round(s), %s of disk in all.%s%n%n%s"
            .formatted(
                Units.formatSize(report.taskMemoryBytes()),
                Units.formatDecimal(report.maxInputFraction(), 3),
                report.plannedRounds(),
                Units.formatSize(report.diskBytes()),
                report.minUploadInputFraction() <= report.maxInputFraction()
                    ? ""
                    : "%nThe workers must be able to read the input. An upload is a third copy, and needs --max-input-fraction %s."
                        .formatted(report.minUploadInputFraction()),
                table);
  }
}
