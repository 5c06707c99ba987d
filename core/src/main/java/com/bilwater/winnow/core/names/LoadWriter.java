package com.bilwater.winnow.core.names;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.statistics.InputStatisticsCollector;
import java.util.function.Function;

/**
 * Stores the records of one load task, with string ids as integers, and collects their statistics.
 */
public final class LoadWriter implements RecordWriter {
  private final InputStatisticsCollector statistics;
  private final RecordWriter writer;

  /**
   * Creates a writer.
   *
   * @param nameCacheBytes the size of the {@link VertexIdEncoder}'s cache; 0 if the input has no
   *     string ids
   * @param runFactory starts the task's run of a kind. Bindings go to a ROUND_STATE run
   */
  public LoadWriter(
      InputStatisticsCollector statistics,
      NameHash hash,
      TaskMemory memory,
      int nameCacheBytes,
      OutputKind kind,
      Function<OutputKind, RecordWriter> runFactory) {
    this.statistics = statistics;
    RecordWriter recordRun = runFactory.apply(kind);
    RecordWriter recordWriter =
        batch -> {
          statistics.addBatch(batch);
          recordRun.writeBatch(batch);
        };
    if (!statistics.getSchema().hasStringIds()) {
      writer = recordWriter;
      return;
    }
    RecordWriter bindingRun = runFactory.apply(OutputKind.ROUND_STATE);
    writer =
        new VertexIdEncoder(
            statistics.getSchema().getTypes(),
            hash,
            memory,
            nameCacheBytes,
            recordWriter,
            batch -> {
              statistics.addBindings(batch);
              statistics.addNameHashes(batch, row -> hash.hashName(batch.getStrings(0), row));
              bindingRun.writeBatch(batch);
            });
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    if (writer instanceof VertexIdEncoder) {
      statistics.addIdLengths(batch);
    }
    writer.writeBatch(batch);
  }

  /** Writes what is still buffered, and returns the encoded state of the statistics. */
  public byte[] finishLoad() {
    if (writer instanceof VertexIdEncoder encoder) {
      encoder.flushBindings();
    }
    return statistics.encodeState();
  }
}
