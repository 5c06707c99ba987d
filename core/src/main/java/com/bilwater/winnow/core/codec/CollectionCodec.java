package com.bilwater.winnow.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes a list in its own order, or a set in {@link KeyOrder}. */
final class CollectionCodec extends ValueCodec {
  private final ValueCodec elementCodec;
  private final boolean isSet;

  CollectionCodec(ValueCodec elementCodec, boolean isSet) {
    this.elementCodec = elementCodec;
    this.isSet = isSet;
  }

  @Override
  void write(ByteWriter writer, @Nullable Object value) {
    if (value == null) {
      writer.writeNull();
      return;
    }
    Collection<?> elements = (Collection<?>) value;
    if (isSet) {
      Object[] sorted = elements.toArray();
      Arrays.sort(sorted, new KeyOrder(elementCodec));
      elements = Arrays.asList(sorted);
    }
    writer.writeLength(elements.size());
    for (Object element : elements) {
      elementCodec.write(writer, element);
    }
  }

  @Override
  @Nullable Object read(ByteReader reader) {
    int length = reader.readLength();
    if (length == ByteReader.NULL_LENGTH) {
      return null;
    }
    List<@Nullable Object> elements = new ArrayList<>(Math.min(length, 4096));
    for (int index = 0; index < length; index++) {
      elements.add(elementCodec.read(reader));
    }
    return isSet
        ? Collections.unmodifiableSet(new LinkedHashSet<>(elements))
        : Collections.unmodifiableList(elements);
  }

  @Override
  Object getDefaultValue() {
    return isSet ? Set.of() : List.of();
  }
}
