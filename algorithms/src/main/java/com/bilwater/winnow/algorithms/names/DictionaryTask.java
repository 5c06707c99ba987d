package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.StringIdHasher;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.nio.ByteBuffer;

/**
 * A reduce task that commits the distinct names of one partition, and separately those that share a
 * hash. Its summary is the total length of the names.
 */
record DictionaryTask(DictionaryPlan plan, int partition) implements NameTask {
  static final int ALL_NAMES = 0;
  static final int COLLIDING_NAMES = 1;

  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    NameTable table = new NameTable(context.getMemory(), plan.tableSize());
    NamePageWriter writer = new NamePageWriter(new RecordBatch(NameIds.NAME_TYPES), table);
    writeHashRange(context, table, writer, partition, plan.partitionBits());
    return ByteBuffer.allocate(Long.BYTES).putLong(writer.getTotalNameBytes()).array();
  }

  /** Writes the names whose hashes start with {@code prefix}, in halves if they do not fit. */
  private void writeHashRange(
      TaskContext context, NameTable table, NamePageWriter writer, long prefix, int prefixBits) {
    table.clearEntries(prefixBits);
    StringIdHasher hasher = new StringIdHasher(plan.hash());
    RecordBatch batch = new RecordBatch(NameIds.NAME_TYPES);
    long[] hashes = new long[batch.getCapacity()];
    boolean fits =
        plan.scanBatches(
            context,
            0,
            context.getInputs().size(),
            batch,
            names -> {
              hasher.computeIds(names.getStrings(0), names.getRowCount(), hashes);
              return table.addNames(hashes, names.getStrings(0), names.getRowCount(), prefix);
            });
    if (fits) {
      writer.writeNames(_ -> true, context.startRun(OutputKind.ROUND_STATE, ALL_NAMES));
      writer.writeNames(
          table::hasCollision, context.startRun(OutputKind.ROUND_STATE, COLLIDING_NAMES));
    } else if (prefixBits == NameHash.BIT_COUNT) {
      throw NameIds.createCollisionError();
    } else {
      writeHashRange(context, table, writer, 2 * prefix, prefixBits + 1);
      writeHashRange(context, table, writer, 2 * prefix + 1, prefixBits + 1);
    }
  }
}
