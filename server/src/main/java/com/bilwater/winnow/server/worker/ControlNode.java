package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.task.WorkExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** The threads, clock and transport on which a worker process runs its {@link ControlRouter}. */
final class ControlNode implements ControlRouter.Node, AutoCloseable {

  /** Beyond this many listings, one that stalls gives up its input thread soon. */
  private static final int MAX_LONG_TIMEOUT_LISTINGS = 4;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final ActionLoop loop = new ActionLoop("control");
  private final AtomicInteger listingCount = new AtomicInteger();
  private final String ownAddress;
  private final Consumer<RelayMessage> localHandler;
  private final RpcClient<Message> client;
  private final MembershipAgent membership;
  private final WorkExecutor executor;
  private final ObjIntConsumer<DriverMessage.Report> reportConsumer;

  ControlNode(
      String ownAddress,
      Consumer<RelayMessage> localHandler,
      RpcClient<Message> client,
      MembershipAgent membership,
      WorkExecutor executor,
      ObjIntConsumer<DriverMessage.Report> reportConsumer) {
    this.ownAddress = ownAddress;
    this.localHandler = localHandler;
    this.client = client;
    this.membership = membership;
    this.executor = executor;
    this.reportConsumer = reportConsumer;
  }

  @Override
  public long getTimeMillis() {
    return MonotonicClock.getTimeMillis();
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    loop.scheduleAction(delayMillis, action);
  }

  @Override
  public void sendMessage(String address, RelayMessage message) {
    if (address.equals(ownAddress)) {
      loop.scheduleAction(0, () -> localHandler.accept(message));
    } else {
      client.sendMessage(address, message);
    }
  }

  @Override
  public CompletableFuture<Message> startCall(String address, Message request, long timeoutMillis) {
    return client.callAsync(address, request, Duration.ofMillis(timeoutMillis));
  }

  @Override
  public boolean isSuspect(String address) {
    return membership.isSuspect(address);
  }

  @Override
  public void runWithFreshView(Consumer<ClusterView> action) {
    membership.runWithFreshView(() -> action.accept(membership.getView()));
  }

  @Override
  public CompletableFuture<byte[]> startListing(ListingMessage.Query query) {
    listingCount.incrementAndGet();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return executor.listInput(
                query.work(), () -> listingCount.get() > MAX_LONG_TIMEOUT_LISTINGS);
          } finally {
            listingCount.decrementAndGet();
          }
        },
        runtime::startVirtualThread);
  }

  @Override
  public void postReport(DriverMessage.Report report, int encodedBytes) {
    reportConsumer.accept(report, encodedBytes);
  }

  @Override
  public void close() {
    loop.close();
  }
}
