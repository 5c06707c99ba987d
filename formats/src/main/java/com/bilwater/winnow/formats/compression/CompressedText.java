package com.bilwater.winnow.formats.compression;

import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.stores.source.FileSignature;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.OpenFile;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Decompresses gzip and zstd text files. */
public final class CompressedText {
  private static final int BUFFER_BYTES = 64 * 1024;

  private CompressedText() {}

  /** Opens the text, within its {@link ExpansionLimit}. Corrupt data throws {@link IOException}. */
  public static InputStream openStream(OpenFile file, Supplier<MemorySegment> zstdMemory)
      throws IOException {
    SourceInputStream input = file.openRange(0, file.getSizeBytes());
    // The JDK's gzip stream takes a damaged header of a later member for the end of the file.
    InputStream text =
        file.signature() == FileSignature.GZIP
            ? GzipCompressorInputStream.builder()
                .setInputStream(new BufferedInputStream(input, BUFFER_BYTES))
                .setDecompressConcatenated(true)
                .get()
            : new ZstdInputStream(
                input, new Workspace(zstdMemory.get(), bytes -> createWindowError(file, bytes)));
    ExpansionLimit limit = new ExpansionLimit(file);
    return new ProxyInputStream(text) {
      @Override
      protected void afterRead(int byteCount) {
        limit.addBytes(Math.max(0, byteCount));
      }
    };
  }

  private static WinnowException createWindowError(OpenFile file, long requiredBytes) {
    return InputErrors.createLimitExceeded(
        file.getLocation(),
        "the zstd window needs %d bytes, but the limit is %d; compress the file without --long and --ultra"
            .formatted(requiredBytes, ZstdInputStream.MAX_WORKSPACE_BYTES));
  }

  /** Creates the refusal for an exception of the stream. */
  public static WinnowException createRefusal(OpenFile file, IOException cause) {
    return InputErrors.createMalformed(
        file.getLocation(),
        "the compressed data is corrupt or truncated (%s); export the file again"
            .formatted(Objects.requireNonNullElse(cause.getMessage(), "it ends early")));
  }
}
