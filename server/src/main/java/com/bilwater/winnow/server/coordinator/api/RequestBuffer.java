package com.bilwater.winnow.server.coordinator.api;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.runtime.NodeLocal;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Bounds the heap of request bodies. A body is charged for the chunks that have arrived, so a slow
 * client delays no other. Once the shared chunks are used up, one body at a time is read further.
 */
final class RequestBuffer implements AutoCloseable {
  private static final int MAX_REQUEST_BYTES = 8 << 20;
  private static final int CHUNK_BYTES = 16 << 10;

  /** Large requests are parsed one at a time, which bounds their total memory. */
  private static final NodeLocal<Semaphore> LARGE_REQUEST_PERMIT =
      new NodeLocal<>(() -> new Semaphore(1, true));

  private final List<HeapAccount.Reservation> sharedChunks = new ArrayList<>();
  private boolean permitHeld;

  /**
   * Returns all of {@code input}. After a large body, no other is returned until {@link #close}.
   */
  byte[] readBody(InputStream input) throws IOException {
    List<byte[]> chunks = new ArrayList<>(List.of(input.readNBytes(CHUNK_BYTES)));
    int byteCount = chunks.getFirst().length;
    if (byteCount < CHUNK_BYTES) {
      return chunks.getFirst();
    }
    while (chunks.getLast().length == CHUNK_BYTES) {
      var chunk =
          permitHeld ? null : HeapAccount.getInstance().tryReserve(HeapUse.API_BODIES, CHUNK_BYTES);
      if (chunk != null) {
        sharedChunks.add(chunk);
      } else {
        acquirePermit();
      }
      chunks.add(input.readNBytes(CHUNK_BYTES));
      byteCount += chunks.getLast().length;
      if (byteCount > MAX_REQUEST_BYTES) {
        throw new WinnowException(
            ErrorCode.INPUT_LIMIT_EXCEEDED,
            "The request body exceeds the limit of " + MAX_REQUEST_BYTES + " bytes");
      }
    }
    acquirePermit();
    ByteBuffer body = ByteBuffer.allocate(byteCount);
    chunks.forEach(body::put);
    return body.array();
  }

  private void acquirePermit() throws IOException {
    if (!permitHeld) {
      RequestHeap.acquirePermits(LARGE_REQUEST_PERMIT.getValue(), 1);
      permitHeld = true;
    }
  }

  @Override
  public void close() {
    sharedChunks.forEach(HeapAccount.Reservation::close);
    LARGE_REQUEST_PERMIT.getValue().release(permitHeld ? 1 : 0);
  }
}
