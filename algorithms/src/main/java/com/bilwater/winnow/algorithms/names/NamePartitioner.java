package com.bilwater.winnow.algorithms.names;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.names.NameHash;
import com.bilwater.winnow.core.names.NameWords;
import com.bilwater.winnow.core.names.StringIdHasher;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.core.round.TaskContext;
import java.lang.foreign.MemorySegment;

/**
 * Shuffles the names in the first column of batches by the first bits of their hashes. Each
 * partition has an equal region of a buffer, with text from its start and lengths from its end. All
 * are written as runs when one is full, so every access is sequential.
 */
final class NamePartitioner implements RecordWriter {
  /** A region holds the longest name. */
  static final int MIN_REGION_BYTES = 2048;

  private final TaskContext context;
  private final StringIdHasher hasher;
  private final MemorySegment buffer;
  private final int partitionShift;
  private final long regionBytes;
  private final long[] textEnds;
  private final long[] lengthStarts;
  private final RecordBatch page = new RecordBatch(NameIds.NAME_TYPES);
  private final long[] hashes = new long[page.getCapacity()];
  private final long[] lengths = new long[page.getCapacity()];

  NamePartitioner(TaskContext context, DictionaryPlan plan, long bufferBytes) {
    this.context = context;
    hasher = new StringIdHasher(plan.hash());
    buffer = context.getMemory().allocateBytes("name partitions", bufferBytes);
    partitionShift = NameHash.BIT_COUNT - plan.partitionBits();
    regionBytes = bufferBytes >> plan.partitionBits();
    textEnds = new long[1 << plan.partitionBits()];
    lengthStarts = new long[textEnds.length];
    for (int partition = 0; partition < textEnds.length; partition++) {
      clearRegion(partition);
    }
  }

  private void clearRegion(int partition) {
    textEnds[partition] = partition * regionBytes;
    lengthStarts[partition] = (partition + 1) * regionBytes;
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    StringColumn names = batch.getStrings(0);
    hasher.computeIds(names, batch.getRowCount(), hashes);
    for (int row = appendNames(names, 0, batch.getRowCount()); row < batch.getRowCount(); ) {
      writeRuns();
      row = appendNames(names, row, batch.getRowCount());
    }
  }

  /** Returns the first row whose region is full, or else {@code endRow}. */
  private int appendNames(StringColumn names, int startRow, int endRow) {
    byte[] bytes = names.getBytes();
    for (int row = startRow; row < endRow; row++) {
      int partition = (int) (hashes[row] >>> partitionShift);
      int length = names.getLength(row);
      if (textEnds[partition] + length + Character.BYTES > lengthStarts[partition]) {
        return row;
      }
      NameWords.writeName(buffer, textEnds[partition], bytes, names.getOffset(row), length);
      textEnds[partition] += length;
      lengthStarts[partition] -= Character.BYTES;
      buffer.set(JAVA_CHAR_UNALIGNED, lengthStarts[partition], (char) length);
    }
    return endRow;
  }

  /** Writes the buffered names. Call it after the last batch. */
  void writeRuns() {
    for (int partition = 0; partition < textEnds.length; partition++) {
      writeRegion(partition, context.startRun(OutputKind.SHUFFLE_STATE, partition));
      clearRegion(partition);
    }
  }

  private void writeRegion(int partition, RecordWriter run) {
    long lengthEnd = (partition + 1) * regionBytes;
    for (long textStart = partition * regionBytes; lengthEnd > lengthStarts[partition]; ) {
      int maxRowCount =
          (int) Math.min(lengths.length, (lengthEnd - lengthStarts[partition]) / Character.BYTES);
      int rowCount = readLengths(lengthEnd, maxRowCount);
      page.getStrings(0).setValues(lengths, rowCount, buffer, textStart);
      page.setRowCount(rowCount);
      textStart += page.getStrings(0).getOffset(rowCount);
      lengthEnd -= (long) rowCount * Character.BYTES;
      run.writeBatch(page);
    }
  }

  /** Reads the lengths of one page's names, and counts them. */
  private int readLengths(long lengthEnd, int maxRowCount) {
    int row = 0;
    for (long byteCount = 0; row < maxRowCount && byteCount < RecordBatch.MAX_STRING_BYTES; row++) {
      lengths[row] = buffer.get(JAVA_CHAR_UNALIGNED, lengthEnd - (row + 1L) * Character.BYTES);
      byteCount += lengths[row];
    }
    return row;
  }
}
