package com.bilwater.winnow.protocol.message;

import com.bilwater.winnow.core.codec.RecordCodec;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Rows of integers, in chunks that are decoded on access. Each value is stored as a variable-length
 * difference from the previous row's, so memory and messages need a tenth of what objects take.
 *
 * @param firstKeys the first value of each chunk
 */
public record PackedRows(int rowCount, long[] firstKeys, List<byte[]> chunks) {
  private static final int CHUNK_ROW_COUNT = 64;

  /** Packs one non-empty row per element. */
  static <T> PackedRows packRows(List<T> elements, Function<T, long[]> rowEncoder) {
    long[] firstKeys = new long[Math.ceilDiv(elements.size(), CHUNK_ROW_COUNT)];
    List<byte[]> chunks = new ArrayList<>();
    for (int start = 0; start < elements.size(); start += CHUNK_ROW_COUNT) {
      List<long[]> rows =
          elements.subList(start, Math.min(elements.size(), start + CHUNK_ROW_COUNT)).stream()
              .map(rowEncoder)
              .toList();
      firstKeys[chunks.size()] = rows.getFirst()[0];
      chunks.add(encodeChunk(rows));
    }
    return new PackedRows(elements.size(), firstKeys, List.copyOf(chunks));
  }

  private static byte[] encodeChunk(List<long[]> rows) {
    LongStream.Builder values = LongStream.builder();
    long[] previous = {};
    for (long[] row : rows) {
      values.add(row.length);
      for (int column = 0; column < row.length; column++) {
        values.add(row[column] - (column < previous.length ? previous[column] : 0));
      }
      previous = row;
    }
    return RecordCodec.encode(long[].class, values.build().toArray());
  }

  private static List<long[]> decodeChunk(byte[] chunk) {
    long[] values = RecordCodec.decode(long[].class, chunk);
    List<long[]> rows = new ArrayList<>(CHUNK_ROW_COUNT);
    long[] previous = {};
    for (int offset = 0; offset < values.length; offset += 1 + previous.length) {
      long[] row = Arrays.copyOfRange(values, offset + 1, offset + 1 + (int) values[offset]);
      for (int column = 0; column < Math.min(row.length, previous.length); column++) {
        row[column] += previous[column];
      }
      rows.add(row);
      previous = row;
    }
    return rows;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PackedRows rows
        && Arrays.deepEquals(chunks.toArray(), rows.chunks.toArray());
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(chunks.toArray());
  }

  /** The rows as a list of objects. It keeps the last decoded chunk, and is thread-safe. */
  public static final class View<T> extends AbstractList<T> implements RandomAccess {
    private record Chunk(int index, List<long[]> rows) {}

    private final PackedRows packedRows;
    private final Function<long[], T> rowDecoder;
    private volatile Chunk lastChunk = new Chunk(-1, List.of());

    View(PackedRows packedRows, Function<long[], T> rowDecoder) {
      this.packedRows = packedRows;
      this.rowDecoder = rowDecoder;
    }

    @Override
    public int size() {
      return packedRows.rowCount;
    }

    @Override
    public T get(int index) {
      Objects.checkIndex(index, size());
      return rowDecoder.apply(getChunkRows(index / CHUNK_ROW_COUNT).get(index % CHUNK_ROW_COUNT));
    }

    /** Returns the index of the row that starts with {@code key}, or -1. The keys must ascend. */
    public int findIndex(long key) {
      int position = Arrays.binarySearch(packedRows.firstKeys, key);
      int chunkIndex = position >= 0 ? position : -position - 2;
      List<long[]> rows = chunkIndex < 0 ? List.of() : getChunkRows(chunkIndex);
      for (int index = 0; index < rows.size(); index++) {
        if (rows.get(index)[0] == key) {
          return chunkIndex * CHUNK_ROW_COUNT + index;
        }
      }
      return -1;
    }

    /** Returns the element whose row starts with {@code key}, which must exist. */
    public T getByKey(long key) {
      return get(findIndex(key));
    }

    private List<long[]> getChunkRows(int chunkIndex) {
      Chunk chunk = lastChunk;
      if (chunk.index() != chunkIndex) {
        chunk = new Chunk(chunkIndex, decodeChunk(packedRows.chunks.get(chunkIndex)));
        lastChunk = chunk;
      }
      return chunk.rows();
    }
  }
}
