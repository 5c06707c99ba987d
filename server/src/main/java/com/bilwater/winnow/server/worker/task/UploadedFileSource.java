package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.server.storage.read.ReadSession;
import com.bilwater.winnow.stores.source.ByteSource;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

/** Reads an uploaded file from the raw blocks that hold its chunks. */
final class UploadedFileSource implements ByteSource {
  static final int BUFFER_BYTES = 256 << 10;

  private final InputFile file;
  private final List<TaskWork.StoredChunk> chunks;
  private final ReadSession session;
  private final MemorySegment buffer;

  UploadedFileSource(
      InputFile file,
      List<TaskWork.StoredChunk> chunks,
      ReadSession session,
      MemorySegment buffer) {
    this.file = file;
    this.chunks = chunks;
    this.session = session;
    this.buffer = buffer;
  }

  @Override
  public int readBytes(long position, ByteBuffer target) {
    if (position >= file.sizeBytes()) {
      return -1;
    }
    for (TaskWork.StoredChunk chunk : chunks) {
      long offset = position - chunk.offset();
      if (offset >= 0 && offset < chunk.length()) {
        int byteCount =
            (int) Math.min(Math.min(target.remaining(), BUFFER_BYTES), chunk.length() - offset);
        MemorySegment bytes = buffer.asSlice(0, byteCount);
        session.readRawBlock(chunk.blockId(), chunk.address(), offset, bytes);
        target.put(bytes.asByteBuffer());
        return byteCount;
      }
    }
    throw new IllegalStateException(
        "The task has no uploaded chunk of " + file.location() + " at byte " + position);
  }

  @Override
  public void close() {}
}
