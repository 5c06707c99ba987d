package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;

/**
 * A map task that shuffles the bound names by the first bits of their hashes. From an input that is
 * stored as text, it first derives the bindings as loading does.
 */
record CollectNamesTask(DictionaryPlan plan) implements NameTask {
  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    List<ColumnType> textTypes = plan.inputTypes();
    long memoryBytes = plan.tableSize().getRequiredBytes() & -TaskMemory.ALIGNMENT_BYTES;
    int cacheBytes =
        textTypes == null
            ? 0
            : (int) Math.min(memoryBytes / 2, VertexIdEncoder.MAX_CACHE_BYTES)
                & -TaskMemory.ALIGNMENT_BYTES;
    NamePartitioner partitioner = new NamePartitioner(context, plan, memoryBytes - cacheBytes);
    if (textTypes == null) {
      copyInputs(context, new RecordBatch(VertexIdEncoder.BINDING_TYPES), partitioner);
    } else {
      VertexIdEncoder encoder =
          new VertexIdEncoder(
              textTypes, plan.hash(), context.getMemory(), cacheBytes, _ -> {}, partitioner);
      // The encoder sizes its cache slots by batch, and a rerun may read other batch boundaries.
      copyInputs(context, new RecordBatch(textTypes, 1), encoder);
      encoder.flushBindings();
    }
    partitioner.writeRuns();
    return new byte[0];
  }

  private void copyInputs(TaskContext context, RecordBatch buffer, RecordWriter writer) {
    plan.scanBatches(
        context,
        0,
        context.getInputs().size(),
        buffer,
        batch -> {
          writer.writeBatch(batch);
          return true;
        });
  }
}
