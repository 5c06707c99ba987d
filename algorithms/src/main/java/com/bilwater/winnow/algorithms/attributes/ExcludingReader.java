package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.statistics.InputSchema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Replaces each edge whose endpoints agree in an attribute with a self-loop of its source. The
 * self-loops of the targets follow as the next batch.
 */
final class ExcludingReader implements RecordReader {
  /** The slots of this many edges stay in the L1 or L2 cache from one attribute to the next. */
  private static final int GROUP_SIZE = 512;

  private final RecordReader source;
  private final AttributeTable table;
  private final boolean hasRowNumbers;
  private final long[] ids = new long[2 * GROUP_SIZE];
  private final long[] positions = new long[2 * GROUP_SIZE];
  private final int[] codes = new int[2 * GROUP_SIZE];

  /** By edge of the group: negative if it is excluded. */
  private final long[] agreements = new long[GROUP_SIZE];

  private long[] pendingTargets = new long[0];
  private int pendingCount;

  /**
   * {@code hasRowNumbers} says whether the offsets of {@code source} are those of the input's
   * records.
   */
  ExcludingReader(RecordReader source, AttributeTable table, boolean hasRowNumbers) {
    this.source = source;
    this.table = table;
    this.hasRowNumbers = hasRowNumbers;
  }

  @Override
  public boolean readBatch(RecordBatch batch) {
    if (pendingCount > 0) {
      writePendingLoops(batch);
      return true;
    }
    if (!source.readBatch(batch)) {
      return false;
    }
    if (pendingTargets.length < batch.getRowCount()) {
      pendingTargets = new long[batch.getCapacity()];
    }
    for (int start = 0; start < batch.getRowCount(); start += GROUP_SIZE) {
      int count = Math.min(GROUP_SIZE, batch.getRowCount() - start);
      compareEndpoints(batch, start, count);
      if (table.marksSlots()) {
        table.markSlots(positions, 0, count, agreements);
        table.markSlots(positions, count, count, agreements);
      }
      replaceEdges(batch.getLongs(1), start, count);
    }
    return true;
  }

  private void compareEndpoints(RecordBatch batch, int start, int count) {
    System.arraycopy(batch.getLongs(0), start, ids, 0, count);
    System.arraycopy(batch.getLongs(1), start, ids, count, count);
    table.findSlots(ids, 2 * count, positions);
    Arrays.fill(agreements, 0);
    for (int attribute = 0; attribute < table.getLayout().attributes().size(); attribute++) {
      table.gatherCodes(attribute, positions, 2 * count, codes);
      if (attribute == 0) {
        requireVertices(start, count);
      }
      for (int index = 0; index < count; index++) {
        agreements[index] |= Integer.toUnsignedLong(codes[index] ^ codes[count + index]) - 1;
      }
    }
  }

  private void requireVertices(int start, int count) {
    for (int index = 0; index < 2 * count; index++) {
      if (codes[index] == 0) {
        throw createRefusal(ids[index], index < count ? "source" : "target", start + index % count);
      }
    }
  }

  private MissingVertexException createRefusal(long id, String endpoint, int row) {
    if (!table.getLayout().named()) {
      return new MissingVertexException("it lacks " + id);
    }
    if (Ipv4Addresses.isAddress(id)) {
      byte[] text = new byte[Ipv4Addresses.MAX_TEXT_BYTES + Long.BYTES];
      int length = Ipv4Addresses.writeAddress(text, 0, id);
      return new MissingVertexException(
          "it lacks " + new String(text, 0, length, StandardCharsets.US_ASCII));
    }
    // The dictionary of names exists only after the first round, which reads the numbered rows.
    return hasRowNumbers
        ? new MissingVertexException(
            "it lacks the %s of record %d".formatted(endpoint, source.getBatchOffset() + row + 1))
        : new MissingVertexException(id);
  }

  private void replaceEdges(long[] targets, int start, int count) {
    int loopCount = pendingCount;
    for (int index = 0; index < count; index++) {
      long excluded = agreements[index] >> 63;
      long target = ids[count + index];
      pendingTargets[loopCount] = target;
      loopCount -= (int) excluded;
      targets[start + index] = target ^ ((target ^ ids[index]) & excluded);
    }
    pendingCount = loopCount;
  }

  private void writePendingLoops(RecordBatch batch) {
    int count = Math.min(pendingCount, batch.getCapacity());
    pendingCount -= count;
    System.arraycopy(pendingTargets, pendingCount, batch.getLongs(0), 0, count);
    System.arraycopy(pendingTargets, pendingCount, batch.getLongs(1), 0, count);
    if (batch.getTypes().size() > 2) {
      Arrays.fill(batch.getDoubles(2), 0, count, InputSchema.SKIPPED_WEIGHT);
    }
    batch.setRowCount(count);
  }

  @Override
  public long getBatchOffset() {
    return source.getBatchOffset();
  }

  @Override
  public void close() {
    source.close();
  }
}
