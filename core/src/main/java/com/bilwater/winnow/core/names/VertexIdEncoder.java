package com.bilwater.winnow.core.names;

import com.bilwater.winnow.core.data.ColumnType;
import com.bilwater.winnow.core.data.Ipv4Addresses;
import com.bilwater.winnow.core.data.Ipv4Parser;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordWriter;
import com.bilwater.winnow.core.data.StringColumn;
import com.bilwater.winnow.core.round.StackMemory;
import com.bilwater.winnow.core.round.TaskMemory;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the string ids of one load task's edges with {@linkplain NameHash#computeIds integers},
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

  private static final int GROUP_ROWS = NameCache.MAX_GROUP_SIZE / 2;

  private final NameHash hash;
  private final Supplier<NameCache> cacheFactory;
  private final RecordWriter edgeWriter;
  private final RecordWriter bindingWriter;
  private final RecordBatch edges;
  private final Ipv4Parser parser = new Ipv4Parser();
  private final RecordBatch bindings = new RecordBatch(BINDING_TYPES);

  // The endpoints of a group of rows that are names, in position order.
  private final long[] hashes = new long[2 * GROUP_ROWS];
  private final int[] positions = new int[2 * GROUP_ROWS];
  private final int[] offsets = new int[2 * GROUP_ROWS];

  private @Nullable NameCache cache;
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
    // An input of addresses never touches the memory.
    TaskMemory cacheMemory = new StackMemory(memory.allocateBytes("name cache", cacheBytes));
    cacheFactory = () -> new NameCache(cacheMemory, cacheBytes);
  }

  /** Returns the stored types of an input with the column types {@code types}. */
  public static List<ColumnType> getEncodedTypes(List<ColumnType> types) {
    return types.stream().map(type -> type == ColumnType.STRING ? ColumnType.INT64 : type).toList();
  }

  @Override
  public void writeBatch(RecordBatch batch) {
    int count = batch.getRowCount();
    long idUnion =
        hash.computeIds(parser, batch.getStrings(0), count, edges.getLongs(0))
            | hash.computeIds(parser, batch.getStrings(1), count, edges.getLongs(1));
    if (!Ipv4Addresses.isAddress(idUnion)) {
      if (cache == null) {
        cache = cacheFactory.get();
      }
      for (int start = 0; start < count; start += GROUP_ROWS) {
        bindNames(cache, batch, selectNames(start, Math.min(count, start + GROUP_ROWS)));
      }
    }
    for (int column = 2; column < batch.getTypes().size(); column++) {
      System.arraycopy(batch.getDoubles(column), 0, edges.getDoubles(column), 0, count);
    }
    edges.setRowCount(count);
    edgeWriter.writeBatch(edges);
    rowCount += count;
  }

  private int selectNames(int startRow, int endRow) {
    long[] sources = edges.getLongs(0);
    long[] targets = edges.getLongs(1);
    int count = 0;
    for (int row = startRow; row < endRow; row++) {
      hashes[count] = sources[row];
      positions[count] = 2 * row;
      count += Long.signum(sources[row] >>> Integer.SIZE);
      hashes[count] = targets[row];
      positions[count] = 2 * row + 1;
      count += Long.signum(targets[row] >>> Integer.SIZE);
    }
    return count;
  }

  private void bindNames(NameCache names, RecordBatch batch, int count) {
    names.findEntries(hashes, count, offsets);
    long generation = names.getGeneration();
    StringColumn[] columns = {batch.getStrings(0), batch.getStrings(1)};
    for (int index = 0; index < count; index++) {
      StringColumn column = columns[positions[index] & 1];
      int row = positions[index] >>> 1;
      if (names.getGeneration() != generation || !names.hasName(offsets[index], column, row)) {
        bindName(names, column, index);
      }
    }
  }

  private void bindName(NameCache names, StringColumn column, int index) {
    int row = positions[index] >>> 1;
    if (!names.putName(hashes[index], column, row)) {
      return;
    }
    int binding = bindings.getRowCount();
    StringColumn boundNames = bindings.getStrings(0);
    boundNames.setValue(binding, column.getBytes(), column.getOffset(row), column.getLength(row));
    bindings.getLongs(1)[binding] = 2 * rowCount + positions[index];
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
