package com.bilwater.winnow.server.storage.write;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.core.round.OutputKind;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.Message.Failure;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.replication.AttemptOwner;
import com.bilwater.winnow.server.storage.replication.GrantCursor;
import com.bilwater.winnow.server.storage.store.Waits;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Asks the job's driver for another grant. */
public final class GrantClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_DRIVER_OUTAGE = Duration.ofSeconds(20);
  private static final Duration TAKEOVER_POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_REFUSED_CONNECTIONS = 3;
  private static final long MAX_RETRY_DELAY_MILLIS = 32;

  private final Runnable cancellationCheck;
  private final RpcClient<Message> rpcClient;

  public GrantClient(Runnable cancellationCheck, RpcClient<Message> rpcClient) {
    this.cancellationCheck = cancellationCheck;
    this.rpcClient = rpcClient;
  }

  /**
   * Repeats the request while the driver defers it. If the driver is gone, a transferable attempt
   * waits a bounded time for a successor. The cursor still has no grant if one takes over just
   * after the reply.
   */
  void requestGrant(GrantCursor cursor, OutputKind kind) {
    long lastReplyNanos = NodeRuntime.getCurrent().getTimeNanos();
    int refusedCount = 0;
    for (long delayMillis = 1; ; delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
      cancellationCheck.run();
      AttemptOwner.Driver driver = cursor.getDriver();
      Message reply = callDriver(cursor, driver, cursor.createRequest(driver, kind));
      long nowNanos = NodeRuntime.getCurrent().getTimeNanos();
      refusedCount += reply.equals(new Message.Unreachable(false)) ? 1 : 0;
      if (reply instanceof DriverMessage.GrantIssued(WriteGrant grant)) {
        cursor.addGrant(driver, grant);
        return;
      } else if (reply instanceof Failure(Reason reason)
          && !(reason.code() == ErrorCode.STALE_EPOCH && cursor.isTransferable())) {
        throw new WinnowException(reason);
      } else if (reply instanceof DriverMessage.GrantDeferred
          || !driver.equals(cursor.getDriver())) {
        lastReplyNanos = nowNanos;
      } else if (nowNanos - lastReplyNanos > MAX_DRIVER_OUTAGE.toNanos()
          || (refusedCount >= MAX_REFUSED_CONNECTIONS && !cursor.isTransferable())) {
        throw new WinnowException(
            ErrorCode.CLUSTER_UNAVAILABLE,
            "The job's driver on "
                + driver.address()
                + " is unreachable, and no successor has taken over");
      } else {
        Waits.sleepMillis(TAKEOVER_POLL_INTERVAL.toMillis());
      }
      Waits.sleepMillis(delayMillis);
    }
  }

  /** Stops waiting for a silent {@code driver} once it has been replaced. */
  private Message callDriver(GrantCursor cursor, AttemptOwner.Driver driver, Message request) {
    CompletableFuture<Message> call =
        rpcClient.callAsync(driver.address(), request, REQUEST_TIMEOUT);

    CompletableFuture<Message> reply =
        call.exceptionally(failure -> new Message.Unreachable(!isRefusal(failure)));
    while (!Waits.awaitCompletion(reply, TAKEOVER_POLL_INTERVAL)) {
      cancellationCheck.run();
      if (!driver.equals(cursor.getDriver())) {
        call.cancel(false);
        return new Message.Unreachable(true);
      }
    }
    return reply.resultNow();
  }

  private static boolean isRefusal(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof TransportException cause
        && cause.getKind() == TransportException.Kind.CONNECTION_REFUSED;
  }
}
