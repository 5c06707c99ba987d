package com.bilwater.winnow.algorithms.attributes;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.job.ClusterLimits;
import com.bilwater.winnow.core.round.TaskContext;
import com.bilwater.winnow.core.round.TaskMemory;
import com.bilwater.winnow.core.statistics.InputStatistics;
import com.bilwater.winnow.core.statistics.SideTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of an {@link AttributeTable}.
 *
 * @param dense whether the slot of a vertex is its offset from {@code minId}; otherwise slots are
 *     hashed, and have the id after the codes
 * @param minId with {@code maxId}, the inclusive range of the input's ids
 * @param named whether the input has string ids, which messages cannot show
 * @param hasMarks whether a hashed slot ends with a byte that tells if its vertex keeps an edge
 */
record TableLayout(
    long hashKey,
    boolean dense,
    long minId,
    long maxId,
    long slotCount,
    List<Attribute> attributes,
    boolean named,
    boolean hasMarks) {
  static final int READER_BYTES = 4 * TaskContext.MIN_READ_BUFFER_BYTES;
  private static final long HASH_PURPOSE = -4;

  /**
   * A column of the vertex table, with upper bounds on its distinct values and on their total
   * length.
   */
  record Attribute(String name, long valueCount, long textBytes) {
    /** Returns the size of the codes from 1 to {@code valueCount}. */
    int getCodeBytes() {
      return TaskContext.getPackedBytes(Math.max(1, valueCount));
    }
  }

  /** Returns null if the job has no vertex table or no edge, or refuses the job. */
  static @Nullable TableLayout findLayout(long seed, InputStatistics statistics) {
    SideTable table = statistics.sideTables().get(DifferentAttributeAlgorithm.VERTEX_TABLE);
    if (table == null || statistics.recordCount() == 0) {
      return null;
    }
    SideTable.ColumnSummary ids = table.columns().getFirst();
    boolean named = ids.textBytes() > 0;
    VertexDomain domain = VertexDomain.create(statistics);
    if (table.recordCount() == 0) {
      throw new MissingVertexException("the table has no rows");
    }
    // Where any side input or the input has names, the range is that of all hashes.
    boolean exactRange = !named || domain.minId() >= 0;
    if (exactRange && (domain.minId() < ids.minInteger() || domain.maxId() > ids.maxInteger())) {
      throw new MissingVertexException(
          "it lacks " + (domain.minId() < ids.minInteger() ? domain.minId() : domain.maxId()));
    }
    List<Attribute> attributes = new ArrayList<>();
    table
        .maxDistinctCounts()
        .forEach(
            (column, valueCount) -> {
              SideTable.ColumnSummary values = table.columns().get(column);
              attributes.add(
                  new Attribute(
                      table.schema().columns().get(column).name(),
                      valueCount,
                      Math.min(values.textBytes(), valueCount * values.maxTextBytes())));
            });
    long hashKey = Hashing.deriveKey(seed, HASH_PURPOSE);
    TableLayout sparse =
        new TableLayout(
            hashKey,
            false,
            domain.minId(),
            domain.maxId(),
            table.recordCount() * 4 / 3 + 1,
            attributes,
            named,
            statistics.schema().weighted() && statistics.bindings() != null);
    return domain.getIdCount() <= sparse.getTableBytes() / sparse.getCodeBytes()
        ? new TableLayout(
            hashKey,
            true,
            domain.minId(),
            domain.maxId(),
            domain.getIdCount(),
            attributes,
            named,
            false)
        : sparse;
  }

  /** Returns the size of the codes of one vertex. */
  int getCodeBytes() {
    return attributes.stream().mapToInt(Attribute::getCodeBytes).sum();
  }

  int getSlotBytes() {
    return getCodeBytes() + (dense ? 0 : Long.BYTES) + (hasMarks ? 1 : 0);
  }

  /** Includes a word after the last slot, so that any code can be read as a word. */
  long getTableBytes() {
    return TaskMemory.alignSize(slotCount * getSlotBytes() + Long.BYTES);
  }

  long getWordCount() {
    return getTableBytes() / Long.BYTES;
  }

  /**
   * Returns the memory of a task that needs {@code graphBytes} once it has read the table from its
   * rows or from its words.
   */
  long getTaskBytes(long graphBytes, boolean fromRows) {
    long dictionaryBytes =
        fromRows ? attributes.stream().mapToLong(ValueDictionary::getRequiredBytes).sum() : 0;
    return getTableBytes() + Math.max(graphBytes, READER_BYTES + dictionaryBytes);
  }

  /** Returns the limits of the wrapped algorithm. The threads of a task share one table. */
  ClusterLimits reserveMemory(ClusterLimits limits) {
    return limits.withTaskMemory(limits.taskMemoryBytes() - getTableBytes());
  }
}
