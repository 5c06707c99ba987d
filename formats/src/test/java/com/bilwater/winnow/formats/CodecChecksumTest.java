package com.bilwater.winnow.formats;

import static com.bilwater.winnow.core.error.ErrorCode.INPUT_MALFORMED;
import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.core.job.InputShape;
import com.bilwater.winnow.core.memory.MemoryPool;
import com.bilwater.winnow.core.memory.MemoryReservation;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import io.airlift.compress.v3.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parquet pages whose last value is decompressed before the codec reaches its checksum. */
class CodecChecksumTest {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  /** The magic number, the flag of a content checksum, and a window of 2 MiB. */
  private static final byte[] ZSTD_HEADER = {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd, 0x04, 0x58};

  private static final int ZSTD_BLOCK_HEADER_BYTES = 3;
  private static final int ZSTD_INPUT_BUFFER_BYTES = 64 << 10;

  /** A page of 10 MiB exceeds the workspace, so it is streamed. */
  @ParameterizedTest
  @CsvSource({"GZIP,32768", "GZIP,10485760", "ZSTD,10485760"})
  void refusesPageWithWrongCodecChecksum(CompressionCodec codec, int bodyBytes) throws IOException {
    byte[] page = codec == CompressionCodec.GZIP ? encodeGzip(bodyBytes) : encodeZstd(bodyBytes);
    try (MemoryPool pool = new MemoryPool(ZstdInputStream.MAX_WORKSPACE_BYTES);
        MemoryReservation memory = pool.tryReserve(pool.getCapacityBytes())) {
      assertThat(createInput(codec, page, bodyBytes).setTaskMemory(memory).readRows().size())
          .isEqualTo(bodyBytes / Double.BYTES);
      // The last 4 bytes of gzip are a length, which follows its checksum.
      page[page.length - (codec == CompressionCodec.GZIP ? 5 : 1)] ^= 1;
      createInput(codec, page, bodyBytes)
          .setTaskMemory(memory)
          .assertRefused(INPUT_MALFORMED, "corrupt");
    }
  }

  private static byte[] encodeGzip(int zeroCount) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(new byte[zeroCount]);
    }
    return bytes.toByteArray();
  }

  /** Returns a frame of raw blocks whose checksum crosses the end of the decoder's input buffer. */
  private static byte[] encodeZstd(int zeroCount) throws IOException {
    int blockCount = 1000;
    while ((ZSTD_HEADER.length + ZSTD_BLOCK_HEADER_BYTES * blockCount + zeroCount + 2)
            % ZSTD_INPUT_BUFFER_BYTES
        != 0) {
      blockCount++;
    }
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    frame.write(ZSTD_HEADER);
    for (int block = 1; block <= blockCount; block++) {
      int blockBytes = zeroCount / blockCount + (block == 1 ? zeroCount % blockCount : 0);
      frame.write(
          encodeInt((blockBytes << 3) | (block == blockCount ? 1 : 0)), 0, ZSTD_BLOCK_HEADER_BYTES);
      frame.write(new byte[blockBytes]);
    }
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new ZstdOutputStream(compressed)) {
      output.write(new byte[zeroCount]);
    }
    frame.write(compressed.toByteArray(), compressed.size() - Integer.BYTES, Integer.BYTES);
    return frame.toByteArray();
  }

  private static byte[] encodeInt(int value) {
    return ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(value).array();
  }

  /** Creates a file with one required DOUBLE column in one page without a Parquet checksum. */
  private static MemoryInput createInput(CompressionCodec codec, byte[] page, int bodyBytes)
      throws IOException {
    int rowCount = bodyBytes / Double.BYTES;
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.write(MAGIC);
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, bodyBytes, page.length)
            .setData_page_header(
                new DataPageHeader(rowCount, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
        file);
    file.write(page);
    int footerOffset = file.size();
    ColumnMetaData column =
        new ColumnMetaData(
            Type.DOUBLE,
            List.of(Encoding.PLAIN),
            List.of("x"),
            codec,
            rowCount,
            bodyBytes,
            footerOffset - MAGIC.length,
            MAGIC.length);
    List<SchemaElement> schema =
        List.of(
            new SchemaElement("schema").setNum_children(1),
            new SchemaElement("x")
                .setType(Type.DOUBLE)
                .setRepetition_type(FieldRepetitionType.REQUIRED));
    RowGroup group =
        new RowGroup(
            List.of(new ColumnChunk(MAGIC.length).setMeta_data(column)), bodyBytes, rowCount);
    Util.writeFileMetaData(new FileMetaData(1, schema, rowCount, List.of(group)), file);
    file.write(encodeInt(file.size() - footerOffset));
    file.write(MAGIC);
    return new MemoryInput(InputShape.POINTS, file.toByteArray());
  }
}
