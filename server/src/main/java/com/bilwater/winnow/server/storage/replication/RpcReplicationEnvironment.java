package com.bilwater.winnow.server.storage.replication;

import com.bilwater.winnow.core.error.ErrorCode;
import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.message.BlockMessage;
import com.bilwater.winnow.protocol.message.JobActivity;
import com.bilwater.winnow.protocol.message.JobLease;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.transport.ElasticExecutor;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.CallFailures;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.storage.store.StorageEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs a worker's {@link OutputReplicator} on a thread of its own. Its requests to that worker
 * itself, which fsync first replicas, bypass the network.
 */
public final class RpcReplicationEnvironment implements ReplicationEnvironment, AutoCloseable {
  private static final int MAX_PLATFORM_THREADS = 8;

  /** Serves a request to this worker, and may block. */
  @FunctionalInterface
  public interface LocalStore {
    Message storeBlock(BlockMessage.StoreBlock request) throws IOException;
  }

  private final LocalStore localStore;
  private final ElasticExecutor localThreads = new ElasticExecutor("local-store");
  private final RpcClient<Message> client;
  private final StorageEnvironment environment;
  private final ScheduledExecutorService eventLoop =
      NodeRuntime.getCurrent().startEventLoop("output-replication");

  public RpcReplicationEnvironment(
      RpcClient<Message> client, StorageEnvironment environment, LocalStore localStore) {
    this.localStore = localStore;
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
    if (request instanceof TaskMessage.StoreOutput store
        && address.equals(environment.getAddress())) {
      var _ =
          CompletableFuture.supplyAsync(
                  () -> storeLocally(store.request()),
                  action -> localThreads.executeAction(action, MAX_PLATFORM_THREADS))
              .thenAcceptAsync(onReply, eventLoop);
      return;
    }
    var _ =
        client
            .callAsync(address, request, Duration.ofMillis(timeoutMillis))
            .exceptionally(CallFailures::convertFailure)
            .thenAcceptAsync(onReply, eventLoop);
  }

  private Message storeLocally(BlockMessage.StoreBlock request) {
    try {
      return localStore.storeBlock(request);
    } catch (IOException | RuntimeException e) {
      return new Message.Failure(new Reason(ErrorCode.INTERNAL_ERROR, e.toString()));
    }
  }

  @Override
  public boolean isSuspect(String address) {
    return environment.isSuspect(address) || environment.isDegraded(address);
  }

  @Override
  public JobActivity getActivity(JobLease lease) {
    return environment.getActivity(lease);
  }

  @Override
  public void close() {
    eventLoop.shutdownNow();
  }
}
