package com.bilwater.winnow.core.data;

/** A stream of records. Storage failures and task cancellation surface as unchecked exceptions. */
public interface RecordReader extends AutoCloseable {
  /**
   * Replaces the contents of {@code batch} with between 1 and its capacity of the next records.
   *
   * <p>A batch never spans two runs. Its other boundaries differ between attempts, so no output may
   * depend on them. Small batches are valid: a page is then decoded in parts.
   *
   * @return false at the end of the stream
   */
  boolean readBatch(RecordBatch batch);

  /**
   * Returns the stream offset of the first record of the last batch. For a job's input this is the
   * 0-based row number in the whole input.
   */
  long getBatchOffset();

  /**
   * Excludes the last batch from the reader's record limit, so that it can prefetch before the next
   * {@link #readBatch}. The caller must count that batch among its own buffered records.
   */
  default void releaseBatch() {}

  @Override
  void close();
}
