package com.bilwater.winnow.server.driver.export;

import com.bilwater.winnow.server.driver.output.BlockRange;
import com.bilwater.winnow.stores.s3.S3ObjectWriter;
import java.util.ArrayList;
import java.util.List;

/** Divides a table into the parts of its upload. Every driver of a job computes the same ones. */
final class PartPlanner {
  /** S3 allows 10,000 parts. Fewer keep the driver's and the workers' lists small. */
  private static final int MAX_PART_COUNT = 2000;

  /** A character and a separator in CSV; Parquet takes more. */
  private static final int MIN_VALUE_BYTES = 2;

  private PartPlanner() {}

  /** Returns the rows of each part. A table without rows has one empty part. */
  static List<List<BlockRange>> planParts(List<BlockRange> rows, int columnCount) {
    long rowCount = rows.stream().mapToLong(BlockRange::recordCount).sum();
    long partRowCount =
        Math.max(
            Math.ceilDiv(S3ObjectWriter.MIN_PART_BYTES, (long) MIN_VALUE_BYTES * columnCount),
            Math.ceilDiv(rowCount, MAX_PART_COUNT));
    List<List<BlockRange>> parts = new ArrayList<>();
    parts.add(new ArrayList<>());
    long freeRowCount = partRowCount;
    for (BlockRange range : rows) {
      for (long offset = 0; offset < range.recordCount(); ) {
        if (freeRowCount == 0) {
          parts.add(new ArrayList<>());
          freeRowCount = partRowCount;
        }
        long count = Math.min(freeRowCount, range.recordCount() - offset);
        parts.getLast().add(new BlockRange(range.block(), range.firstRecord() + offset, count));
        offset += count;
        freeRowCount -= count;
      }
    }
    return parts;
  }
}
