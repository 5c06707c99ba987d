package com.bilwater.winnow.server.driver.cluster;

import com.bilwater.winnow.protocol.message.DriverProgress;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.RelayMessage;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.policy.ClusterView;
import java.util.List;
import java.util.function.Consumer;

/**
 * A driver's clock and network. No method blocks, and each callback runs later, exactly once, on
 * the driver's single thread; none runs after the driver has stopped.
 */
public interface DriverEnvironment {
  /** Returns a monotonic time. */
  long getTimeMillis();

  void scheduleAction(long delayMillis, Runnable action);

  /** Returns the worker that hosts the driver. */
  WorkerInfo getHost();

  /** Returns a view that is no older than the driver's assignment. */
  ClusterView getClusterView();

  /** Returns whether a leader has accepted the host's last heartbeat. */
  boolean isLeaderReachable();

  /** Returns the budget that the host's drivers share. Stopping a driver releases its part. */
  ListingBudget getListingBudget();

  DriverHeap getDriverHeap();

  /** Calls a worker. A timeout or a connection failure is a {@link Message.Unreachable} reply. */
  void callWorker(
      WorkerInfo worker, Message request, long timeoutMillis, Consumer<Message> onReply);

  /**
   * Sends one-way messages, which may be lost. Their reports arrive as {@link
   * DriverMessage.Report}s.
   */
  void sendToWorkers(List<RelayMessage.Envelope> envelopes);

  /** Uses another relay for the group of {@code worker}, which only a direct call has reached. */
  void avoidRelay(WorkerInfo worker);

  /**
   * Calls the leading coordinator. If none answers within a few seconds, the reply is {@link
   * Message.Unreachable}.
   */
  void callCoordinator(Message request, Consumer<Message> onReply);

  /** Sets what the host's next heartbeats report. */
  void reportProgress(DriverProgress progress);

  /** Removes the driver from its host. */
  void stopDriver();
}
