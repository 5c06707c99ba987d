package com.bilwater.winnow.bench.tasks;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.page.PageDecoder;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** A single-threaded task whose inputs and outputs are {@link MemoryStream}s. */
final class MemoryTaskContext implements TaskContext {
  private final Stage stage;
  private final int taskIndex;
  private final List<Run> inputs;
  private final TaskMemory memory;
  private final List<Run> writtenRuns;

  /** What the tasks of one stage share. */
  record Stage(
      int index,
      List<Run> broadcast,
      Function<MemoryStream.Key, MemoryStream> streams,
      PhaseTimer timer) {}

  MemoryTaskContext(Stage stage, int taskIndex, List<Run> inputs, TaskMemory memory) {
    this(stage, taskIndex, inputs, memory, new ArrayList<>());
  }

  private MemoryTaskContext(
      Stage stage, int taskIndex, List<Run> inputs, TaskMemory memory, List<Run> writtenRuns) {
    this.writtenRuns = writtenRuns;
    this.stage = stage;
    this.taskIndex = taskIndex;
    this.inputs = inputs;
    this.memory = memory;
  }

  List<Run> listWrittenRuns() {
    return writtenRuns.stream().filter(run -> run.recordCount() > 0).toList();
  }

  @Override
  public TaskMemory getMemory() {
    return memory;
  }

  @Override
  public TaskContext withMemory(TaskMemory otherMemory) {
    return new MemoryTaskContext(stage, taskIndex, inputs, otherMemory, writtenRuns);
  }

  @Override
  public List<Run> getInputs() {
    return inputs;
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    return new PageReader(inputs.subList(fromIndex, toIndex), bufferBytes);
  }

  @Override
  public List<Run> getBroadcast() {
    return stage.broadcast();
  }

  @Override
  public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
    return new PageReader(stage.broadcast().subList(fromIndex, toIndex), bufferBytes);
  }

  @Override
  public RecordWriter startRun(OutputKind kind, int partition) {
    MemoryStream stream =
        stage.streams().apply(new MemoryStream.Key(stage.index(), taskIndex, kind));
    long offset = stream.getRecordCount();
    int runIndex = writtenRuns.size();
    writtenRuns.add(new Run(stage.index(), taskIndex, kind, offset, 0, partition, taskIndex));
    return batch -> {
      stream.writeBatch(batch);
      long count = stream.getRecordCount() - offset;
      writtenRuns.set(
          runIndex, new Run(stage.index(), taskIndex, kind, offset, count, partition, taskIndex));
    };
  }

  @Override
  public int getThreadCount() {
    return 1;
  }

  @Override
  public void runInParallel(int count, IntConsumer body) {
    for (int index = 0; index < count; index++) {
      body.accept(index);
    }
  }

  @Override
  public void checkCancellation() {
    // The benchmark never cancels a task.
  }

  private final class PageReader implements RecordReader {
    private final PageDecoder decoder = new PageDecoder();
    private final List<Run> runs;
    private int runIndex;
    private long runPosition;
    private long batchOffset;

    PageReader(List<Run> runs, int bufferBytes) {
      this.runs = runs.stream().filter(run -> run.recordCount() > 0).toList();
      memory.allocateBytes("reader buffer", bufferBytes);
    }

    @Override
    public boolean readBatch(RecordBatch batch) {
      if (runIndex == runs.size()) {
        batch.setRowCount(0);
        return false;
      }
      String outerPhase = stage.timer().switchPhase("decode");
      Run run = runs.get(runIndex);
      batchOffset = run.offset() + runPosition;
      if (!decoder.hasRemainingRows()) {
        stage
            .streams()
            .apply(new MemoryStream.Key(run.stage(), run.task(), run.kind()))
            .openPage(decoder, batchOffset, run.offset() + run.recordCount());
      }
      decoder.decodeRows(batch);
      runPosition += batch.getRowCount();
      if (runPosition == run.recordCount()) {
        runIndex++;
        runPosition = 0;
      }
      stage.timer().addWork(batch.getRowCount());
      stage.timer().switchPhase(outerPhase);
      return true;
    }

    @Override
    public long getBatchOffset() {
      return batchOffset;
    }

    @Override
    public void close() {
      // The pages belong to the job's arena.
    }
  }
}
