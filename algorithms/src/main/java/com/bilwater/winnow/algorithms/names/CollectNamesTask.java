package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.Ipv4Parser;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.names.VertexIdEncoder;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.util.Arrays;
import java.util.Objects;

/** A map task that shuffles the distinct names of its inputs by the first bits of their hashes. */
record CollectNamesTask(DictionaryPlan plan) implements NameTask {
  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    NameTable table = new NameTable(context.getMemory(), plan.tableSize());
    table.clearEntries(0);
    NamePageWriter writer = new NamePageWriter(new RecordBatch(NameIds.NAME_TYPES), table);
    boolean readsText = plan.inputTypes() != null;
    RecordBatch batch =
        new RecordBatch(
            Objects.requireNonNullElse(plan.inputTypes(), VertexIdEncoder.BINDING_TYPES));
    PrefetchedIds[] ids = new PrefetchedIds[readsText ? 2 : 1];
    Ipv4Parser parser = new Ipv4Parser();
    long[][] batchIds = new long[ids.length][batch.getCapacity()];
    Arrays.setAll(ids, column -> new PrefetchedIds(table, batch, row -> batchIds[column][row]));
    plan.scanRows(
        context,
        0,
        context.getInputs().size(),
        batch,
        row -> {
          for (int column = 0; column < ids.length; column++) {
            if (row == 0) {
              plan.hash()
                  .computeIds(
                      parser, batch.getStrings(column), batch.getRowCount(), batchIds[column]);
            }
            long id = ids[column].getId(row);
            // An empty table holds any name, because its text is as large as any page.
            while (!Ipv4Addresses.isAddress(id)
                && !table.addName(id, batch.getStrings(column), row)) {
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
