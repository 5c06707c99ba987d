package com.bilwater.winnow.core.round;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Consecutive ranges of a task's inputs, which the task reads concurrently. The program puts them
 * in the task's arguments, so they are the same on every worker, whatever its core count.
 *
 * <p>A task builds the tables that its splits share, calls {@link #runSplits}, and then combines
 * the results into one output.
 *
 * @param firstInput the index of the first split's first input
 * @param inputCounts the number of inputs of each split
 */
public record TaskSplits(int firstInput, List<Integer> inputCounts) {
  /**
   * Divides {@code runs} into {@code splitCount} splits of equal record counts, which may be 0, and
   * appends their runs to {@code inputs}, the future {@link TaskPlan#inputs}.
   */
  public static TaskSplits appendSplits(List<Run> runs, int splitCount, List<Run> inputs) {
    List<List<Run>> splits = Runs.splitInOrder(runs, splitCount);
    int firstInput = inputs.size();
    splits.forEach(inputs::addAll);
    return new TaskSplits(firstInput, splits.stream().map(List::size).toList());
  }

  /** Returns the memory that {@link #runSplits} allocates. */
  public static long getRequiredBytes(int splitCount, long splitBytes) {
    return splitCount * TaskMemory.alignSize(splitBytes);
  }

  public int getSplitCount() {
    return inputCounts.size();
  }

  /**
   * Calls {@code body} for each split, possibly in parallel, and returns the results in the order
   * of the splits.
   *
   * <p>The context of a split has only that split's inputs, cannot write, and has its own memory of
   * {@code splitBytes}. That memory stays allocated from the task's, so a result may refer to it.
   */
  public <T> List<T> runSplits(TaskContext task, long splitBytes, Function<TaskContext, T> body) {
    AtomicReferenceArray<T> results = new AtomicReferenceArray<>(getSplitCount());
    forEachSplit(task, splitBytes, (split, index) -> results.set(index, body.apply(split)));
    return IntStream.range(0, getSplitCount()).mapToObj(results::get).toList();
  }

  /** Like {@link #runSplits}, for a {@code body} that takes the split's index and has no result. */
  public void forEachSplit(TaskContext task, long splitBytes, ObjIntConsumer<TaskContext> body) {
    List<TaskContext> splits = new ArrayList<>();
    int nextInput = firstInput;
    for (int inputCount : inputCounts) {
      splits.add(new SplitContext(task.reserveMemory(splitBytes), nextInput, inputCount));
      nextInput += inputCount;
    }
    task.runInParallel(splits.size(), index -> body.accept(splits.get(index), index));
  }
}
