package com.bilwater.winnow.core.round;

import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The single-threaded context of one split: a range of the task's inputs, and no output. */
final class SplitContext extends DelegatingTaskContext {
  private final int firstInput;
  private final int inputCount;

  SplitContext(TaskContext task, int firstInput, int inputCount) {
    super(task);
    this.firstInput = firstInput;
    this.inputCount = inputCount;
  }

  @Override
  public TaskContext withMemory(TaskMemory memory) {
    return new SplitContext(getDelegate().withMemory(memory), firstInput, inputCount);
  }

  @Override
  public List<Run> getInputs() {
    return super.getInputs().subList(firstInput, firstInput + inputCount);
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    Objects.checkFromToIndex(fromIndex, toIndex, inputCount);
    return super.openInputs(
        firstInput + fromIndex, firstInput + toIndex, bufferBytes, maxBufferedRecords);
  }

  @Override
  public RecordWriter startRun(OutputKind kind, int partition) {
    throw new IllegalStateException(
        "A split cannot start a %s run; return its result to the task".formatted(kind));
  }

  @Override
  public int getThreadCount() {
    return 1;
  }

  @Override
  public void runInParallel(int count, IntConsumer body) {
    IntStream.range(0, count).forEach(body);
  }
}
