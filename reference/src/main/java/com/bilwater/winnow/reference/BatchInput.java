package com.bilwater.winnow.reference;

import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.job.InputSchema;
import java.io.IOException;
import java.util.function.Function;

/** A job's input as splits of record batches. */
public interface BatchInput extends RecordSource<RecordWriter> {
  InputSchema getSchema();

  /** Returns a source whose consumers receive the batches through {@code adapter}. */
  default <C> RecordSource<C> createSource(Function<C, RecordWriter> adapter) {
    return new RecordSource<>() {
      @Override
      public int getSplitCount() {
        return BatchInput.this.getSplitCount();
      }

      @Override
      public void readSplit(int splitIndex, C consumer) throws IOException {
        BatchInput.this.readSplit(splitIndex, adapter.apply(consumer));
      }
    };
  }
}
