package com.bilwater.winnow.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** Encodes primitives, their boxes, strings and primitive arrays. */
final class BuiltInCodec extends ValueCodec {
  private enum Kind {
    BOOLEAN(boolean.class, Boolean.class),
    INT(int.class, Integer.class),
    LONG(long.class, Long.class),
    DOUBLE(double.class, Double.class),
    STRING(null, String.class),
    BYTE_ARRAY(null, byte[].class),
    INT_ARRAY(null, int[].class),
    LONG_ARRAY(null, long[].class),
    DOUBLE_ARRAY(null, double[].class);

    private final @Nullable Class<?> primitiveType;
    private final Class<?> referenceType;

    Kind(@Nullable Class<?> primitiveType, Class<?> referenceType) {
      this.primitiveType = primitiveType;
      this.referenceType = referenceType;
    }
  }

  private final Kind kind;
  private final boolean nullable;

  private BuiltInCodec(Kind kind, boolean nullable) {
    this.kind = kind;
    this.nullable = nullable;
  }

  static @Nullable BuiltInCodec findCodec(Class<?> type) {
    for (Kind kind : Kind.values()) {
      if (type == kind.primitiveType || type == kind.referenceType) {
        return new BuiltInCodec(kind, !type.isPrimitive());
      }
    }
    return null;
  }

  @Override
  void write(ByteWriter writer, @Nullable Object value) {
    if (value == null) {
      writer.writeNull();
      return;
    }
    if (nullable && kind.primitiveType != null) {
      writer.writeLength(1);
    }
    switch (kind) {
      case BOOLEAN -> writer.writeUnsigned((Boolean) value ? 1 : 0);
      case INT -> writer.writeSigned((Integer) value);
      case LONG -> writer.writeSigned((Long) value);
      case DOUBLE -> writeDouble(writer, (Double) value);
      case STRING -> writeByteArray(writer, ((String) value).getBytes(UTF_8));
      case BYTE_ARRAY -> writeByteArray(writer, (byte[]) value);
      case INT_ARRAY -> {
        writer.writeLength(((int[]) value).length);
        for (int element : (int[]) value) {
          writer.writeSigned(element);
        }
      }
      case LONG_ARRAY -> {
        writer.writeLength(((long[]) value).length);
        for (long element : (long[]) value) {
          writer.writeSigned(element);
        }
      }
      case DOUBLE_ARRAY -> {
        writer.writeLength(((double[]) value).length);
        for (double element : (double[]) value) {
          writeDouble(writer, element);
        }
      }
    }
  }

  @Override
  @Nullable Object read(ByteReader reader) {
    int length = nullable ? reader.readLength() : 1;
    if (length == ByteReader.NULL_LENGTH) {
      return null;
    }
    return switch (kind) {
      case BOOLEAN -> reader.readUnsigned() != 0;
      case INT -> reader.readSignedInt();
      case LONG -> reader.readSigned();
      case DOUBLE -> readDouble(reader);
      case STRING -> new String(reader.readBytes(length), UTF_8);
      case BYTE_ARRAY -> reader.readBytes(length);
      case INT_ARRAY -> {
        int[] elements = new int[length];
        for (int index = 0; index < length; index++) {
          elements[index] = reader.readSignedInt();
        }
        yield elements;
      }
      case LONG_ARRAY -> {
        long[] elements = new long[length];
        for (int index = 0; index < length; index++) {
          elements[index] = reader.readSigned();
        }
        yield elements;
      }
      case DOUBLE_ARRAY -> {
        reader.requireBytes((long) length * Double.BYTES);
        double[] elements = new double[length];
        for (int index = 0; index < length; index++) {
          elements[index] = readDouble(reader);
        }
        yield elements;
      }
    };
  }

  @Override
  @Nullable Object getDefaultValue() {
    if (nullable && kind.primitiveType != null) {
      return null;
    }
    return switch (kind) {
      case BOOLEAN -> false;
      case INT -> 0;
      case LONG -> 0L;
      case DOUBLE -> 0.0;
      case STRING -> null;
      case BYTE_ARRAY -> new byte[0];
      case INT_ARRAY -> new int[0];
      case LONG_ARRAY -> new long[0];
      case DOUBLE_ARRAY -> new double[0];
    };
  }

  private static void writeByteArray(ByteWriter writer, byte[] bytes) {
    writer.writeLength(bytes.length);
    writer.writeBytes(bytes);
  }

  private static void writeDouble(ByteWriter writer, double value) {
    writer.writeFixed(Double.doubleToLongBits(value), Double.BYTES);
  }

  private static double readDouble(ByteReader reader) {
    return Double.longBitsToDouble(reader.readFixed(Double.BYTES));
  }
}
