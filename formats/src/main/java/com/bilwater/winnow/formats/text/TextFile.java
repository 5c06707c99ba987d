package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.compression.Workspace;
import com.bilwater.winnow.formats.compression.ZstdInputStream;
import com.bilwater.winnow.formats.source.FileSignature;
import com.bilwater.winnow.formats.source.InputErrors;
import com.bilwater.winnow.formats.source.OpenFile;
import com.bilwater.winnow.formats.source.SourceInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * The decompressed text of a file. Line numbers are counted only to report an error.
 *
 * @param zstdMemory supplies the workspace of one zstd stream at a time
 */
public record TextFile(OpenFile file, Supplier<MemorySegment> zstdMemory) {
  private static final int BUFFER_BYTES = 64 * 1024;

  /** Consumes lines, and throws {@link LineException} for a defect of the current line. */
  @FunctionalInterface
  interface LineConsumer<T> {
    T consumeLines(LineBuffer lines) throws IOException;
  }

  boolean isCompressed() {
    return file.signature() != FileSignature.PLAIN;
  }

  /** Passes the text from {@code startByte}, which is 0 for a compressed file, to the consumer. */
  <T> T readLines(long startByte, long expectedBytes, LineConsumer<T> consumer) {
    long errorOffset;
    LineException error;
    try (InputStream input = openStream(startByte)) {
      LineBuffer lines = new LineBuffer(input, startByte, expectedBytes);
      try {
        return consumer.consumeLines(lines);
      } catch (LineException e) {
        errorOffset = lines.getLineOffset();
        error = e;
      }
    } catch (IOException e) {
      throw createDecompressionError(e);
    }
    throw new WinnowException(
        error.getCode(), describeLine(errorOffset) + ": " + error.getMessage());
  }

  /** Names the file and the 1-based line that contains {@code offset} of the text. */
  String describeLine(long offset) {
    long lineNumber = 1;
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, offset)];
    byte previous = 0;
    try (InputStream input = openStream(0)) {
      for (long remaining = offset; remaining > 0; remaining -= buffer.length) {
        int byteCount = input.readNBytes(buffer, 0, (int) Math.min(buffer.length, remaining));
        for (int index = 0; index < byteCount; index++) {
          if (buffer[index] == '\r' || (buffer[index] == '\n' && previous != '\r')) {
            lineNumber++;
          }
          previous = buffer[index];
        }
      }
    } catch (IOException e) {
      throw createDecompressionError(e);
    }
    return file.getLocation() + ", line " + lineNumber;
  }

  private InputStream openStream(long startByte) throws IOException {
    SourceInputStream input = file.openRange(startByte, file.getSizeBytes());
    return switch (file.signature()) {
      // The JDK's gzip stream takes a damaged header of a later member for the end of the file.
      case GZIP ->
          GzipCompressorInputStream.builder()
              .setInputStream(new BufferedInputStream(input, BUFFER_BYTES))
              .setDecompressConcatenated(true)
              .get();
      case ZSTD ->
          new ZstdInputStream(input, new Workspace(zstdMemory.get(), this::createWindowError));
      case PLAIN, PARQUET -> input;
    };
  }

  private WinnowException createWindowError(long requiredBytes) {
    return InputErrors.createLimitExceeded(
        file.getLocation(),
        "the zstd window needs %d bytes, but the limit is %d; compress the file without --long and --ultra"
            .formatted(requiredBytes, ZstdInputStream.MAX_WORKSPACE_BYTES));
  }

  private WinnowException createDecompressionError(IOException cause) {
    return InputErrors.createMalformed(
        file.getLocation(),
        "the compressed data is corrupt or truncated (%s); export the file again"
            .formatted(cause.getMessage()));
  }
}
