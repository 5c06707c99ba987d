package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
import com.bilwater.winnow.core.memory.HeapAccount;
import com.bilwater.winnow.core.memory.HeapUse;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.transport.ElasticExecutor;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.server.storage.read.PageSender;
import com.bilwater.winnow.stores.source.ByteSource;
import com.bilwater.winnow.stores.source.InputErrors;
import com.bilwater.winnow.stores.source.InputStore;
import com.bilwater.winnow.stores.source.SourceInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serves the input parts on a worker's own disk. Bytes are sent only if the file has its listed
 * version before and after they are read.
 *
 * <p>A request waits without a thread or a buffer. Each connection has only a few buffers, so a
 * reader that stops delays no other.
 */
public final class PartStreamHandler {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int MAX_PLATFORM_THREADS = 32;

  static final int MAX_READS_PER_CONNECTION = 6;

  /** A request with its stream and its path. */
  private static final int REQUEST_HEAP_BYTES = 768;

  private final HeapAccount heap;
  private final Map<Object, ConnectionQueue> queuesByConnection = new HashMap<>();
  private final InputStore store;
  private final InputCallExecutor calls;
  private final ElasticExecutor threads = new ElasticExecutor("part-read");

  private static final class ConnectionQueue {
    final Queue<PartRead> waitingReads = new ArrayDeque<>();
    int startedCount;
  }

  public PartStreamHandler(InputStore store, InputCallExecutor calls) {
    this(store, calls, HeapAccount.getInstance());
  }

  PartStreamHandler(InputStore store, InputCallExecutor calls, HeapAccount heap) {
    this.heap = heap;
    this.store = store;
    this.calls = calls;
  }

  /** Never blocks. */
  public StreamHandler<Message> acceptStream(
      TaskMessage.ReadPart request, MessageStream<Message> stream) {
    return new PartRead(request, stream);
  }

  /** Starts {@code read} now, or after an earlier one of its connection. */
  private void enqueueRead(PartRead read) {
    synchronized (queuesByConnection) {
      ConnectionQueue queue =
          queuesByConnection.computeIfAbsent(
              read.stream.getConnectionKey(), _ -> new ConnectionQueue());
      if (queue.startedCount == MAX_READS_PER_CONNECTION) {
        queue.waitingReads.add(read);
        return;
      }
      queue.startedCount++;
    }
    read.requestBuffer();
  }

  private void startNextRead(Object connectionKey) {
    PartRead next;
    synchronized (queuesByConnection) {
      ConnectionQueue queue = Objects.requireNonNull(queuesByConnection.get(connectionKey));
      next = queue.waitingReads.poll();
      if (next == null && --queue.startedCount == 0) {
        queuesByConnection.remove(connectionKey);
      }
    }
    if (next != null) {
      next.requestBuffer();
    }
  }

  private final class PartRead implements StreamHandler<Message> {
    private final TaskMessage.ReadPart request;
    private final MessageStream<Message> stream;
    private HeapAccount.@Nullable Reservation requestHeap;
    private long creditBytes;
    private volatile boolean reset;

    PartRead(TaskMessage.ReadPart request, MessageStream<Message> stream) {
      this.request = request;
      this.stream = stream;
    }

    @Override
    public void handleCredit(long byteCount, long recordCount) {
      if (requestHeap != null) {
        return;
      }
      creditBytes = byteCount;
      requestHeap =
          heap.tryReserve(
              HeapUse.PART_REQUESTS, REQUEST_HEAP_BYTES + request.file().location().length());
      if (requestHeap == null) {
        stream.resetStream(
            new Reason(
                ErrorCode.CLUSTER_UNAVAILABLE,
                "The holder of the part has too many waiting reads"));
      } else {
        enqueueRead(this);
      }
    }

    @Override
    public void handleEnd(Message trailer) {}

    @Override
    public void handleReset(Reason reason) {
      reset = true;
    }

    void requestBuffer() {
      var _ =
          heap.requestBytes(HeapUse.PART_BUFFERS, reset ? 0 : Math.min(BUFFER_BYTES, creditBytes))
              .thenAccept(
                  bufferHeap ->
                      threads.executeAction(() -> runRead(bufferHeap), MAX_PLATFORM_THREADS));
    }

    private void runRead(HeapAccount.Reservation bufferHeap) {
      try (bufferHeap;
          var _ = requestHeap) {
        if (!reset) {
          answerCredit(request, creditBytes, stream);
        }
      } finally {
        startNextRead(stream.getConnectionKey());
      }
    }
  }

  private void answerCredit(
      TaskMessage.ReadPart request, long byteCount, MessageStream<Message> stream) {
    try {
      byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, byteCount)];
      long endByte = request.position() + byteCount;
      PageSender sender = new PageSender(stream);
      boolean open = true;
      for (long position = request.position();
          open && position < endByte;
          position += BUFFER_BYTES) {
        long startByte = position;
        MemorySegment bytes =
            calls.runCall(
                request.file().location(),
                () -> readRange(request.file(), startByte, endByte, buffer));
        boolean last = position + BUFFER_BYTES >= endByte;
        open = sender.sendPart(null, bytes, last ? 0 : -1, last);
      }
    } catch (WinnowException e) {
      stream.resetStream(e.getReason());
    } catch (RuntimeException e) {
      stream.resetStream(new Reason(ErrorCode.INTERNAL_ERROR, e.toString()));
    }
  }

  private MemorySegment readRange(InputFile file, long startByte, long endByte, byte[] buffer) {
    try (ByteSource source = store.openFile(file)) {
      source.checkUnchanged();
      int byteCount =
          new SourceInputStream(file, source, startByte, endByte)
              .readNBytes(buffer, 0, buffer.length);
      source.checkUnchanged();
      return MemorySegment.ofArray(buffer).asSlice(0, byteCount);
    } catch (IOException e) {
      throw InputErrors.createUnreadable(file.location(), e);
    }
  }
}
