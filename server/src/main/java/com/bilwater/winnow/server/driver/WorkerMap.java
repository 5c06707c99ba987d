package com.bilwater.winnow.server.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** One value per worker, created on first use. */
final class WorkerMap<T> {
  private final Supplier<T> valueFactory;
  private final List<T> valuesByIndex = new ArrayList<>();

  WorkerMap(Supplier<T> valueFactory) {
    this.valueFactory = valueFactory;
  }

  T getValue(WorkerState worker) {
    while (valuesByIndex.size() <= worker.index) {
      valuesByIndex.add(valueFactory.get());
    }
    return valuesByIndex.get(worker.index);
  }
}
