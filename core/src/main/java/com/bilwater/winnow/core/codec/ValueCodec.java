package com.bilwater.winnow.core.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one Java type. Every encoding is at least 1 byte long. */
abstract class ValueCodec {
  private static final Map<Type, ValueCodec> CACHE = new ConcurrentHashMap<>();

  abstract void write(ByteWriter writer, @Nullable Object value);

  abstract @Nullable Object read(ByteReader reader);

  /** Returns the value of a component that the encoder's version of the record did not have. */
  @Nullable Object getDefaultValue() {
    return null;
  }

  static ValueCodec forType(Type type) {
    ValueCodec codec = CACHE.get(type);
    if (codec == null) {
      // Not computeIfAbsent: derivation is recursive. Duplicates from a race are equivalent.
      codec = deriveCodec(type);
      CACHE.put(type, codec);
    }
    return codec;
  }

  private static ValueCodec deriveCodec(Type type) {
    if (type instanceof Class<?> plainType) {
      if (plainType.isRecord()) {
        return new ComponentsCodec(plainType);
      }
      if (plainType.isEnum() || (plainType.isInterface() && plainType.isSealed())) {
        return new VariantCodec(plainType);
      }
      ValueCodec codec = BuiltInCodec.findCodec(plainType);
      if (codec != null) {
        return codec;
      }
    } else if (type instanceof ParameterizedType parameterized) {
      Type rawType = parameterized.getRawType();
      Type[] arguments = parameterized.getActualTypeArguments();
      if (rawType.equals(List.class) || rawType.equals(Set.class)) {
        return new CollectionCodec(forType(arguments[0]), rawType.equals(Set.class));
      }
      if (rawType.equals(Map.class)) {
        return new MapCodec(forType(arguments[0]), forType(arguments[1]));
      }
    }
    throw new IllegalArgumentException("RecordCodec does not support type " + type.getTypeName());
  }
}
