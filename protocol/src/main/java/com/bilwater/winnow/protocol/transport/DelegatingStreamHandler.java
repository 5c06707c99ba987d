package com.bilwater.winnow.protocol.transport;

import com.bilwater.winnow.core.error.Reason;
import java.lang.foreign.MemorySegment;

/** A handler that passes every event to another one, unless a subclass overrides that. */
public abstract class DelegatingStreamHandler<M> implements StreamHandler<M> {
  private final StreamHandler<M> handler;

  protected DelegatingStreamHandler(StreamHandler<M> handler) {
    this.handler = handler;
  }

  @Override
  public void handleOpen(MessageStream<M> stream) {
    handler.handleOpen(stream);
  }

  @Override
  public void handleHeader(M header) {
    handler.handleHeader(header);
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
  public void handleEnd(M trailer) {
    handler.handleEnd(trailer);
  }

  @Override
  public void handleReset(Reason reason) {
    handler.handleReset(reason);
  }
}
