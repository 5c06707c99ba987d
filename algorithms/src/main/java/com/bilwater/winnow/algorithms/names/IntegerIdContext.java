package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.StringIdHasher;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Presents a job's input to the wrapped algorithm with {@link NameIds}, where the stored ids differ
 * from those: if names collide, or if the blocks hold text.
 */
final class IntegerIdContext extends DelegatingTaskContext {
  private final List<Run> inputs;
  private final List<Run> broadcast;
  private final UnaryOperator<RecordReader> readerConverter;

  private IntegerIdContext(
      TaskContext context,
      List<Run> inputs,
      List<Run> broadcast,
      UnaryOperator<RecordReader> readerConverter) {
    super(context);
    this.inputs = inputs;
    this.broadcast = broadcast;
    this.readerConverter = readerConverter;
  }

  /**
   * Returns a context that hides the runs after the first {@code inputRunCount} and {@code
   * broadcastRunCount}.
   */
  static TaskContext wrapContext(
      TaskContext context, DictionaryPlan plan, int inputRunCount, int broadcastRunCount) {
    NameIds ids = new NameIds(plan.hash(), context, broadcastRunCount);
    List<ColumnType> textTypes = plan.inputTypes();
    UnaryOperator<RecordReader> converter;
    if (textTypes == null) {
      CollidingBindings bindings = new CollidingBindings(plan.hash(), ids, context, inputRunCount);
      converter = source -> new CorrectingReader(source, bindings);
    } else {
      converter = source -> new TextIdReader(source, textTypes, ids, plan.hash());
    }
    return new IntegerIdContext(
        context,
        context.getInputs().subList(0, inputRunCount),
        context.getBroadcast().subList(0, broadcastRunCount),
        converter);
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    List<Run> runs = inputs.subList(fromIndex, toIndex);
    if (runs.stream().allMatch(run -> run.stage() > 0)) {
      return super.openInputs(fromIndex, toIndex, bufferBytes, maxBufferedRecords);
    }
    if (runs.stream().anyMatch(run -> run.stage() > 0)) {
      throw new IllegalArgumentException(
          "Inputs %d to %d mix the job's named input with task output"
              .formatted(fromIndex, toIndex));
    }
    return readerConverter.apply(
        super.openInputs(
            fromIndex, toIndex, Math.max(bufferBytes, MIN_READ_BUFFER_BYTES), maxBufferedRecords));
  }

  @Override
  public TaskContext withMemory(TaskMemory memory) {
    return new IntegerIdContext(
        getDelegate().withMemory(memory), inputs, broadcast, readerConverter);
  }

  @Override
  public List<Run> getInputs() {
    return inputs;
  }

  @Override
  public List<Run> getBroadcast() {
    return broadcast;
  }

  private abstract static class ConvertingReader implements RecordReader {
    final RecordReader source;

    ConvertingReader(RecordReader source) {
      this.source = source;
    }

    @Override
    public final long getBatchOffset() {
      return source.getBatchOffset();
    }

    @Override
    public final void close() {
      source.close();
    }
  }

  private static final class CorrectingReader extends ConvertingReader {
    private final CollidingBindings bindings;

    CorrectingReader(RecordReader source, CollidingBindings bindings) {
      super(source);
      this.bindings = bindings;
    }

    @Override
    public boolean readBatch(RecordBatch batch) {
      if (!source.readBatch(batch)) {
        return false;
      }
      bindings.replaceHashes(batch, source.getBatchOffset());
      return true;
    }
  }

  private static final class TextIdReader extends ConvertingReader {
    private final NameIds ids;
    private final StringIdHasher hasher;
    private RecordBatch namedEdges;

    TextIdReader(RecordReader source, List<ColumnType> types, NameIds ids, NameHash hash) {
      super(source);
      hasher = new StringIdHasher(hash);
      this.ids = ids;
      namedEdges = new RecordBatch(types, 0);
    }

    @Override
    public boolean readBatch(RecordBatch batch) {
      List<ColumnType> types = namedEdges.getTypes();
      if (namedEdges.getCapacity() != batch.getCapacity()) {
        namedEdges = new RecordBatch(types, batch.getCapacity());
      }
      if (!source.readBatch(namedEdges)) {
        return false;
      }
      int rowCount = namedEdges.getRowCount();
      for (int column = 0; column < types.size(); column++) {
        if (types.get(column) == ColumnType.STRING) {
          ids.computeIds(hasher, namedEdges.getStrings(column), rowCount, batch.getLongs(column));
        } else {
          System.arraycopy(namedEdges.getDoubles(column), 0, batch.getDoubles(column), 0, rowCount);
        }
      }
      batch.setRowCount(rowCount);
      return true;
    }
  }
}
