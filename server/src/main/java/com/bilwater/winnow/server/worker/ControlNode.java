package com.bilwater.winnow.server.worker;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.node.MonotonicClock;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.worker.membership.MembershipAgent;
import com.bilwater.winnow.server.worker.task.WorkExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads, clock and transport on which a worker process runs its {@link ControlRouter}. */
final class ControlNode implements ControlRouter.Node, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlNode.class);

  /** Beyond this many listings, one that stalls gives up its input thread soon. */
  private static final int MAX_LONG_TIMEOUT_LISTINGS = 4;

  private final NodeRuntime runtime = NodeRuntime.getCurrent();
  private final ScheduledExecutorService timer = runtime.startEventLoop("control");
  private final AtomicInteger listingCount = new AtomicInteger();
  private final RpcClient<Message> client;
  private final MembershipAgent membership;
  private final WorkExecutor executor;
  private final ObjIntConsumer<DriverMessage.Report> reportConsumer;

  ControlNode(
      RpcClient<Message> client,
      MembershipAgent membership,
      WorkExecutor executor,
      ObjIntConsumer<DriverMessage.Report> reportConsumer) {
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
    try {
      var _ = timer.schedule(() -> runAction(action), delayMillis, TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException _) {
      // The worker is closing.
    }
  }

  private static void runAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      LOG.error("Handling a control message failed", e);
    }
  }

  @Override
  public void sendMessage(String address, Message message) {
    client.sendMessage(address, message);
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
    timer.shutdownNow();
  }
}
