package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.job.JobPlan;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.WeightLimits;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** An algorithm that passes every call to another, for subclasses that change a few of them. */
public abstract class DelegatingAlgorithm implements Algorithm {
  private final Algorithm delegate;

  protected DelegatingAlgorithm(Algorithm delegate) {
    this.delegate = delegate;
  }

  @Override
  public String getType() {
    return delegate.getType();
  }

  @Override
  public int getVersion() {
    return delegate.getVersion();
  }

  @Override
  public InputShape getInputShape() {
    return delegate.getInputShape();
  }

  @Override
  public List<Parameter> getParameters() {
    return delegate.getParameters();
  }

  @Override
  public List<String> listExtraTables(JobSpec spec) {
    return delegate.listExtraTables(spec);
  }

  @Override
  public List<SideColumn> listSideColumns(JobSpec spec, String name) {
    return delegate.listSideColumns(spec, name);
  }

  @Override
  public int countValidatingRounds(JobSpec spec) {
    return delegate.countValidatingRounds(spec);
  }

  @Override
  public boolean hasDisjointResultEdges() {
    return delegate.hasDisjointResultEdges();
  }

  @Override
  public boolean acceptsSortedInput() {
    return delegate.acceptsSortedInput();
  }

  @Override
  public boolean needsUnseededVertexCount() {
    return delegate.needsUnseededVertexCount();
  }

  @Override
  public @Nullable WeightLimits getWeightLimits(JobSpec spec, InputSchema schema) {
    return delegate.getWeightLimits(spec, schema);
  }

  @Override
  public void validateSpec(JobSpec spec) {
    delegate.validateSpec(spec);
  }

  @Override
  public JobPlan planJob(JobSpec spec, InputStatistics statistics, ClusterLimits limits) {
    return delegate.planJob(spec, statistics, limits);
  }

  @Override
  public JobProgram createProgram(
      JobSpec spec,
      InputStatistics statistics,
      ClusterLimits limits,
      List<Run> input,
      List<Run> sideInput) {
    return delegate.createProgram(spec, statistics, limits, input, sideInput);
  }

  @Override
  public Optional<String> findResultDefect(
      JobSpec spec, InputStatistics statistics, Step.Finish result) {
    return delegate.findResultDefect(spec, statistics, result);
  }

  @Override
  public byte[] runTask(byte[] arguments, TaskContext context) {
    return delegate.runTask(arguments, context);
  }

  /**
   * Returns the plan for the {@code roundCount} rounds that an option leaves to a job {@code type}.
   * A refusal for its rounds starts with {@code explanation}.
   */
  public static JobPlan planRemainingRounds(
      String type, int roundCount, String explanation, IntFunction<JobPlan> planner) {
    if (roundCount < 1) {
      throw new WinnowException(
          ErrorCode.ROUND_LIMIT_EXCEEDED, explanation + ", which leaves none for " + type);
    }
    try {
      return planner.apply(roundCount);
    } catch (WinnowException refusal) {
      throw refusal.getCode() == ErrorCode.ROUND_LIMIT_EXCEEDED
          ? new WinnowException(
              refusal.getCode(),
              explanation + ". For the remaining rounds: " + refusal.getMessage(),
              refusal)
          : refusal;
    }
  }
}
