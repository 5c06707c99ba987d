package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.CallFailures;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs a worker's {@link OutputReplicator} on a thread of its own. */
public final class RpcReplicationEnvironment implements ReplicationEnvironment, AutoCloseable {
  private final RpcClient<Message> client;
  private final StorageEnvironment environment;
  private final ScheduledExecutorService eventLoop =
      NodeRuntime.getCurrent().startEventLoop("output-replication");

  public RpcReplicationEnvironment(RpcClient<Message> client, StorageEnvironment environment) {
    this.client = client;
    this.environment = environment;
  }

  @Override
  public long getTimeMillis() {
    return MonotonicClock.getTimeMillis();
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    var _ = eventLoop.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void callNode(
      String address, Message request, long timeoutMillis, Consumer<Message> onReply) {
    var _ =
        client
            .callAsync(address, request, Duration.ofMillis(timeoutMillis))
            .exceptionally(CallFailures::convertFailure)
            .thenAcceptAsync(onReply, eventLoop);
  }

  @Override
  public boolean isSuspect(String address) {
    return environment.isSuspect(address) || environment.isDegraded(address);
  }

  @Override
  public void close() {
    eventLoop.shutdownNow();
  }
}
