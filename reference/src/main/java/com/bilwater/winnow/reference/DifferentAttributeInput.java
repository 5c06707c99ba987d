package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.SideColumn;
import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.job.JobSpec;
import com.bilwater.winnow.core.statistics.InputSchema;
import com.bilwater.winnow.formats.BatchRows;
import com.bilwater.winnow.stores.source.InputStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An input in which an edge is a self-loop if its endpoints agree in an attribute that {@code
 * --different} names. It holds the whole vertex table.
 */
final class DifferentAttributeInput implements BatchInput {
  private final BatchInput input;

  /** The keys are {@link Long}s or {@link String}s. */
  private final Map<Object, List<Object>> attributesById = new ConcurrentHashMap<>();

  private DifferentAttributeInput(BatchInput input, BatchInput table) {
    this.input = input;
    Map<List<Object>, List<Object>> distinctAttributes = new ConcurrentHashMap<>();
    ParallelScan.scanRecords(
        table,
        () ->
            batch -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                List<Object> values = new ArrayList<>();
                for (int column = 1; column < batch.getTypes().size(); column++) {
                  values.add(CombinedInput.getId(batch, column, row));
                }
                Object id = CombinedInput.getId(batch, 0, row);
                attributesById.merge(
                    id,
                    distinctAttributes.computeIfAbsent(values, key -> key),
                    (first, second) -> first.equals(second) ? first : List.of());
              }
            });
  }

  /** Returns {@code rows}, which have the layout of {@code files}, as {@code job} reads them. */
  static BatchInput applyVertexTable(
      BatchInput rows, InputStore store, FileInput files, JobSpec job) {
    String location = job.getSideInputs().get("vertex_table");
    String different = job.parameters().get("different");
    if ((location == null) != (different == null)) {
      throw new WinnowException(
          ErrorCode.INVALID_PARAMETER, "--vertex-table and --different require each other");
    }
    if (location == null || different == null) {
      return rows;
    }
    List<SideColumn> columns = new ArrayList<>(List.of(SideColumn.createVertex("id")));
    Stream.of(different.split(",", -1))
        .forEach(name -> columns.add(SideColumn.createText(name.strip())));
    return new DifferentAttributeInput(
        rows, files.openSideInput(store, job, "vertex_table", columns));
  }

  @Override
  public InputSchema getSchema() {
    return input.getSchema();
  }

  @Override
  public int getSplitCount() {
    return input.getSplitCount();
  }

  @Override
  public void readSplit(int splitIndex, RecordWriter writer) {
    RecordBatch output = new RecordBatch(getSchema().getTypes());
    input.readSplit(
        splitIndex,
        batch -> {
          output.setRowCount(0);
          for (int row = 0; row < batch.getRowCount(); row++) {
            List<Object> source = getAttributes(batch, 0, row);
            List<Object> target = getAttributes(batch, 1, row);
            boolean excluded =
                IntStream.range(0, source.size())
                    .anyMatch(index -> source.get(index).equals(target.get(index)));
            for (int column = 0; column < batch.getTypes().size(); column++) {
              var _ =
                  BatchRows.appendValue(
                      batch, excluded && column == 1 ? 0 : column, row, output, column);
            }
            output.setRowCount(row + 1);
          }
          writer.writeBatch(output);
        });
  }

  private List<Object> getAttributes(RecordBatch batch, int column, int row) {
    Object id = CombinedInput.getId(batch, column, row);
    List<Object> attributes = attributesById.get(id);
    if (attributes == null) {
      throw new WinnowException(ErrorCode.INPUT_INCOMPLETE, "--vertex-table lacks the id " + id);
    }
    if (attributes.isEmpty()) {
      throw new WinnowException(
          ErrorCode.INPUT_AMBIGUOUS, "--vertex-table has different rows for the id " + id);
    }
    return attributes;
  }
}
