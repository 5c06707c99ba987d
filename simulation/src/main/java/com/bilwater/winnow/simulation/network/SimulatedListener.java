package com.bilwater.winnow.simulation.network;

import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSocket;
import com.bilwater.winnow.simulation.scheduler.ProcessState;
import com.bilwater.winnow.simulation.scheduler.WaitQueue;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;

/** A port with an unbounded backlog of established connections. */
final class SimulatedListener implements StreamListener {
  private final NetworkHost host;
  private final ProcessState owner;
  private final int port;
  private final Queue<SimulatedSocket> backlog = new ArrayDeque<>();
  private final WaitQueue acceptors = new WaitQueue();
  private boolean open = true;

  SimulatedListener(NetworkHost host, ProcessState owner, int port) {
    this.host = host;
    this.owner = owner;
    this.port = port;
  }

  @Override
  public int getPort() {
    return port;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public StreamSocket acceptSocket() throws IOException {
    if (!acceptors.waitUntil(() -> !open || !backlog.isEmpty())) {
      close();
      throw new ClosedByInterruptException();
    } else if (!open) {
      throw new ClosedChannelException();
    }
    return backlog.remove();
  }

  @Override
  public void close() {
    open = false;
    host.removeListener(this);
    backlog.forEach(SimulatedSocket::close);
    backlog.clear();
    acceptors.signalThreads();
  }

  ProcessState getOwner() {
    return owner;
  }

  void addSocket(SimulatedSocket socket) {
    backlog.add(socket);
    acceptors.signalThreads();
  }
}
