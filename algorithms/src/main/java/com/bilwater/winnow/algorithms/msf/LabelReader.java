package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.VertexDomain;
import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import java.util.Arrays;
import java.util.function.Consumer;

/** Reads the groups that {@link LabelWriter} wrote. */
final class LabelReader {
  private final RecordReader source;
  private final boolean dense;
  private final RecordBatch page =
      new RecordBatch(LabelWriter.COLUMN_TYPES, LabelWriter.MAX_GROUP_SIZE);
  private final long[] ids = new long[LabelWriter.MAX_GROUP_SIZE];
  private final long[] bitmap = new long[LabelWriter.MAX_GROUP_SIZE / Integer.SIZE];
  private final long[] otherLabels = new long[LabelWriter.MAX_GROUP_SIZE];
  private final int[] labels = new int[LabelWriter.MAX_GROUP_SIZE];
  private long nextDenseId;
  private int nextRow;

  /**
   * A group of vertices. The next read overwrites its arrays.
   *
   * @param sparseIds undefined if the ids are dense, and so continue those of the previous group
   * @param bitmap 32 bits per element, which mark the vertices outside the largest component
   * @param otherLabels the labels of the marked vertices
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Group(
      int vertexCount, int otherCount, long[] sparseIds, long[] bitmap, long[] otherLabels) {
    int getWordCount() {
      return Math.ceilDiv(vertexCount, Integer.SIZE);
    }
  }

  LabelReader(RecordReader source, VertexDomain domain) {
    this.source = source;
    dense = domain.isDense();
    nextDenseId = domain.minId();
  }

  /** Passes every group to {@code consumer}. */
  void readGroups(Consumer<Group> consumer) {
    while (hasNextValue()) {
      int header = (int) page.getLongs(0)[nextRow++];
      int vertexCount = Math.min(header, LabelWriter.MAX_GROUP_SIZE);
      int otherCount =
          header > vertexCount
              ? readListedLabels(header - vertexCount - 1)
              : readBitmapAndLabels(vertexCount);
      consumer.accept(new Group(vertexCount, otherCount, ids, bitmap, otherLabels));
    }
  }

  private int readListedLabels(int otherCount) {
    readValues(otherLabels, otherCount);
    Arrays.fill(bitmap, 0);
    for (int other = 0; other < otherCount; other++) {
      int index = (int) otherLabels[other] & (LabelWriter.MAX_GROUP_SIZE - 1);
      bitmap[index / Integer.SIZE] |= 1L << (index % Integer.SIZE);
      otherLabels[other] /= LabelWriter.MAX_GROUP_SIZE;
    }
    return otherCount;
  }

  private int readBitmapAndLabels(int vertexCount) {
    int wordCount = Math.ceilDiv(vertexCount, Integer.SIZE);
    readValues(ids, dense ? 0 : vertexCount);
    readValues(bitmap, wordCount);
    int otherCount = 0;
    for (int word = 0; word < wordCount; word++) {
      otherCount += Long.bitCount(bitmap[word]);
    }
    readValues(otherLabels, otherCount);
    return otherCount;
  }

  /** Adds every vertex and its label to {@code vertices}. */
  void readLabels(VertexValues vertices) {
    int[] slots = new int[LabelWriter.MAX_GROUP_SIZE];
    readGroups(
        group -> {
          if (dense) {
            listDenseIds(group.vertexCount());
          }
          vertices.findValues(ids, group.vertexCount(), slots, labels);
          expandLabels(group.getWordCount());
          for (int index = 0; index < group.vertexCount(); index++) {
            vertices.setValue(slots[index], labels[index]);
          }
        });
  }

  private void listDenseIds(int vertexCount) {
    for (int index = 0; index < vertexCount; index++) {
      ids[index] = nextDenseId + index;
    }
    nextDenseId += vertexCount;
  }

  private void expandLabels(int wordCount) {
    Arrays.fill(labels, Scope.Contraction.LARGEST_LABEL);
    int next = 0;
    for (int word = 0; word < wordCount; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        labels[word * Integer.SIZE + Long.numberOfTrailingZeros(bits)] = (int) otherLabels[next++];
      }
    }
  }

  private boolean hasNextValue() {
    if (nextRow < page.getRowCount()) {
      return true;
    }
    nextRow = 0;
    return source.readBatch(page);
  }

  private void readValues(long[] target, int count) {
    for (int start = 0; start < count; ) {
      if (!hasNextValue()) {
        throw new IllegalStateException("Label run lacks %d values".formatted(count - start));
      }
      int copiedCount = Math.min(count - start, page.getRowCount() - nextRow);
      System.arraycopy(page.getLongs(0), nextRow, target, start, copiedCount);
      nextRow += copiedCount;
      start += copiedCount;
    }
  }
}
