package com.bilwater.winnow.core.codec;

/**
 * Compact, deterministic binary encoding of records, derived by reflection once per class.
 *
 * <p>Supported component types: {@code boolean}, {@code int}, {@code long}, {@code double} and
 * their boxes, {@code String}, enums, {@code byte[]}, {@code int[]}, {@code long[]}, {@code
 * double[]}, {@code List}, {@code Set}, {@code Map}, records, and sealed interfaces of records.
 * Every reference may be null. Equal values have equal encodings: sets and maps are written, and
 * decoded, in key order. Decoded collections are unmodifiable.
 *
 * <p>Compatibility rules:
 *
 * <ul>
 *   <li>Components may be appended to a record. A decoder skips components that it does not know,
 *       and gives absent ones zero, false, an empty collection or array, or null.
 *   <li>Enum constants and subtypes of a sealed interface are identified by a hash of their name
 *       (without the package), so they may be added and reordered, but not renamed.
 * </ul>
 *
 * <p>Decoding takes time and memory linear in the input size, also for malformed input.
 */
public final class RecordCodec {
  private RecordCodec() {}

  /**
   * Encodes {@code value}.
   *
   * @throws IllegalArgumentException if {@code type} has a component of an unsupported type
   */
  public static <T> byte[] encode(Class<T> type, T value) {
    ByteWriter writer = new ByteWriter();
    ValueCodec.forType(type).write(writer, value);
    return writer.toByteArray();
  }

  /**
   * Decodes bytes that {@link #encode} produced for the same {@code type}.
   *
   * @throws MalformedRecordException if {@code bytes} is not exactly one non-null value
   */
  public static <T> T decode(Class<T> type, byte[] bytes) {
    ByteReader reader = new ByteReader(type, bytes);
    Object value = ValueCodec.forType(type).read(reader);
    if (value == null) {
      throw reader.createError("the value is null");
    }
    if (reader.getRemainingBytes() != 0) {
      throw reader.createError(reader.getRemainingBytes() + " bytes follow the value");
    }
    return type.cast(value);
  }

  /**
   * Returns the class of an encoded record of {@code sealedType}, without decoding its components.
   *
   * @throws MalformedRecordException if {@code bytes} does not start with the tag of such a record
   */
  public static Class<?> decodeSubtype(Class<?> sealedType, byte[] bytes) {
    ByteReader reader = new ByteReader(sealedType, bytes);
    if (ValueCodec.forType(sealedType) instanceof VariantCodec codec
        && codec.readVariant(reader) instanceof Class<?> subtype) {
      return subtype;
    }
    throw reader.createError("the value is not a record of a sealed interface");
  }
}
