package com.bilwater.winnow.server.worker.task;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.input.InputFile;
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

/**
 * Serves the input parts on a worker's own disk. Bytes are sent only if the file has its listed
 * version before and after they are read.
 */
public final class PartStreamHandler {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final int MAX_PLATFORM_THREADS = 32;

  private final InputStore store;
  private final InputCallExecutor calls;
  private final ElasticExecutor threads = new ElasticExecutor("part-read");

  public PartStreamHandler(InputStore store, InputCallExecutor calls) {
    this.store = store;
    this.calls = calls;
  }

  /** Never blocks. */
  public StreamHandler<Message> acceptStream(
      TaskMessage.ReadPart request, MessageStream<Message> stream) {
    return new StreamHandler<>() {
      @Override
      public void handleCredit(long byteCount, long recordCount) {
        threads.executeAction(() -> answerCredit(request, byteCount, stream), MAX_PLATFORM_THREADS);
      }

      @Override
      public void handleEnd(Message trailer) {}

      @Override
      public void handleReset(Reason reason) {}
    };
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
