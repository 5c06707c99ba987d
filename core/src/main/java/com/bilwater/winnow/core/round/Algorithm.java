package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.data.SideDeclaration;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.WeightLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A job type. Implementations are stateless and use no socket, file, clock or thread. */
public interface Algorithm {
  /** Returns the name that users give as the job type. */
  String getType();

  /** Returns a number that changes whenever a plan, task argument or task output would change. */
  int getVersion();

  InputShape getInputShape();

  /** Returns the parameters that a job may have, including the flags that add result tables. */
  default List<Parameter> getParameters() {
    return List.of();
  }

  /** Returns the names of the tables that a valid job has besides the primary one. */
  default List<String> listExtraTables(JobSpec spec) {
    return getParameters().stream()
        .filter(parameter -> parameter.tableName() != null && parameter.isEnabled(spec))
        .map(parameter -> Objects.requireNonNull(parameter.tableName()))
        .toList();
  }

  /** Returns the columns that a valid job reads from its side input {@code name}. */
  default List<SideColumn> listSideColumns(JobSpec spec, String name) {
    throw new IllegalArgumentException(getType() + " declares no side input " + name);
  }

  /**
   * Returns the declarations of a valid job's side inputs, in the order of {@link
   * JobSpec#getSideInputs}.
   */
  default List<SideDeclaration> listSideDeclarations(JobSpec spec) {
    List<SideDeclaration> declarations = new ArrayList<>();
    for (String name : spec.getSideInputs().keySet()) {
      declarations.add(
          new SideDeclaration(name, declarations.size() + 1, listSideColumns(spec, name)));
    }
    return declarations;
  }

  /**
   * Returns the number of first rounds that may find a defect of the input, such as an id that a
   * side input lacks. Where it can, the engine runs them before it accepts the job.
   */
  default int countValidatingRounds(JobSpec spec) {
    return 0;
  }

  /** Returns whether each vertex occurs at most once in the primary result table. */
  default boolean hasDisjointResultEdges() {
    return false;
  }

  /**
   * Returns whether loading may store weighted edges as runs that are {@linkplain
   * Run#isSortedByWeight sorted by weight}. No result may then depend on row numbers or row order.
   */
  default boolean acceptsSortedInput() {
    return false;
  }

  /** Returns whether results depend on {@link InputStatistics#unseededVertexCount}. */
  default boolean needsUnseededVertexCount() {
    return false;
  }

  /**
   * Returns the weights of the rows that the job uses, or null for all. Loading counts the other
   * rows.
   */
  default @Nullable WeightLimits getWeightLimits(JobSpec spec, InputSchema schema) {
    return null;
  }

  /**
   * Checks what can be known before loading, beginning with {@link Parameter#checkDeclarations}.
   *
   * @throws com.bilwater.winnow.core.error.WinnowException to refuse the job
   */
  void validateSpec(JobSpec spec);

  /**
   * Returns the bounds of the fastest plan that respects {@code limits} and the job's round limit.
   * {@link Admission} adds the remedies to a refusal by calling this with other limits.
   *
   * @throws com.bilwater.winnow.core.error.WinnowException to refuse the job
   */
  JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits);

  /**
   * Returns the program that executes the plan of {@link #planJob} for the same arguments.
   *
   * @param input the loaded input, in row order unless {@link #acceptsSortedInput}; empty if it has
   *     no record. The parts of edges with integer ids may be permuted if there is no side input
   * @param sideInput the loaded side inputs as ROUND_STATE runs, which a round may broadcast; see
   *     {@link Runs#selectTable}. The runs of partition 0 are the name bindings of a graph's load
   *     tasks.
   */
  JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput);

  /**
   * Returns how {@code result} contradicts the input's {@code statistics} or its own counts, if it
   * does. The engine publishes no such result, so every right one must pass.
   */
  default Optional<String> findResultDefect(
      JobSpec spec, InputStatistics statistics, Step.Finish result) {
    return Optional.empty();
  }

  /**
   * Runs one task. Every attempt must write the same records and return the same summary.
   *
   * @return at most about 1 KiB of counts and totals for the program; never records
   */
  byte[] runTask(byte[] arguments, TaskContext context);
}
