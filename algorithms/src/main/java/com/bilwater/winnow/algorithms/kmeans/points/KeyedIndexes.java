package com.bilwater.winnow.algorithms.kmeans.points;

import com.bilwater.winnow.core.hash.Hashing;
import com.bilwater.winnow.core.round.TaskMemory;

/** An array of (key, index) pairs in task memory, with deterministic selection and sorting. */
public final class KeyedIndexes {
  public static final int ENTRY_BYTES = Double.BYTES + Integer.BYTES;

  private final DoubleArray keys;
  private final IntArray indexes;

  public KeyedIndexes(TaskMemory memory, int capacity) {
    keys = DoubleArray.allocate(memory, "sort keys", capacity);
    indexes = IntArray.allocate(memory, "sort indexes", capacity);
  }

  public double getKey(int position) {
    return keys.get(position);
  }

  public int getIndex(int position) {
    return indexes.get(position);
  }

  public void setEntry(int position, double key, int index) {
    keys.set(position, key);
    indexes.set(position, index);
  }

  /** Reorders [from, to) so that no key before {@code boundary} exceeds a key at or after it. */
  public void partitionAt(int from, int to, int boundary) {
    int low = from;
    int high = to;
    while (low < boundary && boundary < high) {
      int middle = partitionRange(low, high);
      if (middle <= boundary) {
        low = middle;
      } else {
        high = middle;
      }
    }
  }

  /** Sorts [from, to) by ascending key. */
  public void sortRange(int from, int to) {
    if (to - from > 1) {
      int middle = partitionRange(from, to);
      sortRange(from, middle);
      sortRange(middle, to);
    }
  }

  /** Hoare partition around a pseudorandom pivot; both parts are non-empty. */
  private int partitionRange(int from, int to) {
    long random = Hashing.hashLong(from, to) >>> 32;
    swapEntries(from, from + (int) ((random * (to - from)) >>> 32));
    double pivot = keys.get(from);
    int low = from - 1;
    int high = to;
    while (true) {
      do {
        low++;
      } while (keys.get(low) < pivot);
      do {
        high--;
      } while (keys.get(high) > pivot);
      if (low >= high) {
        return high + 1;
      }
      swapEntries(low, high);
    }
  }

  public void swapEntries(int first, int second) {
    double key = getKey(first);
    int index = getIndex(first);
    setEntry(first, getKey(second), getIndex(second));
    setEntry(second, key, index);
  }

  /** Adds an entry to a binary min-heap that has {@code size} entries. */
  public void pushEntry(int size, double key, int index) {
    int child = size;
    while (child > 0 && getKey((child - 1) / 2) > key) {
      int parent = (child - 1) / 2;
      setEntry(child, getKey(parent), getIndex(parent));
      child = parent;
    }
    setEntry(child, key, index);
  }

  /** Removes the first entry of a binary min-heap that has {@code size} entries. */
  public void popEntry(int size) {
    int last = size - 1;
    int parent = 0;
    for (int child = 1; child < last; child = 2 * parent + 1) {
      child += (int) (Double.doubleToRawLongBits(getKey(child + 1) - getKey(child)) >>> 63);
      setEntry(parent, getKey(child), getIndex(child));
      parent = child;
    }
    pushEntry(parent, getKey(last), getIndex(last));
  }
}
