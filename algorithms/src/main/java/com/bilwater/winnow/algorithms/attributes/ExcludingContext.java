package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.algorithms.graph.DerivedInput;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.DelegatingTaskContext;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.Run;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hides the broadcast vertex table from the wrapped algorithm, and the excluded edges if {@code
 * table} is present.
 */
final class ExcludingContext extends DelegatingTaskContext implements DerivedInput.NameSource {
  private final int broadcastRunCount;
  private final @Nullable AttributeTable table;
  private final int inputStage;

  ExcludingContext(
      TaskContext context, int broadcastRunCount, @Nullable AttributeTable table, int inputStage) {
    super(context);
    this.broadcastRunCount = broadcastRunCount;
    this.table = table;
    this.inputStage = inputStage;
  }

  /** Returns whether {@code run} is a part of the edges that {@code inputStage} has written. */
  static boolean isInput(Run run, int inputStage) {
    return run.stage() == inputStage && run.kind() == OutputKind.ROUND_RECORDS;
  }

  @Override
  public TaskContext withMemory(TaskMemory memory) {
    return new ExcludingContext(
        getDelegate().withMemory(memory), broadcastRunCount, table, inputStage);
  }

  @Override
  public List<Run> getBroadcast() {
    return super.getBroadcast().subList(0, broadcastRunCount);
  }

  @Override
  public RecordReader openInputs(
      int fromIndex, int toIndex, int bufferBytes, long maxBufferedRecords) {
    RecordReader reader = super.openInputs(fromIndex, toIndex, bufferBytes, maxBufferedRecords);
    return table != null
            && getInputs().subList(fromIndex, toIndex).stream()
                .anyMatch(run -> isInput(run, inputStage))
        ? new ExcludingReader(reader, table, inputStage == 0)
        : reader;
  }

  @Override
  public void writeEndpointNames(RecordWriter writer) {
    if (table != null && table.marksSlots()) {
      table.writeMarkedNames(getDelegate(), broadcastRunCount, writer);
    }
  }
}
