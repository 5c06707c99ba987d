package com.bilwater.winnow.runtime;

import java.util.function.Supplier;

/**
 * A value of which each node has its own, created on first use. It replaces a mutable static field,
 * which the nodes of a simulation would share.
 *
 * @param <T> the type of the value
 */
public final class NodeLocal<T> {
  private final Supplier<T> factory;

  /** Creates a variable. {@code factory} must not block, but may read another variable. */
  public NodeLocal(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Returns the value of the calling thread's node. */
  @SuppressWarnings("unchecked")
  public T getValue() {
    var values = NodeRuntime.getCurrent().getLocalValues();
    Object value = values.get(this);
    if (value == null) {
      // A nested computeIfAbsent would throw whenever both variables share a bucket.
      synchronized (values) {
        value = values.get(this);
        if (value == null) {
          value = factory.get();
          values.put(this, value);
        }
      }
    }
    return (T) value;
  }
}
