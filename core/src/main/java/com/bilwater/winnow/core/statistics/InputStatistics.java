package com.bilwater.winnow.core.statistics;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What loading learns about an input. It is independent of how the input was split.
 *
 * @param recordCount the stored records
 * @param byteCount the size of the source files; for admission, that of the loaded blocks if it is
 *     larger
 * @param minId the smallest integer id or address; 0 if there is none, or if there are names
 * @param maxId the largest such id
 * @param maxVertexCount an upper bound on the distinct values of the INT64 and STRING columns,
 *     which fails with probability below 1e-9
 * @param minValues the minimum of each FLOAT64 column, in column order; 0 if it has no finite value
 * @param maxValues the maximum of each FLOAT64 column
 * @param unseededVertexCount like {@code maxVertexCount}, but from a fixed hash key, so it is too
 *     low for some inputs; 0 unless {@link SketchOptions} requests it
 * @param bindings what {@code VertexIdEncoder} has stored for string ids; null for integer ids, and
 *     if the blocks hold string ids as text, as those of release 1.0.0 do
 * @param omittedRows null if the rows were not counted, as in release 1.0.0
 * @param rowIdBytes the total length of the points' string ids
 * @param minMagnitude the smallest absolute value of a nonzero coordinate; 0 if there is none, and
 *     before release 3.0.0
 * @param maxSideMagnitude the largest absolute value of a coordinate in the side inputs; 0 without
 *     one, and before release 3.0.0
 * @param sideTables the side inputs by name; empty before release 4.0.0
 */
public record InputStatistics(
    InputSchema schema,
    long recordCount,
    long byteCount,
    long minId,
    long maxId,
    long maxVertexCount,
    List<Double> minValues,
    List<Double> maxValues,
    long unseededVertexCount,
    @Nullable Bindings bindings,
    @Nullable OmittedRows omittedRows,
    long rowIdBytes,
    double minMagnitude,
    double maxSideMagnitude,
    Map<String, SideTable> sideTables) {
  /**
   * The number of stored name bindings, which is 0 if all ids are addresses, and the total length
   * of their names. The histograms are empty if unknown, as before release 3.0.0.
   *
   * @param countsByNameBytes the bindings by an upper bound on the length of their name
   * @param edgeCountsByIdBytes all edges by an upper bound on the total length of their two ids
   * @param inverseRanksByNameBytes like {@code countsByNameBytes}, but a binding counts as 1 / q,
   *     where q is the share of hashes below its own; empty before release 5.0.0
   */
  public record Bindings(
      long count,
      long nameBytes,
      Map<Integer, Long> countsByNameBytes,
      Map<Integer, Long> edgeCountsByIdBytes,
      Map<Integer, Long> inverseRanksByNameBytes) {
    public Bindings(long count, long nameBytes) {
      this(count, nameBytes, Map.of(), Map.of(), Map.of());
    }
  }

  public InputStatistics(
      InputSchema schema,
      long recordCount,
      long byteCount,
      long minId,
      long maxId,
      long maxVertexCount,
      List<Double> minValues,
      List<Double> maxValues) {
    this(
        schema,
        recordCount,
        byteCount,
        minId,
        maxId,
        maxVertexCount,
        minValues,
        maxValues,
        0,
        null,
        OmittedRows.NONE,
        0,
        0,
        0,
        Map.of());
  }

  /** Returns these statistics with another range of ids and other vertex counts. */
  public InputStatistics withVertices(
      long minId, long maxId, long maxVertexCount, long unseededVertexCount) {
    return createCopy(
        minId, maxId, maxVertexCount, unseededVertexCount, maxSideMagnitude, sideTables);
  }

  /** Returns these statistics with other side inputs. */
  public InputStatistics withSideTables(Map<String, SideTable> tablesByName) {
    double magnitude =
        tablesByName.values().stream().mapToDouble(SideTable::getMaxMagnitude).max().orElse(0);
    return createCopy(
        minId,
        maxId,
        maxVertexCount,
        unseededVertexCount,
        magnitude,
        Collections.unmodifiableMap(new TreeMap<>(tablesByName)));
  }

  private InputStatistics createCopy(
      long minId,
      long maxId,
      long maxVertexCount,
      long unseededVertexCount,
      double maxSideMagnitude,
      Map<String, SideTable> sideTables) {
    return new InputStatistics(
        schema,
        recordCount,
        byteCount,
        minId,
        maxId,
        maxVertexCount,
        minValues,
        maxValues,
        unseededVertexCount,
        bindings,
        omittedRows,
        rowIdBytes,
        minMagnitude,
        maxSideMagnitude,
        sideTables);
  }

  /** Returns the rows of the source files, skipped ones included. */
  public long countSourceRows() {
    return recordCount + (omittedRows == null ? 0 : omittedRows.unstoredCount());
  }
}
