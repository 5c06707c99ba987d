package com.bilwater.winnow.formats.parquet;

import static com.bilwater.winnow.formats.parquet.ParquetException.checkFormat;

import com.bilwater.winnow.formats.compression.SnappyDecoder;
import com.bilwater.winnow.formats.compression.SnappyInputStream;
import com.bilwater.winnow.formats.compression.Workspace;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import com.bilwater.winnow.stores.source.SourceInputStream;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.PageHeader;
import org.brotli.dec.BrotliInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads, verifies and decompresses the pages of one column chunk.
 *
 * <p>A page that fits the column's workspace is decompressed in one call. A larger page is
 * streamed, because DuckDB writes pages of up to 100 MB for large row groups.
 */
final class PageLoader implements AutoCloseable {
  private static final int MAX_BROTLI_WINDOW_BITS = 22;

  private final OpenFile file;
  private final SourceInputStream chunk;
  private final Workspace workspace;
  private final byte[] scratch;
  private final List<InputStream> openStreams = new ArrayList<>();
  private final CRC32 checksum = new CRC32();
  private PageHeader header = new PageHeader();

  /** The last input that decompresses the current page, until {@link #finishBody}. */
  private @Nullable PageInput unfinishedInput;

  private long streamedBodyBytes;

  PageLoader(OpenFile file, SourceInputStream chunk, Workspace workspace, byte[] scratch) {
    this.file = file;
    this.chunk = chunk;
    this.workspace = workspace;
    this.scratch = scratch;
  }

  /** Starts the next page. The caller then loads all its bytes and verifies its checksum. */
  PageHeader readHeader() {
    close();
    header = new ThriftReader(chunk).readPageHeader();
    checksum.reset();
    return header;
  }

  /** Returns the file offset of the next unloaded byte. */
  long getPosition() {
    return chunk.getPosition();
  }

  void verifyChecksum() {
    checkFormat(
        !header.isSetCrc() || header.getCrc() == (int) checksum.getValue(),
        "a page does not match its checksum");
  }

  /** Loads the next {@code storedBytes} of the page, which decompress to {@code bodyBytes}. */
  PageBody loadBody(CompressionCodec codec, long storedBytes, long bodyBytes) {
    checkFormat(
        storedBytes >= 0 && bodyBytes >= 0 && storedBytes <= chunk.getRemainingBytes(),
        "a page exceeds its column chunk");
    boolean compressed = codec != CompressionCodec.UNCOMPRESSED && storedBytes > 0;
    long requiredBytes =
        compressed
            ? Math.max(storedBytes, PageInput.BUFFER_BYTES) + bodyBytes + Long.BYTES
            : storedBytes;
    if (requiredBytes > workspace.getAvailableBytes()) {
      // LZ4 has no streaming decoder, and each Brotli stream holds its window on the heap.
      if (compressed && (codec == CompressionCodec.LZ4_RAW || codec == CompressionCodec.BROTLI)) {
        throw workspace.createLimitError(requiredBytes);
      }
      return streamBody(codec, storedBytes, bodyBytes);
    }
    MemorySegment body = workspace.allocateBytes(compressed ? bodyBytes : storedBytes);
    long bodyEnd = workspace.getAllocatedBytes();
    if (!compressed) {
      readStoredBytes(body);
    } else if (codec == CompressionCodec.GZIP || codec == CompressionCodec.BROTLI) {
      streamBody(codec, storedBytes, bodyBytes).openInput().readSegment(body);
      finishBody();
      close();
    } else {
      MemorySegment stored = workspace.allocateBytes(storedBytes);
      readStoredBytes(stored);
      checkFormat(
          decompressPage(codec, stored, body) == bodyBytes,
          "a page does not have its declared size");
    }
    workspace.releaseTo(bodyEnd);
    return () -> new PageInput(body, null, scratch);
  }

  /**
   * Decompresses the remainder of a streamed body, because a codec verifies its checksum only at
   * the end. Call it after the last value, before the workspace is reused.
   */
  void finishBody() {
    if (unfinishedInput != null) {
      unfinishedInput.skipToEnd(streamedBodyBytes);
      unfinishedInput = null;
    }
  }

  private void readStoredBytes(MemorySegment target) {
    chunk.fillSegment(target);
    if (header.isSetCrc()) {
      checksum.update(target.asByteBuffer());
    }
  }

  private int decompressPage(CompressionCodec codec, MemorySegment stored, MemorySegment body) {
    try {
      return switch (codec) {
        case SNAPPY -> {
          SnappyDecoder.decodeBlock(workspace.getMemory(), stored, body);
          yield (int) body.byteSize();
        }
        case ZSTD -> ZstdDecompressor.create().decompress(stored, body);
        case LZ4_RAW -> Lz4Decompressor.create().decompress(stored, body);
        default -> throw createCodecError(codec);
      };
    } catch (IllegalArgumentException | MalformedInputException e) {
      throw new ParquetException(e);
    }
  }

  private PageBody streamBody(CompressionCodec codec, long storedBytes, long bodyBytes) {
    streamedBodyBytes = bodyBytes;
    long startByte = chunk.getPosition();
    for (long remaining = storedBytes; remaining > 0; ) {
      if (header.isSetCrc()) {
        int byteCount = chunk.read(scratch, 0, (int) Math.min(remaining, scratch.length));
        checksum.update(scratch, 0, byteCount);
        remaining -= byteCount;
      } else {
        remaining -= chunk.skip(remaining);
      }
    }
    return () -> {
      openStreams.add(openStream(codec, file.openRange(startByte, startByte + storedBytes)));
      PageInput input =
          new PageInput(
              workspace.allocateBytes(PageInput.BUFFER_BYTES), openStreams.getLast(), scratch);
      unfinishedInput = codec == CompressionCodec.UNCOMPRESSED ? null : input;
      return input;
    };
  }

  private InputStream openStream(CompressionCodec codec, SourceInputStream stored) {
    try {
      return switch (codec) {
        case UNCOMPRESSED -> stored;
        case SNAPPY -> new SnappyInputStream(stored, workspace);
        case ZSTD -> new ZstdInputStream(stored, workspace);
        case GZIP -> new GZIPInputStream(stored, PageInput.BUFFER_BYTES);
        case BROTLI -> openBrotliStream(stored);
        default -> throw createCodecError(codec);
      };
    } catch (IOException e) {
      throw new ParquetException(e);
    }
  }

  private InputStream openBrotliStream(SourceInputStream stored) throws IOException {
    PushbackInputStream input = new PushbackInputStream(stored);
    int firstByte = input.read();
    input.unread(firstByte);
    // RFC 7932, section 9.1: bits 1 to 3 add to 17 window bits if bit 0 is set.
    if ((firstByte & 1) != 0 && 17 + ((firstByte >> 1) & 7) > MAX_BROTLI_WINDOW_BITS) {
      throw InputErrors.createLimitExceeded(
          file.getLocation(),
          "a Brotli window exceeds the limit of 4 MiB; write the file with the default window, or"
              + " with zstd");
    }
    return new BrotliInputStream(input);
  }

  private static ParquetException createCodecError(CompressionCodec codec) {
    return new ParquetException(
        "the codec is %s, but must be SNAPPY, ZSTD, GZIP, BROTLI, LZ4_RAW or UNCOMPRESSED"
            .formatted(codec));
  }

  /** Closes the streams of the current page. */
  @Override
  public void close() {
    unfinishedInput = null;
    try {
      while (!openStreams.isEmpty()) {
        openStreams.removeLast().close();
      }
    } catch (IOException e) {
      throw new ParquetException(e);
    }
  }
}
