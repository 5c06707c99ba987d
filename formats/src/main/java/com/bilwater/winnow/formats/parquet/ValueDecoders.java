package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import com.bilwater.winnow.formats.schema.InputLimits;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Creates the decoders of the encodings that need no dictionary. */
final class ValueDecoders {
  /** The size of a decimal with 76 digits. */
  private static final int MAX_BYTE_STREAM_COUNT = 32;

  private ValueDecoders() {}

  /** Decodes the values in [startOffset, endOffset) of {@code body}. */
  static ValueDecoder createDecoder(
      ParquetColumn column, Encoding encoding, PageBody body, long startOffset, long endOffset) {
    if (column.getType() == Type.BOOLEAN && encoding == Encoding.RLE) {
      return new RunLengthDecoder(body.openInputAt(startOffset + Integer.BYTES), 1);
    }
    if (column.getType() == Type.BOOLEAN && encoding == Encoding.PLAIN) {
      return RunLengthDecoder.createBitReader(body.openInputAt(startOffset));
    }
    int valueBytes = column.getValueBytes();
    if (encoding == Encoding.PLAIN) {
      PageInput input = body.openInputAt(startOffset);
      if (column.isBinary()) {
        return (ValueDecoder.Binaries)
            target -> readSuffix(input, target, 0, valueBytes == 0 ? input.readInt() : valueBytes);
      }
      return (ValueDecoder.Words) (target, count) -> input.readWords(valueBytes, target, count);
    }
    if (column.isBinary()
        && (encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY
            || encoding == Encoding.DELTA_BYTE_ARRAY)) {
      return new DeltaBinaryDecoder(body, startOffset, encoding == Encoding.DELTA_BYTE_ARRAY);
    }
    if (column.isFloat16() && encoding == Encoding.DELTA_BYTE_ARRAY) {
      return readAsShorts(new DeltaBinaryDecoder(body, startOffset, true));
    }
    if (!column.isBinary() && encoding == Encoding.DELTA_BINARY_PACKED) {
      return new DeltaDecoder(body.openInputAt(startOffset));
    }
    if (encoding == Encoding.BYTE_STREAM_SPLIT
        && valueBytes > 0
        && valueBytes <= MAX_BYTE_STREAM_COUNT) {
      long valueCount = (endOffset - startOffset) / valueBytes;
      PageInput[] streams = new PageInput[valueBytes];
      Arrays.setAll(streams, stream -> body.openInputAt(startOffset + stream * valueCount));
      return column.isBinary() ? joinBinaryStreams(streams) : joinWordStreams(streams);
    }
    throw new ParquetException(
        "the encoding %s of type %s cannot be read".formatted(encoding, column.getType()));
  }

  private static ValueDecoder.Words readAsShorts(ValueDecoder.Binaries binaries) {
    byte[] bytes = new byte[InputLimits.MAX_ID_BYTES];
    return (target, count) -> {
      for (int index = 0; index < count; index++) {
        checkFormat(binaries.readBinary(bytes) == Short.BYTES, "a FLOAT16 does not have 2 bytes");
        target[index] = ((long) bytes[1] << Byte.SIZE) | (bytes[0] & 0xff);
      }
    };
  }

  private static ValueDecoder.Binaries joinBinaryStreams(PageInput[] streams) {
    return target -> {
      for (int stream = 0; stream < streams.length; stream++) {
        target[stream] = (byte) streams[stream].readByte();
      }
      return streams.length;
    };
  }

  private static ValueDecoder.Words joinWordStreams(PageInput[] streams) {
    byte[] bytes = new byte[ValueDecoder.Words.MAX_COUNT];
    return (target, count) -> {
      for (int stream = streams.length - 1; stream >= 0; stream--) {
        streams[stream].readBytes(bytes, 0, count);
        for (int index = 0; index < count; index++) {
          target[index] = (target[index] << Byte.SIZE) | (bytes[index] & 0xffL);
        }
      }
    };
  }

  /**
   * Appends to a prefix in {@code target}, as far as the suffix fits, and returns the total length.
   */
  private static long readSuffix(
      PageInput input, byte[] target, int prefixLength, int suffixLength) {
    long length = prefixLength + Integer.toUnsignedLong(suffixLength);
    if (length <= target.length) {
      input.readBytes(target, prefixLength, suffixLength);
    } else {
      int storedLength = Math.max(0, target.length - prefixLength);
      input.readBytes(target, target.length - storedLength, storedLength);
      input.skipBytes(length - prefixLength - storedLength);
    }
    return length;
  }

  /** Decodes optional prefix lengths, then suffix lengths, then the concatenated suffixes. */
  private static final class DeltaBinaryDecoder implements ValueDecoder.Binaries {
    private final @Nullable DeltaDecoder prefixLengths;
    private final DeltaDecoder suffixLengths;
    private final PageInput suffixes;
    private byte[] value = new byte[0];
    private long length;

    DeltaBinaryDecoder(PageBody body, long startOffset, boolean hasPrefixes) {
      prefixLengths = hasPrefixes ? new DeltaDecoder(body.openInputAt(startOffset)) : null;
      long lengthsOffset =
          hasPrefixes ? new DeltaDecoder(body.openInputAt(startOffset)).skipValues() : startOffset;
      suffixLengths = new DeltaDecoder(body.openInputAt(lengthsOffset));
      suffixes = body.openInputAt(lengthsOffset);
      new DeltaDecoder(suffixes).skipValues();
    }

    @Override
    public long readBinary(byte[] target) {
      if (value.length < target.length) {
        value = Arrays.copyOf(value, target.length);
      }
      int prefixLength = prefixLengths == null ? 0 : (int) prefixLengths.readValue();
      checkFormat(
          prefixLength >= 0 && prefixLength <= length, "a prefix exceeds the previous value");
      length = readSuffix(suffixes, value, prefixLength, (int) suffixLengths.readValue());
      System.arraycopy(value, 0, target, 0, (int) Math.min(length, value.length));
      return length;
    }
  }
}
