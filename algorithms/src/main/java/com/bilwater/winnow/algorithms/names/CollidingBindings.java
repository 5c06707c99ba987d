package com.bilwater.winnow.algorithms.names;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the stored hashes of colliding names with their {@link NameIds}, for one reader of the
 * job's input. It streams a load task's bindings up to the last such hash that it has met there, so
 * its memory does not depend on their number.
 */
final class CollidingBindings implements AutoCloseable {
  /**
   * Holds a page of bindings: 64 KiB of lengths and positions, and names of at most one name more
   * than {@link RecordBatch#MAX_STRING_BYTES}. The rest of {@link
   * TaskContext#MIN_READ_BUFFER_BYTES} holds a page of edges, which has up to 97 KiB.
   */
  static final int BUFFER_BYTES = 144 << 10;

  private static final int BATCH_ROWS = 512;

  private final NameHash hash;
  private final NameIds ids;
  private final TaskContext context;
  private final NavigableMap<Long, Integer> inputIndexesByFirstRow;
  private final RecordBatch batch = new RecordBatch(VertexIdEncoder.BINDING_TYPES, BATCH_ROWS);

  /** The id that each colliding hash means at {@link #lastPosition}. */
  private final Map<Long, Long> idsByHash = new HashMap<>();

  private @Nullable RecordReader reader;
  private int inputIndex;
  private int nextBinding;

  /** The position of the last lookup, relative to the load task of {@link #reader}. */
  private long lastPosition;

  /** Allocates {@link #BUFFER_BYTES} of the memory of {@code context}. */
  CollidingBindings(
      NameHash hash,
      NameIds ids,
      TaskContext context,
      NavigableMap<Long, Integer> inputIndexesByFirstRow) {
    this.hash = hash;
    this.ids = ids;
    this.context = context.reserveMemory(BUFFER_BYTES);
    this.inputIndexesByFirstRow = inputIndexesByFirstRow;
  }

  /** Returns the indexes of the binding runs, which are the inputs from {@code firstRun} on. */
  static NavigableMap<Long, Integer> indexRuns(TaskContext context, int firstRun) {
    NavigableMap<Long, Integer> inputIndexesByFirstRow = new TreeMap<>();
    for (int run = firstRun; run < context.getInputs().size(); run++) {
      // A run of bindings has the offset of its load task's first row.
      if (context.getInputs().get(run).recordCount() > 0) {
        inputIndexesByFirstRow.put(context.getInputs().get(run).offset(), run);
      }
    }
    return inputIndexesByFirstRow;
  }

  /** Corrects the ids of {@code edges}, which start at row {@code firstRow} of the job's input. */
  void replaceHashes(RecordBatch edges, long firstRow) {
    for (int row = 0; row < edges.getRowCount(); row++) {
      for (int column = 0; column < 2; column++) {
        long[] storedIds = edges.getLongs(column);
        if (ids.hasCollision(storedIds[row])) {
          readBindingsUpTo(firstRow + row, column);
          storedIds[row] = requireNonNull(idsByHash.get(storedIds[row]));
        }
      }
    }
  }

  private void readBindingsUpTo(long row, int column) {
    Map.Entry<Long, Integer> run = requireNonNull(inputIndexesByFirstRow.floorEntry(row));
    long position = 2 * (row - run.getKey()) + column;
    if (reader == null || run.getValue() != inputIndex || position < lastPosition) {
      close();
      context.getMemory().releaseTo(0);
      inputIndex = run.getValue();
      reader = context.openInputs(inputIndex, inputIndex + 1, BUFFER_BYTES, Integer.MAX_VALUE);
      batch.setRowCount(0);
      nextBinding = 0;
      idsByHash.clear();
    }
    lastPosition = position;
    while (fillBatch(reader) && batch.getLongs(1)[nextBinding] <= position) {
      StringColumn names = batch.getStrings(0);
      long id = ids.getId(names, nextBinding);
      if (id < 0) {
        idsByHash.put(hash.hashName(names, nextBinding), id);
      }
      nextBinding++;
    }
  }

  /** Returns whether {@link #nextBinding} is a row of the batch, which is false after the last. */
  private boolean fillBatch(RecordReader source) {
    if (nextBinding == batch.getRowCount() && source.readBatch(batch)) {
      nextBinding = 0;
    }
    return nextBinding < batch.getRowCount();
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
