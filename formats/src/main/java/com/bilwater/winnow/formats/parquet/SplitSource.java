package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.stores.source.BufferSource;
import com.bilwater.winnow.stores.source.ByteRange;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.OpenFile;
import com.bilwater.winnow.stores.source.PrefetchingSource;
import com.bilwater.winnow.stores.source.RemoteSource;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/**
 * The bytes of one split. Those of a remote file are buffered at the end of the workspace, in
 * memory that decoding does not need, so a remote file has the same limits as a local one.
 */
final class SplitSource implements ByteSource {
  /** The share of the workspace that a whole file may take before its footer is known. */
  private static final int WORKSPACE_BYTES_PER_FILE_BYTE = 8;

  private final OpenFile file;
  private final Supplier<MemorySegment> workspace;
  private ByteSource source;
  private long bufferBytes;

  /** Reads a small remote file with one request, if the split is the {@code wholeFile}. */
  SplitSource(OpenFile file, boolean wholeFile, Supplier<MemorySegment> workspace) {
    this.file = file;
    this.workspace = workspace;
    source = file.source();
    long sizeBytes = file.getSizeBytes();
    if (wholeFile
        && source instanceof RemoteSource
        && sizeBytes <= workspace.get().byteSize() / WORKSPACE_BYTES_PER_FILE_BYTE) {
      source.announceRanges(List.of(new ByteRange(0, sizeBytes)));
      MemorySegment buffer = allocateBuffer(sizeBytes);
      file.openRange(0, sizeBytes).fillSegment(buffer);
      source = new BufferSource(buffer.asByteBuffer());
    }
  }

  /** Fetches the ranges of a remote file ahead, unless it is buffered. Call it once. */
  void applyPlan(Supplier<FetchPlan> planner) {
    if (!(file.source() instanceof RemoteSource remote)) {
      return;
    }
    FetchPlan plan = planner.get();
    long workspaceBytes = workspace.get().byteSize();
    if (bufferBytes > 0 && bufferBytes <= plan.getSpareBytes(workspaceBytes)) {
      return;
    }
    MemorySegment ring = allocateBuffer(plan.chooseBufferBytes(workspaceBytes));
    source =
        bufferBytes == 0
            ? remote
            : new PrefetchingSource(remote, plan.getRanges(), ring.asByteBuffer());
  }

  private MemorySegment allocateBuffer(long byteCount) {
    bufferBytes = (byteCount + Long.BYTES - 1) & -Long.BYTES;
    return workspace.get().asSlice(workspace.get().byteSize() - bufferBytes, byteCount);
  }

  /** Returns the workspace without the buffer. */
  MemorySegment getDecodingMemory() {
    return workspace.get().asSlice(0, workspace.get().byteSize() - bufferBytes);
  }

  @Override
  public int readBytes(long position, ByteBuffer target) throws IOException {
    return source.readBytes(position, target);
  }

  @Override
  public void announceRanges(List<ByteRange> ranges) {
    source.announceRanges(ranges);
  }

  /** Leaves the file open. */
  @Override
  public void close() {
    if (source instanceof PrefetchingSource prefetcher) {
      prefetcher.close();
    }
  }
}
