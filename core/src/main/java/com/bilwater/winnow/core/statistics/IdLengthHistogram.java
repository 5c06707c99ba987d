package com.bilwater.winnow.core.statistics;

import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.StringColumn;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** Counts names, or edges, by the total length of their string ids, rounded up. Not thread-safe. */
final class IdLengthHistogram {
  private static final int BUCKET_BYTES = 4;

  private long[] counts = new long[0];

  void addEdges(RecordBatch edges) {
    StringColumn sources = edges.getStrings(0);
    StringColumn targets = edges.getStrings(1);
    for (int row = 0; row < edges.getRowCount(); row++) {
      addCount(getMaxLength(sources, row) + getMaxLength(targets, row), 1);
    }
  }

  void addNames(StringColumn names, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      addCount(names.getLength(row), 1);
    }
  }

  /**
   * Counts each name as 1 / q, where q is the share of hashes below its own, and as at least as
   * long as an address.
   */
  void addInverseRanks(StringColumn names, int rowCount, IntToLongFunction hashByRow) {
    for (int row = 0; row < rowCount; row++) {
      addCount(
          Math.max(names.getLength(row), Ipv4Addresses.MAX_TEXT_BYTES),
          Math.ceilDiv(Long.MAX_VALUE, hashByRow.applyAsLong(row)));
    }
  }

  /** Does not format an address that {@code ids} holds as a number. */
  private static int getMaxLength(StringColumn ids, int row) {
    return ids.hasAddresses(row + 1) ? Ipv4Addresses.MAX_TEXT_BYTES : ids.getLength(row);
  }

  private void addCount(int idBytes, long count) {
    int bucket = Math.ceilDiv(idBytes, BUCKET_BYTES);
    if (bucket >= counts.length) {
      counts = Arrays.copyOf(counts, bucket + 1);
    }
    counts[bucket] += count;
  }

  /** Returns the nonzero counts by the largest length in their bucket. */
  Map<Integer, Long> getCounts() {
    Map<Integer, Long> countsByIdBytes = new TreeMap<>();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      if (counts[bucket] > 0) {
        countsByIdBytes.put(bucket * BUCKET_BYTES, counts[bucket]);
      }
    }
    return countsByIdBytes;
  }

  byte[] encodeState() {
    Map<Integer, Long> countsByIdBytes = getCounts();
    ByteBuffer state =
        ByteBuffer.allocate(Integer.BYTES + countsByIdBytes.size() * (Integer.BYTES + Long.BYTES));
    state.putInt(countsByIdBytes.size());
    countsByIdBytes.forEach((idBytes, count) -> state.putInt(idBytes).putLong(count));
    return state.array();
  }

  void mergeState(ByteBuffer state) {
    for (int remainingCount = state.getInt(); remainingCount > 0; remainingCount--) {
      addCount(state.getInt(), state.getLong());
    }
  }
}
