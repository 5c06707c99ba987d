package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.core.data.RecordBatch;
import com.bilwater.winnow.core.data.RecordReader;
import com.bilwater.winnow.core.page.PageDecoder;
import com.bilwater.winnow.core.page.PageFormat;
import java.lang.foreign.MemorySegment;

/** Decodes the pages that a {@link ChunkReader} delivers. */
final class RunReader implements RecordReader {
  private final ReadSession session;
  private final ChunkReader chunks;
  private final PageDecoder decoder = new PageDecoder();
  private MemorySegment unopenedPages = MemorySegment.NULL;
  private long unopenedRecords;
  private long batchOffset;
  private long nextOffset;

  /** Whether the last batch has ended a page that the window still counts. */
  private boolean pageDecoded;

  RunReader(ReadSession session, ChunkReader chunks) {
    this.session = session;
    this.chunks = chunks;
  }

  @Override
  public boolean readBatch(RecordBatch batch) {
    releaseBatch();
    if (!decoder.hasRemainingRows() && !openNextPage()) {
      batch.setRowCount(0);
      return false;
    }
    decoder.decodeRows(batch);
    batchOffset = nextOffset;
    nextOffset += batch.getRowCount();
    pageDecoded = !decoder.hasRemainingRows();
    return true;
  }

  @Override
  public void releaseBatch() {
    if (pageDecoded) {
      pageDecoded = false;
      chunks.releasePage();
    }
  }

  @Override
  public long getBatchOffset() {
    return batchOffset;
  }

  @Override
  public void close() {
    session.closeReader(chunks);
  }

  private boolean openNextPage() {
    session.checkCancellation();
    int firstRow = 0;
    if (unopenedRecords == 0) {
      ChunkReader.Chunk chunk = chunks.takeChunk();
      if (chunk == null) {
        return false;
      }
      unopenedPages = chunk.pages();
      unopenedRecords = chunk.recordCount();
      nextOffset = chunk.streamOffset();
      firstRow = chunk.skippedRecords();
    }
    int rowCount =
        (int) Math.min(PageFormat.getRowCount(unopenedPages, 0) - firstRow, unopenedRecords);
    decoder.openPage(unopenedPages, firstRow, rowCount);
    unopenedPages = unopenedPages.asSlice(PageFormat.getByteCount(unopenedPages, 0));
    unopenedRecords -= rowCount;
    return true;
  }
}
