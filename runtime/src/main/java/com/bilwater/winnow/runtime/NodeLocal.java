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

  /** Creates a variable. {@code factory} must not block or read another {@code NodeLocal}. */
  public NodeLocal(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Returns the value of the calling thread's node. */
  @SuppressWarnings("unchecked")
  public T getValue() {
    var values = NodeRuntime.getCurrent().getLocalValues();
    Object value = values.get(this);
    return (T) (value != null ? value : values.computeIfAbsent(this, _ -> factory.get()));
  }
}
