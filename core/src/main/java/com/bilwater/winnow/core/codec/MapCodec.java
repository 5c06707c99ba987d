package com.bilwater.winnow.core.codec;

import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes a map as its entries in {@link KeyOrder}. */
final class MapCodec extends ValueCodec {
  private final ValueCodec keyCodec;
  private final ValueCodec valueCodec;

  MapCodec(ValueCodec keyCodec, ValueCodec valueCodec) {
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  @Override
  void write(ByteWriter writer, @Nullable Object value) {
    if (value == null) {
      writer.writeNull();
      return;
    }
    Map<?, ?> map = (Map<?, ?>) value;
    var keys = map.keySet().toArray();
    Arrays.sort(keys, new KeyOrder(keyCodec));
    writer.writeLength(keys.length);
    for (Object key : keys) {
      keyCodec.write(writer, key);
      valueCodec.write(writer, map.get(key));
    }
  }

  @Override
  @Nullable Object read(ByteReader reader) {
    int length = reader.readLength();
    if (length == ByteReader.NULL_LENGTH) {
      return null;
    }
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    for (int index = 0; index < length; index++) {
      map.put(keyCodec.read(reader), valueCodec.read(reader));
    }
    return Collections.unmodifiableMap(map);
  }

  @Override
  Object getDefaultValue() {
    return Map.of();
  }
}
