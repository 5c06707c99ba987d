package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.algorithms.graph.DerivedInput;
import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.ParameterChecks;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.job.RoundBound;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.DelegatingAlgorithm;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.Parameter;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.Runs;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.statistics.InputStatistics;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Excludes the edges whose endpoints agree in an attribute of a vertex table, without a further
 * round.
 *
 * <p>Each task that scans the input holds an {@link AttributeTable}, and reads an excluded edge as
 * a self-loop of each endpoint. So both remain vertices.
 */
public final class DifferentAttributeAlgorithm extends DelegatingAlgorithm {
  static final String VERTEX_TABLE = "vertex_table";
  private static final String DIFFERENT = "different";
  private static final String ID_COLUMN = "id";
  private static final int MAX_COLUMN_COUNT = 16;

  private static final List<Parameter> PARAMETERS =
      List.of(
          Parameter.createTable(
              VERTEX_TABLE,
              "Matching: a table with the column id and the attributes of each vertex."),
          Parameter.createValue(
              DIFFERENT,
              Parameter.Type.LIST,
              "COLUMN[,COLUMN]",
              "Matching: pair only vertices that differ in all of these attributes."));

  private final Algorithm graphAlgorithm;

  public DifferentAttributeAlgorithm(Algorithm graphAlgorithm) {
    super(graphAlgorithm);
    this.graphAlgorithm = graphAlgorithm;
  }

  @Override
  public int getVersion() {
    return 100 + graphAlgorithm.getVersion();
  }

  @Override
  public List<Parameter> getParameters() {
    return Stream.concat(graphAlgorithm.getParameters().stream(), PARAMETERS.stream()).toList();
  }

  @Override
  public List<SideColumn> listSideColumns(JobSpec spec, String name) {
    return name.equals(VERTEX_TABLE)
        ? Stream.concat(
                Stream.of(SideColumn.createVertex(ID_COLUMN)),
                listAttributes(spec).stream().map(SideColumn::createText))
            .toList()
        : graphAlgorithm.listSideColumns(spec, name);
  }

  @Override
  public int countValidatingRounds(JobSpec spec) {
    return Math.max(
        graphAlgorithm.countValidatingRounds(spec),
        spec.getSideInputs().containsKey(VERTEX_TABLE) ? 1 : 0);
  }

  private static List<String> listAttributes(JobSpec spec) {
    String value = spec.parameters().get(DIFFERENT);
    return value == null ? List.of() : Stream.of(value.split(",", -1)).map(String::strip).toList();
  }

  @Override
  public void validateSpec(JobSpec spec) {
    Parameter.checkDeclarations(this, spec);
    List<String> attributes = listAttributes(spec);
    if (attributes.isEmpty() == spec.getSideInputs().containsKey(VERTEX_TABLE)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER,
          "--%s is missing; --vertex-table and --different require each other"
              .formatted(attributes.isEmpty() ? "different" : "vertex-table"));
    }
    Set<String> names = new HashSet<>(Set.of("", ID_COLUMN));
    ParameterChecks.requireValid(
        attributes.size() <= MAX_COLUMN_COUNT
            && attributes.stream().map(name -> name.toLowerCase(Locale.ROOT)).allMatch(names::add),
        DIFFERENT,
        "'" + spec.parameters().get(DIFFERENT) + "'",
        "1 to %d distinct column names other than %s".formatted(MAX_COLUMN_COUNT, ID_COLUMN));
    graphAlgorithm.validateSpec(
        spec.toBuilder().removeParameter(DIFFERENT).sideInput(VERTEX_TABLE, null).build());
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    TableLayout layout = TableLayout.findLayout(spec.seed(), statistics);
    if (layout == null) {
      return graphAlgorithm.planJob(spec, statistics, limits);
    }
    JobPlan plan = planGraphJob(spec, statistics, layout, limits);
    List<RoundBound> rounds = new ArrayList<>();
    for (RoundBound round : plan.rounds()) {
      rounds.add(
          new RoundBound(
              round.name(),
              layout.getTaskBytes(round.taskMemoryBytes(), true),
              round.taskRecords(),
              round.shuffleRecords(),
              round.outputRecords() + (rounds.isEmpty() ? layout.getWordCount() : 0)));
    }
    return new JobPlan(
        rounds,
        plan.storedRecords(),
        plan.diskBytes() + 3 * layout.getTableBytes(),
        plan.resultBytes());
  }

  private JobPlan planGraphJob(
      JobSpec spec, InputStatistics statistics, TableLayout layout, ClusterLimits limits) {
    long requiredBytes = layout.getTaskBytes(0, true);
    if (requiredBytes > limits.taskMemoryBytes()) {
      throw new WinnowException(
          ErrorCode.MEMORY_LIMIT_EXCEEDED,
          "Task memory is %d bytes, but the attributes of --vertex-table and their distinct values take %d bytes"
              .formatted(limits.taskMemoryBytes(), requiredBytes));
    }
    try {
      return graphAlgorithm.planJob(
          DerivedInput.markSpec(spec), statistics, layout.reserveMemory(limits));
    } catch (WinnowException refusal) {
      throw refusal.getCode() == ErrorCode.MEMORY_LIMIT_EXCEEDED
          ? new WinnowException(
              refusal.getCode(),
              "--vertex-table takes %d bytes of task memory. For the remainder: %s"
                  .formatted(layout.getTableBytes(), refusal.getMessage()),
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
    TableLayout layout = TableLayout.findLayout(spec.seed(), statistics);
    if (layout == null) {
      return new AttributeProgram(
          graphAlgorithm.createProgram(spec, statistics, limits, input, sideInput),
          null,
          input,
          List.of());
    }
    return new AttributeProgram(
        graphAlgorithm.createProgram(
            DerivedInput.markSpec(spec),
            statistics,
            layout.reserveMemory(limits),
            input,
            sideInput),
        layout,
        input,
        Runs.selectTable(
            sideInput, Objects.requireNonNull(statistics.sideTables().get(VERTEX_TABLE))));
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    return RecordCodec.decode(AttributeTask.class, arguments).runTask(graphAlgorithm, context);
  }
}
