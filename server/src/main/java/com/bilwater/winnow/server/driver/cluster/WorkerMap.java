package com.bilwater.winnow.server.driver.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** One value per worker, created on first use. */
public final class WorkerMap<T> {
  private final Supplier<T> valueFactory;
  private final List<T> valuesByIndex = new ArrayList<>();

  public WorkerMap(Supplier<T> valueFactory) {
    this.valueFactory = valueFactory;
  }

  public T getValue(WorkerState worker) {
    while (valuesByIndex.size() <= worker.index) {
      valuesByIndex.add(valueFactory.get());
    }
    return valuesByIndex.get(worker.index);
  }
}
