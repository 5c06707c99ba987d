package com.bilwater.winnow.server.worker.dispatch;

import static java.util.Objects.requireNonNull;

import com.bilwater.winnow.protocol.message.DispatchMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests in batches, with one batch in flight per address. So a worker has one connection
 * to a driver's host, and a busy host gets fewer and larger messages. Thread-safe.
 */
final class CallBatcher {
  /** Bounds the heap of the batches that a host receives at once. A larger request goes alone. */
  private static final int MAX_BATCH_BYTES = 32 << 10;

  /** A larger request would delay the others of a dispatcher, and is sent directly. */
  static final int MAX_DISPATCHED_BYTES = 256 << 10;

  /** A timeout closes the connection, so a short one adds handshakes to an overloaded host. */
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  @SuppressWarnings("ArrayRecordComponent")
  private record Call(byte[] request, CompletableFuture<Message> reply) {}

  private final RpcClient<Message> client;

  /** The waiting calls of each address that has a batch in flight. */
  private final Map<String, Queue<Call>> queuesByAddress = new HashMap<>();

  CallBatcher(RpcClient<Message> client) {
    this.client = client;
  }

  /** Returns the reply. The request is dropped if that future completes before it is sent. */
  CompletableFuture<Message> sendRequest(String address, byte[] request) {
    Call call = new Call(request, new CompletableFuture<>());
    synchronized (this) {
      Queue<Call> queue = queuesByAddress.get(address);
      if (queue != null) {
        queue.add(call);
        return call.reply();
      }
      queuesByAddress.put(address, new ArrayDeque<>());
    }
    sendBatch(address, List.of(call));
    return call.reply();
  }

  private void sendBatch(String address, List<Call> calls) {
    Message batch = new DispatchMessage.Batch(calls.stream().map(Call::request).toList());
    var _ =
        client
            .callAsync(address, batch, TIMEOUT)
            .whenComplete((reply, failure) -> finishBatch(address, calls, reply, failure));
  }

  private void finishBatch(
      String address, List<Call> calls, @Nullable Message reply, @Nullable Throwable failure) {
    List<Call> nextCalls = takeCalls(address);
    if (!nextCalls.isEmpty()) {
      sendBatch(address, nextCalls);
    }
    for (int index = 0; index < calls.size(); index++) {
      CompletableFuture<Message> future = calls.get(index).reply();
      if (reply instanceof DispatchMessage.Batch(List<byte[]> replies)) {
        future.complete(Message.decodeMessage(replies.get(index)));
      } else if (reply != null) {
        future.complete(reply);
      } else {
        future.completeExceptionally(failure);
      }
    }
  }

  private synchronized List<Call> takeCalls(String address) {
    Queue<Call> queue = requireNonNull(queuesByAddress.get(address));
    queue.removeIf(call -> call.reply().isDone());
    List<Call> calls = new ArrayList<>();
    int byteCount = 0;
    while (!queue.isEmpty()
        && (calls.isEmpty() || byteCount + queue.element().request().length <= MAX_BATCH_BYTES)) {
      calls.add(queue.remove());
      byteCount += calls.getLast().request().length;
    }
    if (calls.isEmpty()) {
      queuesByAddress.remove(address);
    }
    return calls;
  }
}
