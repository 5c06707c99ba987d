package com.bilwater.winnow.core.names;

import com.bilwater.winnow.core.data.Ipv4Parser;
import com.bilwater.winnow.core.data.StringColumn;

/** Computes the integer ids of whole columns of strings. Not thread-safe. */
public final class StringIdHasher {
  /** Longer names are hashed one by one, so that an outlier does not slow its group. */
  private static final int MAX_WORD_COUNT = 8;

  private final NameHash hash;
  private final NameGroup group;
  private final Ipv4Parser parser = new Ipv4Parser();

  public StringIdHasher(NameHash hash) {
    this.hash = hash;
    group = new NameGroup(hash.key());
  }

  /**
   * Stores the id of each of the first {@code count} values: the number of an address, or the
   * {@link NameHash#hashName} of any other string.
   */
  public void computeIds(StringColumn values, int count, long[] ids) {
    parser.parseAddresses(values, count, ids);
    byte[] bytes = values.getPaddedBytes(count, MAX_WORD_COUNT * Long.BYTES);
    for (int start = 0; start < count; start += NameGroup.MAX_SIZE) {
      group.selectNames(values, start, Math.min(NameGroup.MAX_SIZE, count - start));
      group.hashNames(
          bytes, Math.min(MAX_WORD_COUNT, Math.ceilDiv(group.getMaxLength(), Long.BYTES)));
      hash.storeIds(group, ids, start);
    }
  }
}
