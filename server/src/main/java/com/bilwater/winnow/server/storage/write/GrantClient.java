package com.bilwater.winnow.server.storage.write;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.core.error.WinnowException;
import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.Message.Failure;
import com.bilwater.winnow.protocol.message.WriteGrant;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.storage.store.Waits;
import java.time.Duration;

/** Asks the job's driver for another grant. */
public final class GrantClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_DRIVER_OUTAGE = Duration.ofSeconds(20);
  private static final int MAX_REFUSED_CONNECTIONS = 3;
  private static final long MAX_RETRY_DELAY_MILLIS = 32;

  private final String driverAddress;

  private final Runnable cancellationCheck;
  private final RpcClient<Message> rpcClient;

  public GrantClient(
      String driverAddress, Runnable cancellationCheck, RpcClient<Message> rpcClient) {

    this.driverAddress = driverAddress;

    this.cancellationCheck = cancellationCheck;
    this.rpcClient = rpcClient;
  }

  /** Repeats the request while the driver defers it, and for a bounded time without a reply. */
  WriteGrant requestGrant(DriverMessage.RequestGrant request) {
    long lastReplyNanos = NodeRuntime.getCurrent().getTimeNanos();
    int refusedCount = 0;
    for (long delayMillis = 1; ; delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
      cancellationCheck.run();
      try {
        Message reply = rpcClient.call(driverAddress, request, REQUEST_TIMEOUT);
        if (reply instanceof DriverMessage.GrantIssued(WriteGrant grant)) {
          return grant;
        } else if (reply instanceof Failure(Reason reason)) {
          throw new WinnowException(reason);
        }
        lastReplyNanos = NodeRuntime.getCurrent().getTimeNanos();
      } catch (TransportException e) {
        Waits.checkInterrupt(e);
        refusedCount += e.getKind() == TransportException.Kind.CONNECTION_REFUSED ? 1 : 0;
        if (refusedCount == MAX_REFUSED_CONNECTIONS
            || NodeRuntime.getCurrent().getTimeNanos() - lastReplyNanos
                > MAX_DRIVER_OUTAGE.toNanos()) {
          throw new WinnowException(
              ErrorCode.CLUSTER_UNAVAILABLE,
              "The job's driver is unreachable: " + e.getMessage(),
              e);
        }
      }
      Waits.sleepMillis(delayMillis);
    }
  }
}
