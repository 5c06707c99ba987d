package com.bilwater.winnow.protocol.message;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/** A list that computes each element on access, so that a long one takes no heap. */
public final class MappedList<T> extends AbstractList<T> implements RandomAccess {
  private final int size;
  private final IntFunction<T> elementFactory;

  public MappedList(int size, IntFunction<T> elementFactory) {
    this.size = size;
    this.elementFactory = elementFactory;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public T get(int index) {
    return elementFactory.apply(Objects.checkIndex(index, size));
  }
}
