package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.ListingMessage;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.worker.ControlRouter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs the real {@link ControlRouter} on a simulated worker. */
final class SimulatedControl implements ControlRouter.Node {
  final ControlRouter router;

  /** The actions that wait for the view of the next heartbeat. */
  final List<Consumer<ClusterView>> viewActions = new ArrayList<>();

  private final SimulatedWorker worker;

  SimulatedControl(SimulatedWorker worker) {
    this.worker = worker;
    router = new ControlRouter(worker.info, worker.cluster.relayLimits, this, worker.executor);
  }

  @Override
  public long getTimeMillis() {
    return worker.loop.getTimeMillis();
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    worker.scheduleAction(delayMillis, action);
  }

  @Override
  public void sendMessage(String address, RelayMessage message) {
    worker.cluster.network.sendMessage(worker, address, message, () -> handleDisconnect(address));
  }

  private void handleDisconnect(String address) {
    List.copyOf(worker.drivers.values()).forEach(driver -> driver.handleDisconnect(address));
  }

  @Override
  public CompletableFuture<Message> startCall(String address, Message request, long timeoutMillis) {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    worker.cluster.network.sendRequest(worker, address, request, timeoutMillis, reply::complete);
    return reply;
  }

  @Override
  public boolean isSuspect(String address) {
    return worker.isSuspect(address);
  }

  /** Passes the reply on in an event, because a future would hide a violated invariant. */
  void awaitReply(CompletableFuture<Message> reply, Consumer<Message> onReply) {
    var _ = reply.thenAccept(message -> worker.scheduleAction(0, () -> onReply.accept(message)));
  }

  @Override
  public void runWithFreshView(Consumer<ClusterView> action) {
    viewActions.add(action);
    worker.requestHeartbeat();
  }

  @Override
  public CompletableFuture<byte[]> startListing(ListingMessage.Query query) {
    WorkEvaluator evaluator =
        new WorkEvaluator(worker, worker.cluster.getJob(query.lease().jobId()));
    return CompletableFuture.supplyAsync(
        () -> evaluator.evaluateWork(query.work()).summary(),
        listing -> worker.scheduleWork(1 + worker.loop.random.nextInt(10), listing));
  }

  @Override
  public void postReport(DriverMessage.Report report, int encodedBytes) {
    HostedDriver driver = worker.drivers.get(report.lease());
    if (driver != null && driver.isStarted()) {
      driver.handleReport(report);
    }
  }
}
