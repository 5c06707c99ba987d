package com.bilwater.winnow.server.simulation;

import com.bilwater.winnow.protocol.message.Message;
import java.util.function.Consumer;

/** One run of a node's process. Its events are delayed by a pause and dropped after a kill. */
abstract class SimulatedProcess {
  final SimulatedCluster cluster;
  final EventLoop loop;
  final String address;
  private boolean alive = true;
  private long pausedUntilMillis;

  SimulatedProcess(SimulatedCluster cluster, String address) {
    this.cluster = cluster;
    this.address = address;
    loop = cluster.loop;
  }

  /** Handles a request. A {@link WinnowException} becomes a failure reply. */
  abstract void handleRequest(Message request, Consumer<Message> onReply);

  final boolean isAlive() {
    return alive;
  }

  final boolean isPaused() {
    return loop.getTimeMillis() < pausedUntilMillis;
  }

  void killProcess() {
    alive = false;
  }

  final void pauseProcess(long durationMillis) {
    pausedUntilMillis = Math.max(pausedUntilMillis, loop.getTimeMillis() + durationMillis);
  }

  public final void scheduleAction(long delayMillis, Runnable action) {
    loop.scheduleAction(delayMillis, () -> runAction(action));
  }

  final void runAction(Runnable action) {
    if (alive && isPaused()) {
      // Threads resume in any order.
      scheduleAction(pausedUntilMillis - loop.getTimeMillis() + loop.random.nextInt(5), action);
    } else if (alive) {
      action.run();
    }
  }

  public void callNode(
      String targetAddress, Message request, long timeoutMillis, Consumer<Message> onReply) {
    cluster.network.sendRequest(this, targetAddress, request, timeoutMillis, onReply);
  }
}
