package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.algorithms.graph.NamedRecordReader;
import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.StringIdHasher;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Presents a job's input to the wrapped algorithm with {@link NameIds}, where the stored ids differ
 * from those: if names collide, or if the blocks hold text, as those of a side input do.
 */
final class IntegerIdContext extends DelegatingTaskContext {
  private static final int EDGES = 0;
  private static final int TASK_OUTPUT = -1;

  private interface Converter {
    /**
     * Opens a converting reader, with {@code bufferBytes} of the memory of {@code context} in all.
     *
     * @param sourceFactory opens the stored records with a buffer of the given size
     */
    RecordReader openReader(
        TaskContext context, int bufferBytes, IntFunction<RecordReader> sourceFactory);
  }

  private final List<Run> inputs;

  /**
   * By the partition of a side input, or {@link #EDGES}; absent where the stored ids are the job's.
   */
  private final Map<Integer, Converter> converters;

  private IntegerIdContext(
      TaskContext context, List<Run> inputs, Map<Integer, Converter> converters) {
    super(context);
    this.inputs = inputs;
    this.converters = converters;
  }

  /** Returns a context that hides the runs that the wrapped algorithm has not planned. */
  static TaskContext wrapContext(TaskContext context, GraphTask task) {
    NameHash hash = task.hash();
    Map<Integer, Converter> converters = new HashMap<>();
    DictionaryPlan plan = task.plan();
    NameIds ids = new NameIds(hash, plan == null ? List.of() : plan.collidingNames());
    if (plan != null) {
      List<ColumnType> textTypes = plan.inputTypes();
      if (textTypes == null) {
        NavigableMap<Long, Integer> bindingRuns =
            CollidingBindings.indexRuns(context, task.inputRunCount());
        converters.put(
            EDGES,
            (readerContext, bufferBytes, sourceFactory) ->
                new CorrectingReader(
                    sourceFactory.apply(bufferBytes - CollidingBindings.BUFFER_BYTES),
                    new CollidingBindings(hash, ids, readerContext, bindingRuns)));
      } else {
        converters.put(EDGES, createTextConverter(textTypes, List.of(0, 1), ids, hash));
      }
    }
    for (SideNames side : task.sideNames()) {
      converters.put(
          side.partition(),
          createTextConverter(side.storedTypes(), side.vertexColumns(), ids, hash));
    }
    return new IntegerIdContext(
        context, context.getInputs().subList(0, task.inputRunCount()), converters);
  }

  private static Converter createTextConverter(
      List<ColumnType> types, List<Integer> idColumns, NameIds ids, NameHash hash) {
    return (_, bufferBytes, sourceFactory) ->
        new TextIdReader(sourceFactory.apply(bufferBytes), types, idColumns, ids, hash);
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    Converter converter = findConverter(inputs.subList(fromIndex, toIndex));
    return converter == null
        ? super.openInputs(fromIndex, toIndex, bufferBytes, maxBufferedRecords)
        : converter.openReader(
            getDelegate(),
            Math.max(bufferBytes, MIN_READ_BUFFER_BYTES),
            sourceBytes -> super.openInputs(fromIndex, toIndex, sourceBytes, maxBufferedRecords));
  }

  @Override
  public RecordReader openBroadcast(int fromIndex, int toIndex, int bufferBytes) {
    Converter converter = findConverter(getBroadcast().subList(fromIndex, toIndex));
    return converter == null
        ? super.openBroadcast(fromIndex, toIndex, bufferBytes)
        : converter.openReader(
            getDelegate(),
            bufferBytes,
            sourceBytes -> super.openBroadcast(fromIndex, toIndex, sourceBytes));
  }

  private @Nullable Converter findConverter(List<Run> runs) {
    List<Integer> sources =
        runs.stream()
            .map(
                run ->
                    run.stage() > 0 ? TASK_OUTPUT : run.kind().isCapped() ? EDGES : run.partition())
            .distinct()
            .toList();
    if (sources.size() > 1 && sources.stream().anyMatch(converters::containsKey)) {
      throw new IllegalArgumentException(
          "The runs of one reader mix an input that has names with other records: " + sources);
    }
    return sources.isEmpty() ? null : converters.get(sources.getFirst());
  }

  @Override
  public TaskContext withMemory(TaskMemory memory) {
    return new IntegerIdContext(getDelegate().withMemory(memory), inputs, converters);
  }

  @Override
  public List<Run> getInputs() {
    return inputs;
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
    public final void releaseBatch() {
      source.releaseBatch();
    }

    @Override
    public void close() {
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

    @Override
    public void close() {
      bindings.close();
      super.close();
    }
  }

  private static final class TextIdReader extends ConvertingReader implements NamedRecordReader {
    private final NameIds ids;
    private final StringIdHasher hasher;
    private final List<Integer> idColumns;
    private RecordBatch namedRows;

    TextIdReader(
        RecordReader source,
        List<ColumnType> types,
        List<Integer> idColumns,
        NameIds ids,
        NameHash hash) {
      super(source);
      this.idColumns = idColumns;
      hasher = new StringIdHasher(hash);
      this.ids = ids;
      namedRows = new RecordBatch(types, 0);
    }

    @Override
    public StringColumn getNames(int column) {
      return namedRows.getStrings(column);
    }

    @Override
    public boolean readBatch(RecordBatch batch) {
      List<ColumnType> types = namedRows.getTypes();
      if (namedRows.getCapacity() != batch.getCapacity()) {
        namedRows = new RecordBatch(types, batch.getCapacity());
      }
      if (!source.readBatch(namedRows)) {
        return false;
      }
      int rowCount = namedRows.getRowCount();
      for (int column = 0; column < types.size(); column++) {
        if (idColumns.contains(column)) {
          ids.computeIds(hasher, namedRows.getStrings(column), rowCount, batch.getLongs(column));
        } else if (types.get(column) == ColumnType.STRING) {
          StringColumn values = namedRows.getStrings(column);
          for (int row = 0; row < rowCount; row++) {
            batch
                .getStrings(column)
                .setValue(row, values.getBytes(), values.getOffset(row), values.getLength(row));
          }
        } else {
          System.arraycopy(namedRows.getDoubles(column), 0, batch.getDoubles(column), 0, rowCount);
        }
      }
      batch.setRowCount(rowCount);
      return true;
    }
  }
}
