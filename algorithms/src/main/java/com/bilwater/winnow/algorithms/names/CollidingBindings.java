package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Replaces the stored hashes of colliding names with their {@link NameIds}, in the input of one
 * task.
 */
final class CollidingBindings {
  private static final int MAX_BINDING_COUNT = 16_384;

  /** For each colliding hash, the id that it means from each position of the job's input on. */
  private final Map<Long, NavigableMap<Long, Long>> bindingsByHash = new HashMap<>();

  private final long[] sortedHashes;
  private int bindingCount;

  /** Reads the binding runs, which are the task's inputs from {@code firstRun} on. */
  CollidingBindings(NameHash hash, NameIds ids, TaskContext context, int firstRun) {
    RecordBatch batch = new RecordBatch(VertexIdEncoder.BINDING_TYPES);
    for (int run = firstRun; run < context.getInputs().size(); run++) {
      // A run of bindings has the offset of its load task's first row.
      long firstPosition = 2 * context.getInputs().get(run).offset();
      long allocatedBytes = context.getMemory().getAllocatedBytes();
      try (RecordReader reader =
          context.openInputs(run, run + 1, TaskContext.MIN_READ_BUFFER_BYTES, Integer.MAX_VALUE)) {
        while (reader.readBatch(batch)) {
          addBindings(hash, ids, batch, firstPosition);
        }
      }
      context.getMemory().releaseTo(allocatedBytes);
    }
    sortedHashes = bindingsByHash.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  private void addBindings(NameHash hash, NameIds ids, RecordBatch batch, long firstPosition) {
    StringColumn names = batch.getStrings(0);
    for (int row = 0; row < batch.getRowCount(); row++) {
      long id = ids.getId(names, row);
      if (id < 0) {
        if (++bindingCount > MAX_BINDING_COUNT) {
          throw NameIds.createCollisionError();
        }
        bindingsByHash
            .computeIfAbsent(hash.hashName(names, row), _ -> new TreeMap<>())
            .put(firstPosition + batch.getLongs(1)[row], id);
      }
    }
  }

  /** Corrects the ids of {@code edges}, which start at row {@code firstRow} of the job's input. */
  void replaceHashes(RecordBatch edges, long firstRow) {
    for (int column = 0; column < 2; column++) {
      long[] ids = edges.getLongs(column);
      for (int row = 0; row < edges.getRowCount(); row++) {
        if (Arrays.binarySearch(sortedHashes, ids[row]) >= 0) {
          NavigableMap<Long, Long> bindings = Objects.requireNonNull(bindingsByHash.get(ids[row]));
          ids[row] =
              Objects.requireNonNull(bindings.floorEntry(2 * (firstRow + row) + column)).getValue();
        }
      }
    }
  }
}
