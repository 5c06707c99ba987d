package com.bilwater.winnow.server.driver.schedule;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.StageOutput;
import com.bilwater.winnow.protocol.message.TaskKey;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.server.driver.output.Block;
import com.bilwater.winnow.server.driver.output.BlockTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tasks that run side by side: the load, or the map or reduce side of a round. */
public final class Stage {
  public static final int UNFINISHED_INDEX = Integer.MAX_VALUE;

  /** What the tasks of a stage store. */
  public enum Output {
    NONE,
    RECOMPUTABLE,
    DURABLE
  }

  public final String name;
  public final List<Task> tasks = new ArrayList<>();

  /** Whether the tasks write blocks. */
  public final boolean writesBlocks;

  /** Whether the round output of the tasks must be fsynced. */
  public final boolean durable;

  boolean copiesDeferrable;

  /** The stage's position in the lineage, once it has finished. */
  int index = UNFINISHED_INDEX;

  /** Covers the keys of all its tasks, if it was submitted and each has one. */
  @Nullable TaskKey key;

  /** The last block that lacked a replica when {@link Lineage} scanned them. */
  @Nullable Block unreplicatedBlock;

  long nextReplicationScanMillis;

  /** The totals of the {@code ROUND_RECORDS} that its finished tasks have written. */
  private long roundRecordCount;

  private long roundByteCount;

  /** The longest run time among the first successful attempts. */
  private long maxRunMillis;

  private int successCount;

  /** The number of leading tasks that are known to have an output. */
  private int finishedPrefixLength;

  private final Map<Task, List<RowRange>> rowRangesByTask = new HashMap<>();

  public Stage(String name, Output output) {
    this.name = name;
    writesBlocks = output != Output.NONE;
    durable = output == Output.DURABLE;
  }

  /** Sets whether its writers copy their blocks only once the job leaves workers idle. */
  public void setCopiesDeferrable(boolean deferrable) {
    copiesDeferrable = deferrable;
  }

  /** Returns a stage that repeats part of the load, and so precedes every round. */
  public static Stage createReload() {
    Stage stage = new Stage("reloading", Output.RECOMPUTABLE);
    stage.index = 0;
    return stage;
  }

  /**
   * Returns whether every task has an output.
   *
   * @throws WinnowException with the failure of the first failed task, once all before it have
   *     finished, so that a malformed input is always refused for its first error
   */
  public boolean checkFinished() {
    // A listing replaces the tasks of its stage.
    if (finishedPrefixLength > tasks.size()
        || (finishedPrefixLength > 0 && tasks.getFirst().output == null)) {
      finishedPrefixLength = 0;
    }
    for (; finishedPrefixLength < tasks.size(); finishedPrefixLength++) {
      Task task = tasks.get(finishedPrefixLength);
      if (task.failure != null) {
        throw new WinnowException(task.failure);
      }
      if (task.output == null) {
        return false;
      }
    }
    return true;
  }

  /**
   * Numbers the rows of a load task whose parts are not consecutive. Its only run consists of
   * {@code ranges} in their order, and its base offset does not apply.
   */
  public void setRowRanges(Task task, List<RowRange> ranges) {
    if (!ranges.isEmpty()) {
      rowRangesByTask.put(task, ranges);
    }
  }

  /**
   * Returns how many records of the stream of {@code task} precede its run at {@code runOffset}.
   */
  long getStreamPosition(Task task, long runOffset) {
    List<RowRange> ranges = rowRangesByTask.get(task);
    return ranges == null
        ? runOffset - task.baseOffset
        : ranges.stream()
            .mapToLong(range -> Math.clamp(runOffset - range.firstRow(), 0, range.rowCount()))
            .sum();
  }

  public int getIndex() {
    return index;
  }

  public long getRoundRecordCount() {
    return roundRecordCount;
  }

  public long getRoundByteCount() {
    return roundByteCount;
  }

  public long getMaxRunMillis() {
    return maxRunMillis;
  }

  /** Adds the first output of {@code task} to the totals. */
  void recordSuccess(Task task, long runMillis) {
    List<Block> blocks = task.getBlocks(OutputKind.ROUND_RECORDS);
    roundRecordCount += Block.countRecords(blocks);
    roundByteCount += Block.countBytes(blocks);
    maxRunMillis = Math.max(maxRunMillis, runMillis);
    successCount++;
  }

  /** Returns whether the stage writes blocks, and has had an output for every task. */
  public boolean hasWrittenAllBlocks() {
    return writesBlocks
        && (index != UNFINISHED_INDEX || (successCount > 0 && successCount >= tasks.size()));
  }

  public int countFinishedTasks() {
    return (int) tasks.stream().filter(task -> task.output != null).count();
  }

  /** Returns the blocks of the streams whose kind matches {@code kinds}. */
  public List<Block> getBlocks(Predicate<OutputKind> kinds) {
    List<Block> blocks = new ArrayList<>();
    for (Task task : tasks) {
      task.getStreams()
          .forEach(
              (kind, stream) -> {
                if (kinds.test(kind)) {
                  blocks.addAll(stream);
                }
              });
    }
    return blocks;
  }

  /** Returns the output of the finished stage. */
  public StageOutput createOutput() {
    return createOutput(index, tasks);
  }

  /** Returns the output of the tasks before the first unfinished one, under {@code futureIndex}. */
  StageOutput createPartialOutput(int futureIndex) {
    return createOutput(futureIndex, tasks.stream().takeWhile(Task::isFinished).toList());
  }

  private StageOutput createOutput(int index, List<Task> tasks) {
    List<Run> runs = new ArrayList<>();
    List<byte[]> summaries = new ArrayList<>();
    for (Task task : tasks) {
      summaries.add(task.getOutput().summary());
      for (TaskOutput.Stream stream : task.getOutput().streams()) {
        long offset = task.baseOffset;
        for (int run = 0; run < stream.runPartitions().length; run++) {
          long recordCount = stream.runRecordCounts()[run];
          for (RowRange range :
              rowRangesByTask.getOrDefault(task, List.of(new RowRange(offset, recordCount)))) {
            runs.add(
                new Run(
                    index,
                    task.index,
                    stream.kind(),
                    range.firstRow(),
                    range.rowCount(),
                    stream.runPartitions()[run],
                    task.localityGroup));
          }
          offset += recordCount;
        }
      }
    }
    if (!rowRangesByTask.isEmpty()) {
      runs.sort(Comparator.comparing(Run::kind).thenComparingLong(Run::offset));
    }
    return new StageOutput(runs, summaries);
  }

  /** Keeps only what a rerun is compared with: each output's summary and digest. */
  public void discardRunTables() {
    for (Task task : tasks) {
      task.output =
          new TaskOutput(List.of(), task.getOutput().summary(), task.getOutput().digest());
    }
  }

  public List<TaskRecord> createRecords() {
    return tasks.stream()
        .map(
            task ->
                new TaskRecord(
                    task.getOutput(),
                    task.localityGroup,
                    rowRangesByTask.getOrDefault(task, List.of())))
        .toList();
  }

  /** Gives the tasks the outputs that an earlier driver committed, one record for each. */
  public void restoreOutputs(List<TaskRecord> records, BlockTable blocks) {
    for (Task task : tasks) {
      TaskRecord record = records.get(task.index);
      task.output = record.output();
      task.localityGroup = record.localityGroup();
      setRowRanges(task, record.rowRanges());
      task.launched = true;
      task.setStreams(record.output(), blocks::registerBlock);
    }
  }
}
