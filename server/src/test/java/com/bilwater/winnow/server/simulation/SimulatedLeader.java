package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.core.error.Reason;
import com.bilwater.winnow.protocol.api.ReplicatedSettings;
import com.bilwater.winnow.protocol.message.Message;
import com.bilwater.winnow.protocol.message.WorkerInfo;
import com.bilwater.winnow.server.coordinator.catalog.CatalogRecord;
import com.bilwater.winnow.server.coordinator.catalog.LogTime;
import com.bilwater.winnow.server.coordinator.leader.Leader;
import com.bilwater.winnow.server.coordinator.leader.LeaderSettings;
import com.bilwater.winnow.server.coordinator.term.LeaderEnvironment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * One term of the real {@link Leader}. The log is a model: records commit in order after a delay,
 * and a failover commits an arbitrary prefix of those in flight without acknowledging them.
 */
final class SimulatedLeader extends SimulatedProcess implements LeaderEnvironment {
  static final String ADDRESS = "coordinator";
  static final LeaderSettings SETTINGS =
      new LeaderSettings("1.0", new ReplicatedSettings(1, Long.MAX_VALUE, 1000, 10_000), 40 << 20);

  private record Entry(CatalogRecord record, LogTime time, Consumer<Reason> onApplied) {}

  final Leader leader;
  private final Deque<Entry> uncommittedRecords = new ArrayDeque<>();

  SimulatedLeader(SimulatedCluster cluster) {
    this(cluster, SETTINGS.maxCatalogBytes());
  }

  SimulatedLeader(SimulatedCluster cluster, long maxCatalogBytes) {
    super(cluster, ADDRESS);
    var settings =
        new LeaderSettings(SETTINGS.version(), SETTINGS.initialSettings(), maxCatalogBytes);
    leader = new Leader(cluster.catalog, settings, SyntheticAlgorithm.REGISTRY, this);
    cluster.network.bindProcess(this);
    runChecks();
  }

  private void runChecks() {
    scheduleAction(Leader.CHECK_INTERVAL_MILLIS, this::runChecks);
    cluster.leaderExecutor.accept(leader::runChecks);
  }

  @Override
  void handleRequest(Message request, Consumer<Message> onReply) {
    cluster.leaderExecutor.accept(() -> leader.handleRequest(request, onReply));
  }

  @Override
  void killProcess() {
    super.killProcess();
    while (!uncommittedRecords.isEmpty() && loop.drawBoolean(0.6)) {
      Entry entry = uncommittedRecords.remove();
      var _ = cluster.checker.applyRecord(entry.record(), entry.time());
    }
  }

  @Override
  public long getTimeMillis() {
    return loop.getTimeMillis();
  }

  @Override
  public long getWallClockMillis() {
    return loop.getTimeMillis();
  }

  @Override
  public void appendRecord(CatalogRecord record, LogTime time, Consumer<Reason> onApplied) {
    uncommittedRecords.add(new Entry(record, time, onApplied));
    scheduleAction(loop.drawLogUniform(2, 30), this::commitNextRecord);
  }

  private void commitNextRecord() {
    Entry entry = uncommittedRecords.remove();
    entry.onApplied().accept(cluster.checker.applyRecord(entry.record(), entry.time()));
  }

  @Override
  public void callWorker(
      WorkerInfo worker, Message request, long timeoutMillis, Consumer<Message> onReply) {
    callNode(worker.address(), request, timeoutMillis, onReply);
  }
}
