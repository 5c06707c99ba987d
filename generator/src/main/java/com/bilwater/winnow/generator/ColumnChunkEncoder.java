package com.bilwater.winnow.generator;

import com.bilwater.winnow.core.data.ColumnType;
import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.airlift.compress.v3.zstd.ZstdJavaCompressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * One Parquet column chunk, encoded as PyArrow does by default: optional values in pages of 20,000
 * rows, with a dictionary until that reaches 1 MiB and PLAIN afterwards. An invalid value is null.
 *
 * <p>The compressors are the pure Java ones, so the bytes are the same on every machine.
 */
final class ColumnChunkEncoder {
  private static final int PAGE_ROW_COUNT = 20_000;
  private static final int MAX_DICTIONARY_BYTES = 1 << 20;
  private static final int PACKED_GROUP_SIZE = 8;
  private static final int MAX_PACKED_RUN_LENGTH = 63 * PACKED_GROUP_SIZE;

  /** Holds a host name with its length, and the header of a run of definition levels. */
  private static final int MAX_ROW_BYTES = CsvEncoder.MAX_FIELD_BYTES + Long.BYTES;

  private final Dataset.Field field;
  private final double divisor;
  private final @Nullable Compressor compressor;
  private final byte[] text = new byte[CsvEncoder.MAX_FIELD_BYTES];
  private final ByteArrayOutputStream dictionaryPage = new ByteArrayOutputStream();
  private final ByteArrayOutputStream dataPages = new ByteArrayOutputStream();
  private final ColumnMetaData metadata;

  ColumnChunkEncoder(Dataset.Field field, FileFormat.Codec codec, long[] values) {
    this.field = field;
    divisor = StrictMath.pow(10, field.decimalCount());
    compressor =
        switch (codec) {
          case SNAPPY -> new SnappyJavaCompressor();
          case ZSTD -> new ZstdJavaCompressor();
          case NONE -> null;
        };
    metadata =
        new ColumnMetaData()
            .setType(createSchemaElement(field).getType())
            .setEncodings(List.of(Encoding.PLAIN, Encoding.RLE, Encoding.RLE_DICTIONARY))
            .setPath_in_schema(List.of(field.name()))
            .setCodec(
                compressor == null
                    ? CompressionCodec.UNCOMPRESSED
                    : CompressionCodec.valueOf(codec.name()))
            .setNum_values(values.length)
            .setStatistics(computeStatistics(values));
    encodePages(values);
  }

  static SchemaElement createSchemaElement(Dataset.Field field) {
    SchemaElement element =
        new SchemaElement(field.name()).setRepetition_type(FieldRepetitionType.OPTIONAL);
    return switch (field.getType()) {
      case INT64 -> element.setType(Type.INT64);
      case FLOAT64 -> element.setType(Type.DOUBLE);
      case STRING -> element.setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
    };
  }

  /** Writes the pages, which start at {@code fileOffset}, and returns their metadata. */
  ColumnMetaData writeChunk(OutputStream output, long fileOffset) throws IOException {
    dictionaryPage.writeTo(output);
    dataPages.writeTo(output);
    return metadata
        .setDictionary_page_offset(fileOffset)
        .setData_page_offset(fileOffset + dictionaryPage.size())
        .setTotal_compressed_size((long) dictionaryPage.size() + dataPages.size());
  }

  private Statistics computeStatistics(long[] values) {
    LongSummaryStatistics summary =
        Arrays.stream(values).filter(value -> value != Dataset.INVALID_VALUE).summaryStatistics();
    Statistics statistics = new Statistics().setNull_count(values.length - summary.getCount());
    return summary.getCount() == 0 || field.getType() == ColumnType.STRING
        ? statistics
        : statistics
            .setMin_value(putValue(allocateBuffer(Long.BYTES), summary.getMin()).flip())
            .setMax_value(putValue(allocateBuffer(Long.BYTES), summary.getMax()).flip());
  }

  private void encodePages(long[] values) {
    int maxPageBytes = (Math.min(values.length, PAGE_ROW_COUNT) + 1) * MAX_ROW_BYTES;
    ByteBuffer page = allocateBuffer(maxPageBytes);
    ByteBuffer dictionary =
        allocateBuffer(
            Math.min(MAX_DICTIONARY_BYTES, values.length * MAX_ROW_BYTES) + maxPageBytes);
    Map<Long, Integer> indexesByValue = new HashMap<>();
    for (int start = 0; start < values.length; start += PAGE_ROW_COUNT) {
      int end = Math.min(values.length, start + PAGE_ROW_COUNT);
      putDefinitionLevels(page.clear(), values, start, end);
      boolean plain = dictionary.position() >= MAX_DICTIONARY_BYTES;
      int[] indexes = new int[plain ? 0 : end - start + PACKED_GROUP_SIZE];
      int indexCount = 0;
      for (int row = start; row < end; row++) {
        if (values[row] == Dataset.INVALID_VALUE) {
          continue;
        }
        if (plain) {
          putValue(page, values[row]);
          continue;
        }
        Integer index = indexesByValue.putIfAbsent(values[row], indexesByValue.size());
        if (index == null) {
          putValue(dictionary, values[row]);
        }
        indexes[indexCount++] = index == null ? indexesByValue.size() - 1 : index;
      }
      if (!plain) {
        putIndexes(page, indexes, indexCount, indexesByValue.size());
      }
      Encoding encoding = plain ? Encoding.PLAIN : Encoding.RLE_DICTIONARY;
      writePage(
          new PageHeader(PageType.DATA_PAGE, 0, 0)
              .setData_page_header(
                  new DataPageHeader(end - start, encoding, Encoding.RLE, Encoding.RLE)),
          page,
          dataPages);
    }
    writePage(
        new PageHeader(PageType.DICTIONARY_PAGE, 0, 0)
            .setDictionary_page_header(
                new DictionaryPageHeader(indexesByValue.size(), Encoding.PLAIN)),
        dictionary,
        dictionaryPage);
  }

  private ByteBuffer putValue(ByteBuffer target, long value) {
    return switch (field.getType()) {
      case INT64 -> target.putLong(value);
      case FLOAT64 -> target.putDouble(value / divisor);
      case STRING -> {
        int start = CsvEncoder.prependValue(text, text.length, field, value);
        yield target.putInt(text.length - start).put(text, start, text.length - start);
      }
    };
  }

  /** Starts an empty {@code page} with the byte count of the levels, and their runs. */
  private static void putDefinitionLevels(ByteBuffer page, long[] values, int start, int end) {
    page.putInt(0);
    for (int row = start; row < end; ) {
      int runStart = row;
      boolean invalid = values[row] == Dataset.INVALID_VALUE;
      while (row < end && (values[row] == Dataset.INVALID_VALUE) == invalid) {
        row++;
      }
      int header = (row - runStart) << 1;
      for (; header >= 0x80; header >>>= 7) {
        page.put((byte) (header | 0x80));
      }
      page.put((byte) header).put((byte) (invalid ? 0 : 1));
    }
    page.putInt(0, page.position() - Integer.BYTES);
  }

  /** Puts bit-packed runs; {@code indexes} has room for the padding of the last group. */
  private static void putIndexes(ByteBuffer page, int[] indexes, int count, int dictionarySize) {
    int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, dictionarySize - 1));
    page.put((byte) bitWidth);
    for (int start = 0; start < count; start += MAX_PACKED_RUN_LENGTH) {
      int groupCount =
          Math.ceilDiv(Math.min(MAX_PACKED_RUN_LENGTH, count - start), PACKED_GROUP_SIZE);
      page.put((byte) (groupCount << 1 | 1));
      long bits = 0;
      int bitCount = 0;
      for (int index = start; index < start + groupCount * PACKED_GROUP_SIZE; index++) {
        bits |= (long) indexes[index] << bitCount;
        for (bitCount += bitWidth; bitCount >= Byte.SIZE; bitCount -= Byte.SIZE) {
          page.put((byte) bits);
          bits >>>= Byte.SIZE;
        }
      }
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // allocateBuffer returns whole heap buffers.
  private void writePage(PageHeader header, ByteBuffer body, ByteArrayOutputStream target) {
    int bodyBytes = body.position();
    byte[] stored = body.array();
    int storedBytes = bodyBytes;
    if (compressor != null) {
      stored = new byte[compressor.maxCompressedLength(bodyBytes)];
      storedBytes = compressor.compress(body.array(), 0, bodyBytes, stored, 0, stored.length);
    }
    int headerOffset = target.size();
    try {
      Util.writePageHeader(
          header.setUncompressed_page_size(bodyBytes).setCompressed_page_size(storedBytes), target);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    metadata.setTotal_uncompressed_size(
        metadata.getTotal_uncompressed_size() + target.size() - headerOffset + bodyBytes);
    target.write(stored, 0, storedBytes);
  }

  private static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
