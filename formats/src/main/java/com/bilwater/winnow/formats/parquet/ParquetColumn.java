package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.core.job.RowCondition;
import com.bilwater.winnow.formats.schema.SourceField.Structure;
import com.bilwater.winnow.formats.schema.ValuePredicate;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A leaf of a Parquet schema.
 *
 * @param name the dot-separated path, without the wrapper levels of a list
 * @param maxDefinitionLevel the definition level of a value that is not null
 * @param pointAxis 0 or 1 if the column stands for the x or y of the WKB points in a leaf
 */
record ParquetColumn(
    String name,
    SchemaElement element,
    int maxDefinitionLevel,
    Nesting nesting,
    Structure structure,
    int pointAxis) {
  static final int NO_AXIS = -1;

  /** How the values of a column repeat within a row. */
  enum Nesting {
    NONE,
    LIST,
    /** In a map, or in a list of lists. */
    OTHER
  }

  private static final int MAX_DECIMAL_SCALE = 76;
  private static final int UUID_BYTES = 16;
  static final int MICROSECOND_SCALE = 6;
  private static final Set<ConvertedType> TEMPORAL_TYPES =
      Set.of(
          ConvertedType.DATE,
          ConvertedType.TIME_MILLIS,
          ConvertedType.TIME_MICROS,
          ConvertedType.TIMESTAMP_MILLIS,
          ConvertedType.TIMESTAMP_MICROS);

  ParquetColumn withStructure(Structure newStructure) {
    return new ParquetColumn(name, element, maxDefinitionLevel, nesting, newStructure, pointAxis);
  }

  ParquetColumn withNesting(Nesting newNesting) {
    return new ParquetColumn(name, element, maxDefinitionLevel, newNesting, structure, pointAxis);
  }

  ParquetColumn withName(String newName, int newPointAxis) {
    return new ParquetColumn(
        newName, element, maxDefinitionLevel, nesting, structure, newPointAxis);
  }

  Type getType() {
    return Objects.requireNonNull(element.getType());
  }

  boolean isBinary() {
    return getType() == Type.BYTE_ARRAY
        || getType() == Type.INT96
        || (getType() == Type.FIXED_LEN_BYTE_ARRAY && !isFloat16());
  }

  boolean isBoolean() {
    return getType() == Type.BOOLEAN && nesting == Nesting.NONE;
  }

  /** Returns whether the column has the Null type, which writers infer for a column of nulls. */
  boolean hasNullType() {
    return hasLogicalType(LogicalType::isSetUNKNOWN) && nesting == Nesting.NONE;
  }

  boolean isFloat16() {
    return hasLogicalType(LogicalType::isSetFLOAT16) && getValueBytes() == Short.BYTES;
  }

  /** Returns whether the column is a FLOAT or a FLOAT16. */
  boolean isNarrowFloat() {
    return getType() == Type.FLOAT || isFloat16();
  }

  boolean isNumeric() {
    return isReadable() && (!isBinary() || isDecimal() || pointAxis != NO_AXIS);
  }

  boolean isList() {
    return nesting == Nesting.LIST;
  }

  /**
   * Returns whether the statistics of {@code chunk} show a value beyond the signed 64-bit range.
   */
  boolean exceedsSignedRange(ChunkMetadata chunk) {
    byte[] max = chunk.maxValue();
    return max.length == Long.BYTES && max[Long.BYTES - 1] < 0 && isUnsigned();
  }

  boolean isFloatingPoint() {
    return getType() == Type.FLOAT
        || getType() == Type.DOUBLE
        || isFloat16()
        || pointAxis != NO_AXIS;
  }

  boolean isDecimal() {
    return element.getConverted_type() == ConvertedType.DECIMAL
        || hasLogicalType(LogicalType::isSetDECIMAL);
  }

  boolean isUuid() {
    return hasLogicalType(LogicalType::isSetUUID) && getValueBytes() == UUID_BYTES;
  }

  /** Returns whether the column has bytes that no annotation declares as text or a number. */
  boolean isRawBinary() {
    return isBinary() && !element.isSetLogicalType() && !element.isSetConverted_type();
  }

  boolean mayBeGeometry() {
    return getType() == Type.BYTE_ARRAY
        && nesting == Nesting.NONE
        && !element.isSetConverted_type()
        && !hasLogicalType(LogicalType::isSetSTRING);
  }

  boolean isUnsigned() {
    ConvertedType converted = element.getConverted_type();
    return converted == ConvertedType.UINT_32
        || converted == ConvertedType.UINT_64
        || hasLogicalType(type -> type.isSetINTEGER() && !type.getINTEGER().isIsSigned());
  }

  /**
   * Returns whether the stored integers count days or a fraction of a second that the writer chose.
   */
  private boolean isTemporal() {
    ConvertedType converted = element.getConverted_type();
    return (converted != null && TEMPORAL_TYPES.contains(converted))
        || hasLogicalType(type -> type.isSetDATE() || type.isSetTIME() || type.isSetTIMESTAMP());
  }

  /**
   * Returns the predicate of {@code condition} on the stored values, or nothing if they have no
   * order. An INT96 is tested in microseconds.
   *
   * @param widened whether the column's table has since declared it a DOUBLE
   */
  Optional<ValuePredicate> createPredicate(RowCondition condition, boolean widened) {
    ConvertedType converted = element.getConverted_type();
    int scale = getScale();
    ValuePredicate.Kind kind;
    if (nesting != Nesting.NONE || pointAxis != NO_AXIS) {
      return Optional.empty();
    } else if (converted == ConvertedType.DATE || hasLogicalType(LogicalType::isSetDATE)) {
      kind = ValuePredicate.Kind.DATE;
    } else if (getTimestampScale() > 0) {
      kind = ValuePredicate.Kind.TIMESTAMP;
      scale = getTimestampScale();
    } else if (getTimeScale() > 0) {
      kind = ValuePredicate.Kind.TIME;
      scale = getTimeScale();
    } else if (!isReadable() && !isBoolean()) {
      return Optional.empty();
    } else if (isBoolean()) {
      kind = ValuePredicate.Kind.BOOLEAN;
    } else if (isFloat16()) {
      kind = ValuePredicate.Kind.FLOAT16;
    } else if (isFloatingPoint()) {
      kind = isNarrowFloat() && !widened ? ValuePredicate.Kind.FLOAT : ValuePredicate.Kind.DOUBLE;
    } else if ((getType() == Type.INT32 || getType() == Type.INT64) && !isUnsigned()) {
      kind = ValuePredicate.Kind.INTEGER;
    } else if (isNumeric()) {
      kind = ValuePredicate.Kind.DECIMAL;
      scale = 0;
    } else if (isUuid()) {
      kind = ValuePredicate.Kind.UUID;
    } else {
      kind = getType() == Type.BYTE_ARRAY ? ValuePredicate.Kind.STRING : ValuePredicate.Kind.OTHER;
    }
    return Optional.of(new ValuePredicate(condition, kind, scale));
  }

  /** Returns the decimal places of the seconds of a timestamp, or 0 for another type. */
  private int getTimestampScale() {
    if (hasLogicalType(LogicalType::isSetTIMESTAMP)) {
      return getUnitScale(
          Objects.requireNonNull(element.getLogicalType()).getTIMESTAMP().getUnit());
    }
    ConvertedType converted = element.getConverted_type();
    return converted == ConvertedType.TIMESTAMP_MILLIS
        ? 3
        : converted == ConvertedType.TIMESTAMP_MICROS || getType() == Type.INT96
            ? MICROSECOND_SCALE
            : 0;
  }

  /** Returns the decimal places of the seconds of a time of day, or 0 for another type. */
  private int getTimeScale() {
    if (hasLogicalType(LogicalType::isSetTIME)) {
      return getUnitScale(Objects.requireNonNull(element.getLogicalType()).getTIME().getUnit());
    }
    ConvertedType converted = element.getConverted_type();
    return converted == ConvertedType.TIME_MILLIS
        ? 3
        : converted == ConvertedType.TIME_MICROS ? MICROSECOND_SCALE : 0;
  }

  private static int getUnitScale(@Nullable TimeUnit unit) {
    return Objects.requireNonNull(unit).isSetMILLIS()
        ? 3
        : unit.isSetMICROS() ? MICROSECOND_SCALE : 9;
  }

  private boolean hasLogicalType(Predicate<LogicalType> condition) {
    return element.isSetLogicalType() && condition.test(element.getLogicalType());
  }

  /** Returns the count of decimal places, which is 0 unless the column is a decimal. */
  int getScale() {
    if (hasLogicalType(LogicalType::isSetDECIMAL)) {
      return Objects.requireNonNull(element.getLogicalType()).getDECIMAL().getScale();
    }
    return isDecimal() ? element.getScale() : 0;
  }

  /** Returns the size of a PLAIN value, or 0 if each value has a length prefix. */
  int getValueBytes() {
    return switch (getType()) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> Long.BYTES + Integer.BYTES;
      case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
      default -> 0;
    };
  }

  boolean isReadable() {
    boolean supportedType =
        switch (getType()) {
          case BOOLEAN, INT96 -> false;
          case FIXED_LEN_BYTE_ARRAY ->
              getValueBytes() > 0 && element.getConverted_type() != ConvertedType.INTERVAL;
          default -> true;
        };
    return supportedType
        && nesting != Nesting.OTHER
        && !isTemporal()
        && getScale() >= 0
        && getScale() <= MAX_DECIMAL_SCALE;
  }

  String describeType() {
    return "its Parquet type is "
        + (nesting == Nesting.NONE ? "" : isList() ? "a list of " : "a map or nested list of ")
        + (isTemporal() ? "a date or time stored as " : "")
        + getType();
  }
}
