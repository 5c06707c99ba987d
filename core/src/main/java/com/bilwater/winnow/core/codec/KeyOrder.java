package com.bilwater.winnow.core.codec;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Orders set elements and map keys: strings and integers by value, others by encoding. */
final class KeyOrder implements Comparator<@Nullable Object> {
  private final ValueCodec keyCodec;

  KeyOrder(ValueCodec keyCodec) {
    this.keyCodec = keyCodec;
  }

  @Override
  public int compare(@Nullable Object left, @Nullable Object right) {
    if (left instanceof String leftString && right instanceof String rightString) {
      return leftString.compareTo(rightString);
    }
    if (left instanceof Integer leftInt && right instanceof Integer rightInt) {
      return leftInt.compareTo(rightInt);
    }
    if (left instanceof Long leftLong && right instanceof Long rightLong) {
      return leftLong.compareTo(rightLong);
    }
    return Arrays.compareUnsigned(encodeKey(left), encodeKey(right));
  }

  private byte[] encodeKey(@Nullable Object key) {
    ByteWriter writer = new ByteWriter();
    keyCodec.write(writer, key);
    return writer.toByteArray();
  }
}
