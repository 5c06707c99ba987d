package com.bilwater.winnow.algorithms.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.JobProgram;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.core.round.Step;
import com.bilwater.winnow.core.round.TaskPlan;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** Checks that a {@code successor} program plans the same stages as the {@code original}. */
record ReplayedProgram(JobProgram original, JobProgram successor) implements JobProgram {
  @Override
  public Step planFirstStep() {
    return compareSteps(original.planFirstStep(), successor.planFirstStep());
  }

  @Override
  public List<TaskPlan> planReduceTasks(StageOutput mapOutput) {
    List<TaskPlan> tasks = original.planReduceTasks(mapOutput);
    assertEquals(
        describeTasks(tasks),
        describeTasks(successor.planReduceTasks(mapOutput)),
        "replayed reduce tasks");
    return tasks;
  }

  @Override
  public Step planNextStep(StageOutput mapOutput, StageOutput reduceOutput) {
    return compareSteps(
        original.planNextStep(mapOutput, reduceOutput),
        successor.planNextStep(mapOutput, reduceOutput));
  }

  @Override
  public Optional<Step> replanRounds(ClusterLimits limits) {
    return original
        .replanRounds(limits)
        .map(step -> compareSteps(step, successor.replanRounds(limits).orElseThrow()));
  }

  private static Step compareSteps(Step expected, Step actual) {
    assertEquals(describeStep(expected), describeStep(actual), "replayed step");
    return expected;
  }

  private static Object describeStep(Step step) {
    return step instanceof Step.Round round
        ? List.of(
            round.name(), describeTasks(round.mapTasks()), round.broadcast(), round.retained())
        : step;
  }

  private static List<List<Object>> describeTasks(List<TaskPlan> tasks) {
    return tasks.stream()
        .map(
            task ->
                List.<Object>of(
                    ByteBuffer.wrap(task.arguments()),
                    task.inputs(),
                    task.memoryBytes(),
                    task.bufferedRecords()))
        .toList();
  }
}
