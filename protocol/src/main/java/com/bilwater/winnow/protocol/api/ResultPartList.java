package com.bilwater.winnow.protocol.api;

import java.util.List;

/** A result table as consecutive row ranges, which a client can download concurrently. */
public record ResultPartList(List<Part> parts) {
  /**
   * One range. A table without rows has one empty range, for its header.
   *
   * @param workerUrls the base URLs of workers that can serve the range, the preferred one first
   * @param segmentIndex the segment of the table's digest that contains the whole range
   */
  public record Part(long firstRow, long rowCount, List<String> workerUrls, int segmentIndex) {}
}
