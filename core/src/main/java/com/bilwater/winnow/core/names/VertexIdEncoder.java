package com.bilwater.winnow.core.names;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.Ipv4Parser;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Replaces the string ids of one load task's edges with {@linkplain StringIdHasher integers},
 * without losing information.
 *
 * <p>An address needs nothing else. For names, a second stream holds <em>bindings</em>: a name and
 * the position, 2 x row + column, from which its hash means that name. A binding is written unless
 * the cache shows that it already holds, so names with equal hashes can be told apart later. Both
 * streams depend only on the records, the hash and the cache size.
 */
public final class VertexIdEncoder implements RecordWriter {
  /** A binding's name and position. */
  public static final List<ColumnType> BINDING_TYPES = List.of(ColumnType.STRING, ColumnType.INT64);

  public static final int MIN_CACHE_BYTES = 64 << 10;
  public static final int MAX_CACHE_BYTES = 1 << 30;

  private static final int ID_COLUMN_COUNT = 2;

  private final NameHash hash;
  private final NameCache cache;
  private final RecordWriter edgeWriter;
  private final RecordWriter bindingWriter;
  private final RecordBatch edges;
  private final Ipv4Parser parser = new Ipv4Parser();
  private final RecordBatch bindings = new RecordBatch(BINDING_TYPES);

  private final NameGroup[] groups = new NameGroup[ID_COLUMN_COUNT];

  // The columns of the current batch that have names, and their groups.
  private final boolean[] hasNames = new boolean[ID_COLUMN_COUNT];
  private final List<NameGroup> nameGroups = new ArrayList<>();

  private final int[] missIndexes = new int[NameGroup.MAX_SIZE];

  /** The endpoints of a group of rows that may need a binding, by position in the group. */
  private final BitSet misses = new BitSet(ID_COLUMN_COUNT * NameGroup.MAX_SIZE);

  private long rowCount;

  /**
   * Creates an encoder, which allocates {@code cacheBytes} of {@code memory} for its whole life.
   */
  public VertexIdEncoder(
      List<ColumnType> types,
      NameHash hash,
      TaskMemory memory,
      int cacheBytes,
      RecordWriter edgeWriter,
      RecordWriter bindingWriter) {
    this.hash = hash;
    this.edgeWriter = edgeWriter;
    this.bindingWriter = bindingWriter;
    edges = new RecordBatch(getEncodedTypes(types));
    cache = new NameCache(memory.allocateBytes("name cache", cacheBytes), hash);
    Arrays.setAll(groups, _ -> new NameGroup(hash.key()));
  }

  /** Returns the stored types of an input with the column types {@code types}. */
  public static List<ColumnType> getEncodedTypes(List<ColumnType> types) {
    return types.stream().map(type -> type == ColumnType.STRING ? ColumnType.INT64 : type).toList();
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    int count = batch.getRowCount();
    nameGroups.clear();
    for (int column = 0; column < ID_COLUMN_COUNT; column++) {
      StringColumn values = batch.getStrings(column);
      parser.parseAddresses(values, count, edges.getLongs(column));
      hasNames[column] = !values.hasAddresses(count) && containsName(edges.getLongs(column), count);
      if (hasNames[column]) {
        nameGroups.add(groups[column]);
      }
    }
    for (int start = 0; start < count && !nameGroups.isEmpty(); start += NameGroup.MAX_SIZE) {
      int groupSize = Math.min(NameGroup.MAX_SIZE, count - start);
      hashNames(batch, start, groupSize);
      bindNames(batch, start, groupSize);
    }
    for (int column = ID_COLUMN_COUNT; column < batch.getTypes().size(); column++) {
      System.arraycopy(batch.getDoubles(column), 0, edges.getDoubles(column), 0, count);
    }
    edges.setRowCount(count);
    edgeWriter.writeBatch(edges);
    rowCount += count;
  }

  private static boolean containsName(long[] addresses, int count) {
    int row = 0;
    while (row < count && addresses[row] != Ipv4Addresses.NO_ADDRESS) {
      row++;
    }
    return row < count;
  }

  /** Stores the ids of the names in {@code count} rows, and sets their {@link #misses}. */
  private void hashNames(RecordBatch batch, int startRow, int count) {
    for (int column = 0; column < ID_COLUMN_COUNT; column++) {
      if (hasNames[column]) {
        groups[column].selectNames(batch.getStrings(column), startRow, count);
      }
    }
    int wordCount = cache.chooseSlotWords(nameGroups);
    misses.clear();
    for (int column = 0; column < ID_COLUMN_COUNT; column++) {
      if (hasNames[column]) {
        NameGroup group = groups[column];
        group.hashNames(
            batch.getStrings(column).getPaddedBytes(startRow + count, wordCount * Long.BYTES),
            wordCount);
        hash.storeIds(group, edges.getLongs(column), startRow);
        int missCount = cache.findMisses(group, missIndexes);
        for (int miss = 0; miss < missCount; miss++) {
          misses.set(ID_COLUMN_COUNT * missIndexes[miss] + column);
        }
      }
    }
  }

  /** Visits the misses in order. Once one has removed a name, all later endpoints are checked. */
  private void bindNames(RecordBatch batch, int startRow, int count) {
    long generation = cache.getGeneration();
    for (int position = misses.nextSetBit(0);
        position >= 0;
        position = misses.nextSetBit(position + 1)) {
      int index = position / ID_COLUMN_COUNT;
      int column = position % ID_COLUMN_COUNT;
      if (!Ipv4Addresses.isAddress(edges.getLongs(column)[startRow + index])
          && cache.putName(groups[column], index)) {
        writeBinding(batch.getStrings(column), startRow + index, column);
        if (cache.getGeneration() != generation) {
          misses.set(position, ID_COLUMN_COUNT * count);
        }
      }
    }
  }

  private void writeBinding(StringColumn names, int row, int column) {
    int binding = bindings.getRowCount();
    StringColumn boundNames = bindings.getStrings(0);
    boundNames.setValue(binding, names.getBytes(), names.getOffset(row), names.getLength(row));
    bindings.getLongs(1)[binding] = ID_COLUMN_COUNT * (rowCount + row) + column;
    bindings.setRowCount(binding + 1);
    if (binding + 1 == bindings.getCapacity()
        || boundNames.getOffset(binding + 1) >= RecordBatch.MAX_STRING_BYTES) {
      flushBindings();
    }
  }

  /** Writes the buffered bindings. Call it after the last batch. */
  public void flushBindings() {
    if (bindings.getRowCount() > 0) {
      bindingWriter.writeBatch(bindings);
      bindings.setRowCount(0);
    }
  }
}
