package com.bilwater.winnow.server.storage.read;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.MessageStream;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Answers the credits of a stream from a thread that may wait. One thread uses it at a time. */
public final class PageSender {
  private final MessageStream<Message> stream;
  private final Semaphore sentParts = new Semaphore(0);
  private boolean accepted;

  public PageSender(MessageStream<Message> stream) {
    this.stream = stream;
  }

  /**
   * Sends {@code bytes} with the frames around them in one write, and waits until the transport has
   * taken them. Returns false if the stream is closed.
   *
   * @param recordCount that of the credit's pages, or -1 if more parts follow
   */
  public boolean sendPart(
      @Nullable Message header, MemorySegment bytes, long recordCount, boolean ending) {
    stream.batchFrames(
        () -> {
          if (header != null) {
            stream.sendHeader(header);
          }
          accepted =
              recordCount < 0
                  ? stream.trySendPart(bytes, sentParts::release)
                  : stream.trySendPages(bytes, recordCount, sentParts::release);
          if (ending) {
            stream.endStream(new Message.Ack());
          }
        });
    if (accepted) {
      // The transport closes a connection whose peer has stopped, which also ends this wait.
      sentParts.acquireUninterruptibly();
    }
    return accepted;
  }
}
