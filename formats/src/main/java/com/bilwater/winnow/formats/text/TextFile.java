package com.bilwater.winnow.formats.text;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.formats.compression.CompressedText;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.OpenFile;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.function.Supplier;

/**
 * The decompressed text of a file. Line numbers are counted only to report an error.
 *
 * @param zstdMemory supplies the workspace of one zstd stream at a time
 */
public record TextFile(OpenFile file, Supplier<MemorySegment> zstdMemory) {
  private static final int BUFFER_BYTES = 64 * 1024;

  /** Consumes lines, and throws {@link LineException} for a defect of the current line. */
  @FunctionalInterface
  public interface LineConsumer<T> {
    T consumeLines(LineBuffer lines) throws IOException;
  }

  public boolean isCompressed() {
    return file.signature() != FileSignature.PLAIN;
  }

  /** Passes the text from {@code startByte}, which is 0 for a compressed file, to the consumer. */
  public <T> T readLines(long startByte, long expectedBytes, LineConsumer<T> consumer) {
    long errorOffset;
    LineException error;
    try (InputStream input = openStream(startByte)) {
      LineBuffer lines = new LineBuffer(input, startByte, expectedBytes);
      try {
        return consumer.consumeLines(lines);
      } catch (LineException e) {
        errorOffset = e.getLineOffset(lines);
        error = e;
      }
    } catch (IOException e) {
      throw CompressedText.createRefusal(file, e);
    }
    throw new WinnowException(
        error.getCode(), describeLine(errorOffset) + ": " + error.getMessage());
  }

  /** Names the file and the 1-based line that contains {@code offset} of the text. */
  public String describeLine(long offset) {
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
      throw CompressedText.createRefusal(file, e);
    }
    return file.getLocation() + ", line " + lineNumber;
  }

  private InputStream openStream(long startByte) throws IOException {
    return isCompressed()
        ? CompressedText.openStream(file, zstdMemory)
        : file.openRange(startByte, file.getSizeBytes());
  }
}
