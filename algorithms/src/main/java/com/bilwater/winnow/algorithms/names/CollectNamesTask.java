package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;

/** A map task that shuffles the distinct names of its edges by the first bits of their hashes. */
record CollectNamesTask(DictionaryPlan plan) implements NameTask {
  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    NameTable table = new NameTable(context.getMemory(), plan.tableSize());
    table.clearEntries(0);
    NamePageWriter writer = new NamePageWriter(new RecordBatch(NameIds.NAME_TYPES), table);
    RecordBatch edges = new RecordBatch(plan.inputTypes());
    PrefetchedIds[] ids = new PrefetchedIds[2];
    Arrays.setAll(
        ids,
        column ->
            new PrefetchedIds(
                table, edges, row -> plan.hash().hashName(edges.getStrings(column), row)));
    plan.scanRows(
        context,
        0,
        context.getInputs().size(),
        edges,
        row -> {
          for (int column = 0; column < 2; column++) {
            long id = ids[column].getId(row);
            // An empty table holds any name, because its text is as large as any page.
            while (!table.addName(id, edges.getStrings(column), row)) {
              writePartitions(context, writer);
              table.clearEntries(0);
            }
          }
          return true;
        });
    writePartitions(context, writer);
    return new byte[0];
  }

  private void writePartitions(TaskContext context, NamePageWriter writer) {
    for (int partition = 0; partition < 1 << plan.partitionBits(); partition++) {
      writer.writeNames(
          partition,
          plan.partitionBits(),
          _ -> true,
          context.startRun(OutputKind.SHUFFLE_STATE, partition));
    }
  }
}
