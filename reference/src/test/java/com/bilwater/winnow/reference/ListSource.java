package com.bilwater.winnow.reference;

import java.util.List;
import java.util.function.BiConsumer;

/** An in-memory source with one split per record. */
record ListSource<T, C>(List<T> records, BiConsumer<T, C> emitter) implements RecordSource<C> {
  static RecordSource<EdgeConsumer> ofEdges(List<Edge> edges) {
    return new ListSource<>(
        edges,
        (edge, consumer) -> consumer.acceptEdge(edge.higherId(), edge.lowerId(), edge.weight()));
  }

  static RecordSource<PointConsumer> ofPoints(List<double[]> points, double weight) {
    return new ListSource<>(points, (point, consumer) -> consumer.acceptPoint(point, weight));
  }

  @Override
  public int getSplitCount() {
    return records.size();
  }

  @Override
  public void readSplit(int splitIndex, C consumer) {
    emitter.accept(records.get(splitIndex), consumer);
  }
}
