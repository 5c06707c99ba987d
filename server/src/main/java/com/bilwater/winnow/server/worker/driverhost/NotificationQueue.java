package com.bilwater.winnow.server.worker.driverhost;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskOutput;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Bounds the heap of the task summaries that wait for the drivers' thread. Beyond a first limit a
 * sender gets its reply only when its notification is applied, which delays its next batch. Beyond
 * a second, the notification is dropped and the driver polls the attempt. Thread-safe.
 */
final class NotificationQueue {
  private final ExecutorService eventLoop;
  private final long maxAcknowledgedBytes;
  private final long maxQueuedBytes;
  private final AtomicLong queuedBytes = new AtomicLong();

  NotificationQueue(ExecutorService eventLoop, long heapBytes) {
    this.eventLoop = eventLoop;
    maxAcknowledgedBytes = heapBytes / 64;
    maxQueuedBytes = heapBytes / 12;
  }

  /** Runs {@code applyAction} or {@code pollAction} on the event loop, and returns the reply. */
  Future<Message> postNotification(
      DriverMessage.AttemptFinished notification,
      Supplier<Message> applyAction,
      Runnable pollAction) {
    TaskOutput output = notification.status().output();
    int byteCount = output == null ? 0 : output.summary().length;
    long earlierBytes = queuedBytes.getAndAdd(byteCount);
    if (earlierBytes > maxQueuedBytes) {
      queuedBytes.addAndGet(-byteCount);
      eventLoop.execute(pollAction);
      return CompletableFuture.completedFuture(
          new Message.Failure(
              new Reason(
                  ErrorCode.CLUSTER_UNAVAILABLE,
                  "The driver is busy and will poll " + notification.status().attemptId())));
    }
    Future<Message> reply =
        eventLoop.submit(
            () -> {
              queuedBytes.addAndGet(-byteCount);
              return applyAction.get();
            });
    return earlierBytes > maxAcknowledgedBytes
        ? reply
        : CompletableFuture.completedFuture(new Message.Ack());
  }
}
