package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskWork;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.stores.source.ByteSource;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Reads an input part from the disks of other workers. While reads are sequential, the following
 * buffers arrive as the reader parses.
 */
final class RemotePartSource implements ByteSource {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int MAX_FETCH_COUNT = 3;

  /** The codes of a fetch that says nothing about the part. */
  private static final Set<ErrorCode> UNANSWERED_CODES =
      EnumSet.of(ErrorCode.CLUSTER_UNAVAILABLE, ErrorCode.INTERNAL_ERROR, ErrorCode.CANCELLED);

  private final InputFile file;
  private final Deque<TaskWork.PartCopy> copies;
  private final long readAheadEndByte;
  private final RpcClient<Message> client;
  private final Deque<byte[]> freeBuffers = new ArrayDeque<>();

  /** Consecutive ranges, of which the first has arrived. */
  private final Deque<RemotePartFetch> fetches = new ArrayDeque<>();

  /** Creates a source that requests at most one buffer beyond {@code readAheadEndByte}. */
  RemotePartSource(
      InputFile file,
      List<TaskWork.PartCopy> copies,
      long readAheadEndByte,
      RpcClient<Message> client) {
    this.file = file;
    this.copies = new ArrayDeque<>(copies);
    this.readAheadEndByte = Math.min(readAheadEndByte, file.sizeBytes());
    this.client = client;
  }

  @Override
  public int readBytes(long position, ByteBuffer target) {
    if (position >= file.sizeBytes()) {
      return -1;
    }
    RemotePartFetch fetch = fetches.peekFirst();
    if (fetch == null || position < fetch.position || position >= fetch.getEndByte()) {
      fetch = fetchBuffer(position);
    }
    int byteCount = (int) Math.min(target.remaining(), fetch.getEndByte() - position);
    target.put(fetch.target.asSlice(position - fetch.position, byteCount).asByteBuffer());
    return byteCount;
  }

  /** Returns the buffer at {@code position} from the first copy that has not failed. */
  private RemotePartFetch fetchBuffer(long position) {
    boolean sequential = !fetches.isEmpty() && position == fetches.getFirst().getEndByte();
    if (sequential) {
      releaseFetch(fetches.removeFirst());
    } else {
      close();
    }
    Reason failure =
        new Reason(ErrorCode.CLUSTER_UNAVAILABLE, "No holder of " + file.location() + " answers");
    boolean repeatable = true;
    while (!copies.isEmpty()) {
      startFetches(position, sequential ? MAX_FETCH_COUNT : 1);
      Reason reason =
          fetches.getFirst().awaitFailure(RemotePartFetch.createDeadlineNanos()).orElse(null);
      if (reason == null) {
        return fetches.getFirst();
      }
      close();
      failure = UNANSWERED_CODES.contains(reason.code()) ? failure : reason;
      // The holder may have closed the connection, or restarted, since its last use.
      repeatable = !(repeatable && reason.code() == ErrorCode.CLUSTER_UNAVAILABLE);
      if (repeatable) {
        copies.remove();
      }
    }
    throw new WinnowException(failure);
  }

  private void startFetches(long position, int maxCount) {
    long startByte = fetches.isEmpty() ? position : fetches.getLast().getEndByte();
    while (fetches.isEmpty() || (fetches.size() < maxCount && startByte < readAheadEndByte)) {
      byte[] buffer = freeBuffers.isEmpty() ? new byte[BUFFER_BYTES] : freeBuffers.remove();
      MemorySegment target =
          MemorySegment.ofArray(buffer)
              .asSlice(0, Math.min(BUFFER_BYTES, file.sizeBytes() - startByte));
      fetches.add(new RemotePartFetch(client, file, copies.element(), startByte, target));
      startByte += target.byteSize();
    }
  }

  private void releaseFetch(RemotePartFetch fetch) {
    fetch.close();
    freeBuffers.add((byte[]) fetch.target.heapBase().orElseThrow());
  }

  @Override
  public void close() {
    fetches.forEach(this::releaseFetch);
    fetches.clear();
  }
}
