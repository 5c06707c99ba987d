package com.bilwater.winnow.formats.compression;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses concatenated zstd frames with all memory, the window included, in a {@link
 * Workspace}.
 *
 * <p>The Java bindings of zstd allocate the window on the heap or with malloc, outside a worker's
 * memory pool. This class calls the static-allocation API of the libzstd that aircompressor
 * bundles.
 */
public final class ZstdInputStream extends BlockInputStream {
  /** The workspace that the 8 MiB window of compression level 19 needs. */
  public static final long MAX_WORKSPACE_BYTES = 9L << 20;

  private static final int BUFFER_BYTES = 64 * 1024;
  private static final int MAX_FRAME_HEADER_BYTES = 18;
  private static final int SKIPPABLE_HEADER_BYTES = 8;
  private static final int SKIPPABLE_MAGIC = 0x184d2a50;

  // The word indexes in ZSTD_inBuffer and ZSTD_outBuffer.
  private static final int ADDRESS = 0;
  private static final int SIZE = 1;
  private static final int POSITION = 2;

  private static final SymbolLookup LIBRARY = ZstdLibrary.loadLibrary();
  private static final MemorySegment ESTIMATE_SIZE =
      LIBRARY.findOrThrow("ZSTD_estimateDStreamSize_fromFrame");
  private static final MemorySegment INITIALIZE = LIBRARY.findOrThrow("ZSTD_initStaticDStream");
  private static final MemorySegment DECOMPRESS = LIBRARY.findOrThrow("ZSTD_decompressStream");
  private static final MemorySegment GET_ERROR_NAME = LIBRARY.findOrThrow("ZSTD_getErrorName");

  /** Each function takes at most three words in registers, so one downcall stub serves all. */
  @SuppressWarnings("restricted")
  private static final MethodHandle DOWNCALL =
      Linker.nativeLinker()
          .downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private final SourceInputStream source;
  private final Workspace workspace;
  private final MemorySegment input;
  private final MemorySegment output;
  private final MemorySegment inputState;
  private final MemorySegment outputState;
  private MemorySegment decoderMemory = MemorySegment.NULL;
  private long decoderAddress;
  private boolean insideFrame;

  public ZstdInputStream(SourceInputStream source, Workspace workspace) {
    this.source = source;
    this.workspace = workspace;
    input = workspace.allocateBytes(BUFFER_BYTES);
    output = workspace.allocateBytes(BUFFER_BYTES);
    inputState = workspace.allocateBytes(3L * Long.BYTES).fill((byte) 0);
    outputState = workspace.allocateBytes(3L * Long.BYTES);
    inputState.setAtIndex(JAVA_LONG, ADDRESS, input.address());
    outputState.setAtIndex(JAVA_LONG, ADDRESS, output.address());
    outputState.setAtIndex(JAVA_LONG, SIZE, BUFFER_BYTES);
  }

  @Override
  @Nullable MemorySegment decodeBlock() throws IOException {
    long inputBytes = fillInput();
    if (!insideFrame) {
      if (inputBytes == 0) {
        return null;
      }
      if (skipSkippableFrame(inputBytes)) {
        return MemorySegment.NULL;
      }
      prepareDecoder(inputBytes);
    }
    outputState.setAtIndex(JAVA_LONG, POSITION, 0);
    insideFrame =
        callFunction(DECOMPRESS, decoderAddress, outputState.address(), inputState.address()) != 0;
    long outputBytes = outputState.getAtIndex(JAVA_LONG, POSITION);
    if (insideFrame && inputBytes == 0 && outputBytes == 0) {
      throw new EOFException("the last zstd frame is incomplete");
    }
    return output.asSlice(0, outputBytes);
  }

  /** Buffers at least a frame header, if the source has one, and returns the buffered count. */
  private long fillInput() {
    long position = inputState.getAtIndex(JAVA_LONG, POSITION);
    long byteCount = inputState.getAtIndex(JAVA_LONG, SIZE) - position;
    if (byteCount < MAX_FRAME_HEADER_BYTES) {
      MemorySegment.copy(input, position, input, 0, byteCount);
      byteCount += source.fillSegment(input.asSlice(byteCount));
      inputState.setAtIndex(JAVA_LONG, POSITION, 0);
      inputState.setAtIndex(JAVA_LONG, SIZE, byteCount);
    }
    return byteCount;
  }

  /**
   * Returns false if the next frame is not skippable. libzstd would take the size of a skippable
   * frame for its content size, and need buffers that its estimate omits.
   */
  private boolean skipSkippableFrame(long inputBytes) throws EOFException {
    ByteBuffer header =
        input
            .asSlice(inputState.getAtIndex(JAVA_LONG, POSITION), inputBytes)
            .asByteBuffer()
            .order(ByteOrder.LITTLE_ENDIAN);
    if (inputBytes < SKIPPABLE_HEADER_BYTES || (header.getInt() & ~0xf) != SKIPPABLE_MAGIC) {
      return false;
    }
    long remainingBytes = SKIPPABLE_HEADER_BYTES + Integer.toUnsignedLong(header.getInt());
    while (remainingBytes > 0) {
      long byteCount = Math.min(remainingBytes, fillInput());
      if (byteCount == 0) {
        throw new EOFException("a skippable zstd frame is incomplete");
      }
      inputState.setAtIndex(
          JAVA_LONG, POSITION, inputState.getAtIndex(JAVA_LONG, POSITION) + byteCount);
      remainingBytes -= byteCount;
    }
    return true;
  }

  private void prepareDecoder(long inputBytes) throws IOException {
    long frameAddress = input.address() + inputState.getAtIndex(JAVA_LONG, POSITION);
    long requiredBytes = callFunction(ESTIMATE_SIZE, frameAddress, inputBytes, 0);
    if (requiredBytes > decoderMemory.byteSize()) {
      decoderMemory = workspace.reallocateBytes(decoderMemory, requiredBytes);
      decoderAddress = callFunction(INITIALIZE, decoderMemory.address(), requiredBytes, 0);
      if (decoderAddress == 0) {
        throw new IllegalStateException("ZSTD_initStaticDStream rejected " + decoderMemory);
      }
    }
  }

  /** Calls a function whose negative results are error codes. */
  @SuppressWarnings("restricted")
  private static long callFunction(MemorySegment function, long first, long second, long third)
      throws IOException {
    long result;
    try {
      result = (long) DOWNCALL.invokeExact(function, first, second, third);
    } catch (Throwable e) {
      throw new LinkageError("A call of libzstd failed", e);
    }
    if (result < 0) {
      long nameAddress = callFunction(GET_ERROR_NAME, result, 0, 0);
      throw new IOException(
          "zstd: " + MemorySegment.ofAddress(nameAddress).reinterpret(BUFFER_BYTES).getString(0));
    }
    return result;
  }
}
