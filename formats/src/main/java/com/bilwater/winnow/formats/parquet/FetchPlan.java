package com.bilwater.winnow.formats.parquet;

import com.bilwater.winnow.stores.source.ByteRange;
import java.util.ArrayList;
import java.util.List;

/** The merged byte ranges of a split's selected chunks, and the memory that decoding them needs. */
final class FetchPlan {
  /** S3 sends this much in about half the time that it takes to answer another request. */
  private static final int MAX_GAP_BYTES = 1 << 20;

  private static final int MAX_RANGE_COUNT = 4096;

  /** Holds four requests. */
  private static final int PREFERRED_BUFFER_BYTES = 32 << 20;

  private final boolean interleaved;
  private final List<ByteRange> ranges = new ArrayList<>();
  private long byteCount;
  private long maxGroupBytes;
  private long maxDecodingBytes;

  /** False if the chunks overlap, are out of order or are too many. */
  private boolean sequential = true;

  /**
   * Creates an empty plan.
   *
   * @param interleaved whether {@link InterleavedReader} reads the split
   */
  FetchPlan(boolean interleaved) {
    this.interleaved = interleaved;
  }

  void addRowGroup(List<SelectedChunk> chunks, long rowCount) {
    long startOffset = -1;
    for (SelectedChunk chunk : chunks) {
      long offset = addRange(chunk.range());
      startOffset = startOffset < 0 ? offset : startOffset;
      maxGroupBytes = Math.max(maxGroupBytes, byteCount - startOffset);
    }
    maxDecodingBytes =
        Math.max(
            maxDecodingBytes,
            interleaved
                ? InterleavedReader.getSufficientBytes(chunks, rowCount)
                : WindowReader.getSufficientBytes(chunks, rowCount));
  }

  /** Returns the count of planned bytes before {@code range}. */
  long addRange(ByteRange range) {
    long gapBytes =
        ranges.isEmpty() ? Long.MAX_VALUE : range.startByte() - ranges.getLast().endByte();
    sequential &= gapBytes >= 0 && ranges.size() < MAX_RANGE_COUNT;
    if (sequential) {
      boolean merged = gapBytes <= MAX_GAP_BYTES;
      ranges.add(merged ? new ByteRange(ranges.removeLast().startByte(), range.endByte()) : range);
      byteCount += range.getByteCount() + (merged ? gapBytes : 0);
    }
    return byteCount - range.getByteCount();
  }

  List<ByteRange> getRanges() {
    return ranges;
  }

  /** Returns how much of a workspace of {@code workspaceBytes} no row group needs. */
  long getSpareBytes(long workspaceBytes) {
    return (workspaceBytes - maxDecodingBytes) & -Long.BYTES;
  }

  /**
   * Returns the size of a prefetch buffer that holds each row group, or 0 if there is no room. The
   * chunks are then large enough for a request each. {@link WindowReader} merges its own ranges.
   */
  long chooseBufferBytes(long workspaceBytes) {
    long bufferBytes =
        Math.min(
            getSpareBytes(workspaceBytes),
            Math.min(byteCount, Math.max(PREFERRED_BUFFER_BYTES, maxGroupBytes)));
    return interleaved && sequential && bufferBytes >= maxGroupBytes ? bufferBytes : 0;
  }
}
