package com.bilwater.winnow.server.storage.write;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.page.PageEncoder;
import com.bilwater.winnow.core.page.PageFormat;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.BlockInfo;
import com.bilwater.winnow.protocol.message.BlockMessage.BlockKind;
import com.bilwater.winnow.protocol.message.TaskOutput;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.server.storage.replication.GrantCursor;
import com.bilwater.winnow.server.storage.replication.WriteStream;
import com.bilwater.winnow.server.storage.store.BlockKey;
import com.bilwater.winnow.server.storage.store.BlockSink;
import com.bilwater.winnow.server.storage.store.BlockTrailer;
import com.bilwater.winnow.server.storage.store.BufferPool;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Encodes one output stream of a task as pages, and divides it into blocks and runs. */
public final class StreamWriter implements AutoCloseable {
  public static final int BUFFER_BYTES = 2 * PageFormat.MAX_PAGE_BYTES;

  private final TaskOutputWriter output;
  private final OutputKind kind;
  private final BufferPool.Buffer buffer;
  private final Queue<TaskWork.StreamRange> pendingSkips = new ArrayDeque<>();
  private final List<BlockInfo> blocks = new ArrayList<>();
  private final IntStream.Builder runPartitions = IntStream.builder();
  private final LongStream.Builder runRecordCounts = LongStream.builder();

  private @Nullable OpenBlock block;
  private long recordCount;
  private long runOffset;

  StreamWriter(
      TaskOutputWriter output,
      OutputKind kind,
      List<TaskWork.StreamRange> skippedRanges,
      BufferPool.Buffer buffer) {
    skippedRanges.stream().filter(range -> range.kind() == kind).forEach(pendingSkips::add);
    this.output = output;
    this.kind = kind;
    this.buffer = buffer;
  }

  long getRecordCount() {
    return recordCount;
  }

  void writeBatch(RecordBatch batch, PageEncoder encoder) {
    int row = 0;
    while (row < batch.getRowCount()) {
      TaskWork.StreamRange skip = pendingSkips.peek();
      long offset = recordCount + row;
      if (skip != null && offset >= skip.start()) {
        row = (int) Math.min(batch.getRowCount(), skip.end() - recordCount);
        if (recordCount + row == skip.end()) {
          pendingSkips.remove();
        }
        continue;
      }
      if (block == null) {
        block = new OpenBlock(output.openBlock(kind));
      }
      row +=
          block.writePage(
              batch, row, skip == null ? Long.MAX_VALUE : skip.start() - offset, encoder);
      if (block.isFull()) {
        if (row < batch.getRowCount() && skip == null) {
          output.prepareBlock(kind);
        }
        finishBlock();
      }
    }
    recordCount += row;
  }

  /** Labels the records since the previous call as a run, if there are any. */
  void endRun(int partition) {
    if (recordCount > runOffset) {
      runPartitions.add(partition);
      runRecordCounts.add(recordCount - runOffset);
      runOffset = recordCount;
    }
  }

  TaskOutput.Stream finishStream() {
    finishBlock();
    return new TaskOutput.Stream(
        kind,
        List.copyOf(blocks),
        runPartitions.build().toArray(),
        runRecordCounts.build().toArray());
  }

  @Override
  public void close() {
    if (block != null) {
      block.sink.close();
    }
    buffer.close();
  }

  private void finishBlock() {
    if (block != null) {
      BlockKind blockKind = kind.isCapped() ? BlockKind.CAPPED : BlockKind.UNCAPPED;
      blocks.add(block.sink.finishBlock(block.flushedRecords, block.getBufferedPages(), blockKind));
      block.markFlushed();
      block = null;
      output.getCursor().finishBlock(kind, blocks.getLast());
    }
  }

  /** The block being written, whose last pages are still in the buffer. */
  private final class OpenBlock {
    final GrantCursor.Allocation allocation;
    final BlockKey key;
    final BlockSink sink;
    long maxRecords;
    long writtenRecords;
    long writtenBytes;
    int pageCount;
    long flushedRecords;
    long bufferedBytes;

    OpenBlock(TaskOutputWriter.AdmittedBlock admitted) {
      allocation = admitted.allocation();
      sink = admitted.sink();
      key = sink.getKey();
      maxRecords = allocation.getMaxRecords();
    }

    /** Encodes one page and returns its row count, which is 0 if the target admits no more. */
    int writePage(RecordBatch batch, int firstRow, long maxRowCount, PageEncoder encoder) {
      int rowCount =
          PageEncoder.getPageRowCount(
              batch, firstRow, Math.min(maxRowCount, maxRecords - writtenRecords));
      if (kind.isCapped()) {
        rowCount = reserveRows(Math.min(rowCount, allocation.grant().maxPageRecords()));
        if (rowCount == 0) {
          return 0;
        }
      }
      if (bufferedBytes + PageEncoder.getMaxByteCount(batch, firstRow, rowCount) > BUFFER_BYTES) {
        flushPages();
      }
      MemorySegment target = buffer.segment().asSlice(bufferedBytes);
      int byteCount =
          encoder.encodePage(batch, firstRow, rowCount, target, key.getPageSalt(writtenRecords));
      bufferedBytes += byteCount;
      writtenBytes += byteCount;
      writtenRecords += rowCount;
      pageCount++;
      if (isCharged() && output.addUnsentRecords(rowCount) && !isFull()) {
        flushPages();
      }
      return rowCount;
    }

    /** Returns how many of {@code rowCount} further records the target admits. */
    int reserveRows(int rowCount) {
      long endRecord = writtenRecords + rowCount;
      long reservedRecords = sink.reserveRecords(writtenRecords + 1, endRecord);
      if (reservedRecords < endRecord || sink instanceof WriteStream) {
        maxRecords = reservedRecords;
      }
      return (int) (Math.min(reservedRecords, endRecord) - writtenRecords);
    }

    void flushPages() {
      sink.appendPages(flushedRecords, getBufferedPages());
      markFlushed();
    }

    void markFlushed() {
      if (isCharged()) {
        output.addUnsentRecords(flushedRecords - writtenRecords);
      }
      flushedRecords = writtenRecords;
      bufferedBytes = 0;
    }

    /**
     * Returns whether unsent pages count against the write buffer, as the reservation of a remote
     * block is on another machine. The newest page is still in the task's batch, which is charged
     * by itself.
     */
    boolean isCharged() {
      return kind.isCapped() && sink instanceof WriteStream;
    }

    boolean isFull() {
      return writtenRecords >= maxRecords
          || writtenBytes >= WriteGrant.BLOCK_BYTES
          || pageCount == BlockTrailer.MAX_PAGE_COUNT;
    }

    MemorySegment getBufferedPages() {
      return buffer.segment().asSlice(0, bufferedBytes);
    }
  }
}
