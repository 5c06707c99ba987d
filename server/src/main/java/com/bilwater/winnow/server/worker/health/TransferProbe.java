package com.bilwater.winnow.server.worker.health;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.ProbePlan;
import com.bilwater.winnow.protocol.transport.MessageStream;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.StreamHandler;
import com.bilwater.winnow.protocol.transport.StreamPriority;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;

/** Both ends of a stream of zeros, whose duration shows the rate of a link. Never blocks. */
public final class TransferProbe {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final MemorySegment ZEROS = MemorySegment.ofArray(new byte[CHUNK_BYTES]);
  private static final MemorySegment DISCARDED_BYTES = MemorySegment.ofArray(new byte[CHUNK_BYTES]);
  private static final Reason ABANDONED = new Reason(ErrorCode.CANCELLED, "The probe has ended");

  private TransferProbe() {}

  /** Returns whether all bytes have arrived. Completing the future earlier ends the transfer. */
  static CompletableFuture<Boolean> fetchBytes(
      RpcClient<Message> client, String address, int byteCount) {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    openStream(client, address, new Message.Probe(byteCount), outcome, true);
    return outcome;
  }

  /** The first stream may find a connection of the peer's earlier process. */
  private static void openStream(
      RpcClient<Message> client,
      String address,
      Message.Probe probe,
      CompletableFuture<Boolean> outcome,
      boolean repeatable) {
    MessageStream<Message> stream =
        client.openStream(
            address,
            probe,
            StreamPriority.TASK,
            Long.MAX_VALUE,
            new StreamHandler<>() {
              @Override
              public void handleOpen(MessageStream<Message> opened) {
                for (int count = countChunks(probe); count > 0; count--) {
                  opened.grantCredit(DISCARDED_BYTES, 0);
                }
              }

              @Override
              public void handleEnd(Message trailer) {
                outcome.complete(true);
              }

              @Override
              public void handleReset(Reason reason) {
                if (repeatable && !outcome.isDone()) {
                  openStream(client, address, probe, outcome, false);
                } else {
                  outcome.complete(false);
                }
              }
            });
    var _ = outcome.whenComplete((_, _) -> stream.resetStream(ABANDONED));
  }

  /** Answers a peer's probe. */
  public static StreamHandler<Message> acceptStream(
      Message.Probe probe, MessageStream<Message> stream) {
    return new StreamHandler<>() {
      private int remainingCount = countChunks(probe);

      @Override
      public void handleCredit(long byteCount, long recordCount) {
        if (stream.trySendPages(ZEROS, 0, () -> {}) && --remainingCount == 0) {
          stream.endStream(new Message.Ack());
        }
      }

      @Override
      public void handleEnd(Message trailer) {}

      @Override
      public void handleReset(Reason reason) {}
    };
  }

  private static int countChunks(Message.Probe probe) {
    return Math.clamp(probe.byteCount(), CHUNK_BYTES, ProbePlan.LARGE_TRANSFER_BYTES) / CHUNK_BYTES;
  }
}
