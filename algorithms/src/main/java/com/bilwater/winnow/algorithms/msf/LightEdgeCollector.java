package com.bilwater.winnow.algorithms.msf;

import com.bilwater.winnow.algorithms.graph.Edge;
import com.bilwater.winnow.algorithms.graph.EdgeBatch;
import com.bilwater.winnow.algorithms.graph.EdgeBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Buffers exactly the edges of a stream that precede a limit, which it lowers so that about {@code
 * targetCount} remain.
 *
 * <p>The first limit is a quantile of the stream's first edges. Each later one is expected to
 * remove an eighth of the buffered edges or more, so the expected time is linear in any stream
 * order.
 */
final class LightEdgeCollector {
  private static final int SAMPLE_SIZE = 1024;
  private static final int FIRST_EDGE_COUNT = 32 * 1024;

  private final EdgeBuffer buffer;
  private final long recordCount;
  private final long targetCount;
  private final EdgeBatch batch = new EdgeBatch(SAMPLE_SIZE);
  private final SplittableRandom random = new SplittableRandom(0);
  private Edge limit = new Edge(Long.MAX_VALUE, 0, 0);
  private long readCount;
  private long maxSize;

  /** Creates a collector for {@code recordCount} edges. It buffers at most 8/7 of the target. */
  LightEdgeCollector(EdgeBuffer buffer, long recordCount, long targetCount) {
    this.buffer = buffer;
    this.recordCount = recordCount;
    this.targetCount = targetCount;
    maxSize = Math.min(FIRST_EDGE_COUNT, targetCount);
  }

  Edge getLimit() {
    return limit;
  }

  /** Adds the next edges of the stream, and overwrites the batch. */
  void addEdges(EdgeBatch edges) {
    readCount += edges.getSize();
    edges.keepEdgesBefore(limit);
    while (buffer.getSize() > 0 && buffer.getSize() + edges.getSize() > maxSize) {
      lowerLimit();
      edges.keepEdgesBefore(limit);
      maxSize = targetCount + targetCount / 7;
    }
    if (buffer.appendEdges(edges, 0) < edges.getSize()) {
      throw new IllegalStateException("Edge buffer is smaller than a batch of " + edges.getSize());
    }
  }

  private void lowerLimit() {
    long size = buffer.getSize();
    Edge[] sample = new Edge[SAMPLE_SIZE];
    for (int index = 0; index < SAMPLE_SIZE; index++) {
      buffer.readEdges(random.nextLong(size), 1, batch);
      sample[index] = batch.getEdge(0);
    }
    Arrays.sort(sample);
    double keptFraction = (double) targetCount * readCount / recordCount / size;
    limit = sample[(int) Math.min(keptFraction * SAMPLE_SIZE, SAMPLE_SIZE - 1)];
    buffer.truncate(0);
    for (long position = 0; position < size; position += SAMPLE_SIZE) {
      buffer.readEdges(position, (int) Math.min(SAMPLE_SIZE, size - position), batch);
      batch.keepEdgesBefore(limit);
      buffer.appendEdges(batch, 0);
    }
  }
}
