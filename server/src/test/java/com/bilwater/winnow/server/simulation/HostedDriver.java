package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.protocol.message.DriverMessage;
import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.JobAssignment;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.TaskMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.driver.JobDriver;
import com.bilwater.winnow.server.driver.cluster.DriverEnvironment;
import com.bilwater.winnow.server.driver.cluster.DriverHeap;
import com.bilwater.winnow.server.driver.cluster.DriverSettings;
import com.bilwater.winnow.server.driver.cluster.ListingBudget;
import com.bilwater.winnow.server.policy.ClusterView;
import com.bilwater.winnow.server.worker.relay.RelayTree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The real {@link JobDriver} on a simulated worker. Once stopped, the driver is unreachable. */
final class HostedDriver implements DriverEnvironment {
  static final DriverSettings SETTINGS =
      new DriverSettings(120_000, 1500, DriverSettings.DEFAULTS.requestLimits());

  private final SimulatedWorker host;
  private final JobAssignment assignment;
  private final Map<Long, Consumer<Message>> callbacks = new HashMap<>();
  private long lastCallbackId;
  private DriverProgress progress;
  @Nullable JobDriver driver;
  private boolean stopped;

  HostedDriver(SimulatedWorker host, JobAssignment assignment) {
    this.host = host;
    this.assignment = assignment;
    progress = DriverProgress.createInitial(assignment);
  }

  boolean isStarted() {
    return driver != null;
  }

  DriverProgress getProgress() {
    return progress;
  }

  void startDriver() {
    if (driver == null && !stopped) {
      driver =
          new JobDriver(assignment, host.cluster.algorithms, this, host.cluster.driverSettings);
      host.cluster.driverExecutor.accept(driver::start);
    }
  }

  void handleRequest(DriverMessage.Request request, Consumer<Message> onReply) {
    Message[] reply = new Message[1];
    host.cluster.driverExecutor.accept(() -> reply[0] = driver.handleRequest(request));
    onReply.accept(reply[0]);
  }

  void handleReport(DriverMessage.Report report) {
    if (report instanceof DriverMessage.StageReport stageReport) {
      host.cluster.reportListener.accept(stageReport);
    }
    host.cluster.driverExecutor.accept(() -> driver.handleReport(report));
  }

  private Consumer<Message> registerCallback(Consumer<Message> callback) {
    long callbackId = ++lastCallbackId;
    callbacks.put(callbackId, callback);
    return message -> {
      if (!stopped) {
        host.cluster.driverExecutor.accept(() -> callbacks.remove(callbackId).accept(message));
      }
    };
  }

  void handleDisconnect(String address) {
    if (driver != null) {
      host.cluster.driverExecutor.accept(() -> driver.handleDisconnect(address));
    }
  }

  private void observeLaunches(Message request) {
    if (request instanceof TaskMessage.RunStage update) {
      update
          .started()
          .forEach(attempt -> host.cluster.launchListener.accept(update.lease(), attempt));
    }
  }

  @Override
  public void avoidRelay(WorkerInfo worker) {
    host.control.router.getTree().recordLoss(worker.address());
  }

  @Override
  public long getTimeMillis() {
    return host.loop.getTimeMillis();
  }

  @Override
  public void scheduleAction(long delayMillis, Runnable action) {
    Consumer<Message> callback = registerCallback(_ -> action.run());
    host.scheduleAction(delayMillis, () -> callback.accept(new Message.Ack()));
  }

  @Override
  public WorkerInfo getHost() {
    return host.info;
  }

  @Override
  public ClusterView getClusterView() {
    return host.view.cluster();
  }

  @Override
  public boolean isLeaderReachable() {
    return host.leaderReachable;
  }

  @Override
  public DriverHeap getDriverHeap() {
    return host.driverHeap;
  }

  @Override
  public ListingBudget getListingBudget() {
    return host.listingBudget;
  }

  @Override
  public void callWorker(
      WorkerInfo worker, Message request, long timeoutMillis, Consumer<Message> onReply) {
    observeLaunches(request);
    host.control.awaitReply(
        RelayTree.requiresDirectCall(request)
            ? host.control.startCall(worker.address(), request, timeoutMillis)
            : host.control
                .router
                .getTree()
                .callWorker(getClusterView(), worker.address(), request, timeoutMillis),
        registerCallback(onReply)
            .andThen(
                reply -> {
                  if (reply instanceof DriverMessage.StageReport report && !stopped) {
                    host.cluster.reportListener.accept(report);
                  } else if (reply instanceof Message.Unreachable) {
                    host.health.prober.recordFailedCall(worker.address());
                  }
                }));
  }

  @Override
  public void sendToWorkers(List<RelayMessage.Envelope> envelopes) {
    envelopes.forEach(envelope -> observeLaunches(Message.decodeMessage(envelope.payload())));
    host.control.router.getTree().scatterMessages(getClusterView(), envelopes);
  }

  @Override
  public void callCoordinator(Message request, Consumer<Message> onReply) {
    host.callCoordinator(request, registerCallback(onReply));
  }

  @Override
  public void reportProgress(DriverProgress newProgress) {
    if (!newProgress.phase().equals(progress.phase())
        || !Objects.equals(newProgress.waitingFor(), progress.waitingFor())) {
      host.loop.logEvent(host.address, newProgress);
    }
    progress = newProgress;
  }

  @Override
  public void stopDriver() {
    stopped = true;
    driver = null;
    callbacks.clear();
    host.listingBudget.releaseReservation(assignment.lease());
    host.driverHeap.releaseReservation(assignment.lease());
    host.drivers.remove(assignment.lease());
  }
}
