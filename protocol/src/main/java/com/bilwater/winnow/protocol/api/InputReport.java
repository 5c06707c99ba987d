package com.bilwater.winnow.protocol.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a job's input was read.
 *
 * @param metric {@code euclidean} or {@code geographic} for points; null for a graph
 * @param notes what the job has assumed about an input that does not declare it
 * @param snapshotId the version of a Delta table or the snapshot of an Iceberg table; null for
 *     other inputs
 * @param sideSnapshotIds the same for each side input that is a table, by its name
 */
public record InputReport(
    List<String> columns,
    int fileCount,
    long byteCount,
    long recordCount,
    @Nullable String metric,
    List<String> notes,
    @Nullable String snapshotId,
    Map<String, String> sideSnapshotIds) {
  public InputReport(
      List<String> columns,
      int fileCount,
      long byteCount,
      long recordCount,
      @Nullable String metric) {
    this(columns, fileCount, byteCount, recordCount, metric, List.of(), null, Map.of());
  }
}
