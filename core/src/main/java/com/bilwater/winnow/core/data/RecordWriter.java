package com.bilwater.winnow.core.data;

/** A sink for records. Storage failures and task cancellation surface as unchecked exceptions. */
@FunctionalInterface
public interface RecordWriter {
  /** Appends the rows of {@code batch}, if any. The batch is unchanged and may be reused. */
  void writeBatch(RecordBatch batch);
}
