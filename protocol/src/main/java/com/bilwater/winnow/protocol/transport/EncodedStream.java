package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.core.error.Reason;
import java.lang.foreign.MemorySegment;

/** A {@link WireStream} whose messages are of type {@code M}. */
record EncodedStream<M>(Class<M> messageType, MessageStream<byte[]> stream)
    implements MessageStream<M> {
  @Override
  public StreamPriority getPriority() {
    return stream.getPriority();
  }

  @Override
  public Object getConnectionKey() {
    return stream.getConnectionKey();
  }

  @Override
  public void sendHeader(M header) {
    stream.sendHeader(RecordCodec.encode(messageType, header));
  }

  @Override
  public void grantCredit(MemorySegment buffer, long recordCount) {
    stream.grantCredit(buffer, recordCount);
  }

  @Override
  public boolean trySendPages(MemorySegment pages, long recordCount, Runnable onSent) {
    return stream.trySendPages(pages, recordCount, onSent);
  }

  @Override
  public boolean trySendPart(MemorySegment bytes, Runnable onSent) {
    return stream.trySendPart(bytes, onSent);
  }

  @Override
  public void endStream(M trailer) {
    stream.endStream(RecordCodec.encode(messageType, trailer));
  }

  @Override
  public void resetStream(Reason reason) {
    stream.resetStream(reason);
  }

  @Override
  public void batchFrames(Runnable action) {
    stream.batchFrames(action);
  }

  /** Returns a handler that decodes this stream's messages for {@code handler}. */
  StreamHandler<byte[]> wrapHandler(StreamHandler<M> handler) {
    return new StreamHandler<>() {
      @Override
      public void handleOpen(MessageStream<byte[]> opened) {
        handler.handleOpen(EncodedStream.this);
      }

      @Override
      public void handleHeader(byte[] header) {
        handler.handleHeader(RecordCodec.decode(messageType, header));
      }

      @Override
      public void handleCredit(long byteCount, long recordCount) {
        handler.handleCredit(byteCount, recordCount);
      }

      @Override
      public void handlePages(MemorySegment pages, long recordCount) {
        handler.handlePages(pages, recordCount);
      }

      @Override
      public void handleEnd(byte[] trailer) {
        handler.handleEnd(RecordCodec.decode(messageType, trailer));
      }

      @Override
      public void handleReset(Reason reason) {
        handler.handleReset(reason);
      }
    };
  }
}
