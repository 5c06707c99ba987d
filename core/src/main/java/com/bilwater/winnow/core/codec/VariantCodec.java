package com.bilwater.winnow.core.codec;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an enum or a sealed interface. A variant is an enum constant or a record class. Its tag
 * is the {@link String#hashCode} of its name, in 4 bytes; a record's components follow the tag.
 */
final class VariantCodec extends ValueCodec {
  private static final int NULL_TAG = 0;

  private final Class<?> baseType;
  private final Map<Integer, Object> variantsByTag = new HashMap<>();
  private final Map<Object, Integer> tagsByVariant = new HashMap<>();

  VariantCodec(Class<?> baseType) {
    this.baseType = baseType;
    registerVariants(baseType);
  }

  @Override
  void write(ByteWriter writer, @Nullable Object value) {
    if (value == null) {
      writer.writeFixed(NULL_TAG, Integer.BYTES);
    } else if (value instanceof Enum<?>) {
      writer.writeFixed(requireNonNull(tagsByVariant.get(value)), Integer.BYTES);
    } else {
      writer.writeFixed(requireNonNull(tagsByVariant.get(value.getClass())), Integer.BYTES);
      forType(value.getClass()).write(writer, value);
    }
  }

  @Override
  @Nullable Object read(ByteReader reader) {
    Object variant = readVariant(reader);
    return variant instanceof Class<?> recordType ? forType(recordType).read(reader) : variant;
  }

  /** Reads only the tag, and returns its enum constant or record class. */
  @Nullable Object readVariant(ByteReader reader) {
    int tag = (int) reader.readFixed(Integer.BYTES);
    if (tag == NULL_TAG) {
      return null;
    }
    Object variant = variantsByTag.get(tag);
    if (variant == null) {
      throw reader.createError(
          "tag 0x%08x is not a known variant of %s".formatted(tag, baseType.getSimpleName()));
    }
    return variant;
  }

  private void registerVariants(Class<?> type) {
    if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        registerVariant(((Enum<?>) constant).name(), constant);
      }
    } else if (type.isRecord()) {
      registerVariant(type.getName().substring(type.getName().lastIndexOf('.') + 1), type);
    } else if (type.isInterface() && type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        registerVariants(subtype);
      }
    } else {
      throw new IllegalArgumentException(
          "Subtype %s of %s must be a record, an enum or a sealed interface"
              .formatted(type.getName(), baseType.getName()));
    }
  }

  private void registerVariant(String name, Object variant) {
    int tag = name.hashCode();
    Object previous = variantsByTag.put(tag, variant);
    if (tag == NULL_TAG || (previous != null && !previous.equals(variant))) {
      throw new IllegalArgumentException(
          "Variants %s and %s of %s have the same tag; rename the newer one"
              .formatted(variant, previous, baseType.getName()));
    }
    tagsByVariant.put(variant, tag);
  }
}
