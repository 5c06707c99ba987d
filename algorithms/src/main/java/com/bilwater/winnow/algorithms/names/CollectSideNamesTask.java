package com.bilwater.winnow.algorithms.names;

import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.Ipv4Parser;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.Algorithm;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;

/** As {@link CollectNamesTask}, for the vertex names in rows of a side input. */
record CollectSideNamesTask(DictionaryPlan plan, SideNames side) implements NameTask {
  @Override
  public byte[] runTask(Algorithm graphAlgorithm, TaskContext context) {
    NamePartitioner partitioner =
        new NamePartitioner(
            context, plan, plan.tableSize().getRequiredBytes() & -TaskMemory.ALIGNMENT_BYTES);
    RecordBatch rows = new RecordBatch(side.storedTypes());
    RecordBatch names = new RecordBatch(NameIds.NAME_TYPES);
    plan.scanBatches(
        context,
        0,
        context.getInputs().size(),
        rows,
        _ -> {
          writeNames(rows, names, partitioner);
          return true;
        });
    partitioner.writeRuns();
    return new byte[0];
  }

  /** Writes row by row, so that the output does not depend on the sizes of the batches. */
  private void writeNames(RecordBatch rows, RecordBatch names, NamePartitioner partitioner) {
    List<StringColumn> columns = side.vertexColumns().stream().map(rows::getStrings).toList();
    long[][] addresses = new long[columns.size()][rows.getRowCount()];
    Ipv4Parser parser = new Ipv4Parser();
    for (int column = 0; column < columns.size(); column++) {
      parser.parseAddresses(columns.get(column), rows.getRowCount(), addresses[column]);
    }
    int nameCount = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      for (int column = 0; column < columns.size(); column++) {
        if (addresses[column][row] == Ipv4Addresses.NO_ADDRESS) {
          StringColumn ids = columns.get(column);
          names
              .getStrings(0)
              .setValue(nameCount++, ids.getBytes(), ids.getOffset(row), ids.getLength(row));
        }
      }
      if (row + 1 == rows.getRowCount() || nameCount + columns.size() > names.getCapacity()) {
        names.setRowCount(nameCount);
        partitioner.writeBatch(names);
        nameCount = 0;
      }
    }
  }
}
