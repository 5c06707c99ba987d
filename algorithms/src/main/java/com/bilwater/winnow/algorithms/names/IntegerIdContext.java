package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;

/** Presents a job's input to the wrapped algorithm with {@link NameIds} instead of names. */
final class IntegerIdContext extends DelegatingTaskContext {
  private final List<ColumnType> inputTypes;
  private final List<Run> broadcast;
  private final NameIds ids;

  IntegerIdContext(TaskContext context, DictionaryPlan plan, int broadcastRunCount) {
    this(
        context,
        plan.inputTypes(),
        context.getBroadcast().subList(0, broadcastRunCount),
        new NameIds(plan.hash(), context, broadcastRunCount));
  }

  private IntegerIdContext(
      TaskContext context, List<ColumnType> inputTypes, List<Run> broadcast, NameIds ids) {
    super(context);
    this.inputTypes = inputTypes;
    this.broadcast = broadcast;
    this.ids = ids;
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    List<Run> runs = getInputs().subList(fromIndex, toIndex);
    if (runs.stream().allMatch(run -> run.stage() > 0)) {
      return super.openInputs(fromIndex, toIndex, bufferBytes, maxBufferedRecords);
    }
    if (runs.stream().anyMatch(run -> run.stage() > 0)) {
      throw new IllegalArgumentException(
          "Inputs %d to %d mix the job's named input with task output"
              .formatted(fromIndex, toIndex));
    }
    return new IdReader(
        super.openInputs(
            fromIndex, toIndex, Math.max(bufferBytes, MIN_READ_BUFFER_BYTES), maxBufferedRecords));
  }

  @Override
  public TaskContext withMemory(TaskMemory memory) {
    return new IntegerIdContext(getDelegate().withMemory(memory), inputTypes, broadcast, ids);
  }

  @Override
  public List<Run> getBroadcast() {
    return broadcast;
  }

  private final class IdReader implements RecordReader {
    private final RecordReader source;
    private RecordBatch namedEdges = new RecordBatch(inputTypes, 0);

    IdReader(RecordReader source) {
      this.source = source;
    }

    @Override
    public boolean readBatch(RecordBatch batch) {
      if (namedEdges.getCapacity() != batch.getCapacity()) {
        namedEdges = new RecordBatch(inputTypes, batch.getCapacity());
      }
      if (!source.readBatch(namedEdges)) {
        return false;
      }
      int rowCount = namedEdges.getRowCount();
      for (int column = 0; column < inputTypes.size(); column++) {
        if (inputTypes.get(column) == ColumnType.STRING) {
          for (int row = 0; row < rowCount; row++) {
            batch.getLongs(column)[row] = ids.getId(namedEdges.getStrings(column), row);
          }
        } else {
          System.arraycopy(namedEdges.getDoubles(column), 0, batch.getDoubles(column), 0, rowCount);
        }
      }
      batch.setRowCount(rowCount);
      return true;
    }

    @Override
    public long getBatchOffset() {
      return source.getBatchOffset();
    }

    @Override
    public void close() {
      source.close();
    }
  }
}
