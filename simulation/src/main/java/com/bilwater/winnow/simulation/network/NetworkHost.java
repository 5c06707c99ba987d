package com.bilwater.winnow.simulation.network;

import com.bilwater.winnow.runtime.StreamListener;
import com.bilwater.winnow.runtime.StreamSelector;
import com.bilwater.winnow.runtime.StreamSocket;
import com.bilwater.winnow.simulation.scheduler.ProcessState;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The network interface and the sockets of one machine. */
public final class NetworkHost {
  public static final long DEFAULT_BYTES_PER_SECOND = 1_250_000_000;

  private static final int FIRST_EPHEMERAL_PORT = 32_768;
  private static final Set<String> LOCAL_NAMES = Set.of("localhost", "127.0.0.1", "0.0.0.0");

  private final SimulatedNetwork network;
  private final String name;
  private final Map<Integer, SimulatedListener> listenersByPort = new TreeMap<>();

  /** Includes closed sockets until their last segment has arrived. */
  private final Set<SimulatedSocket> sockets = new LinkedHashSet<>();

  private boolean poweredOn = true;
  private long bytesPerSecond = DEFAULT_BYTES_PER_SECOND;
  private long sendEndNanos;
  private long receiveEndNanos;
  private long sentBytes;

  NetworkHost(SimulatedNetwork network, String name) {
    this.network = network;
    this.name = name;
  }

  public String getName() {
    return name;
  }

  /** Sets the rate in each direction, which all connections share. It is 10 Gbit/s at first. */
  public void setBandwidth(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Resets both ends of every established connection of this host. */
  public void resetConnections() {
    List.copyOf(sockets).forEach(SimulatedSocket::resetConnection);
  }

  public long getSentBytes() {
    return sentBytes;
  }

  /** Listens on the port of {@code address}, for the process {@code owner}. */
  public StreamListener openListener(ProcessState owner, InetSocketAddress address)
      throws BindException {
    int port = address.getPort();
    if (!equals(resolveHost(address))) {
      throw new BindException("Cannot assign requested address");
    } else if (listenersByPort.containsKey(port)) {
      throw new BindException("Address already in use");
    } else if (port == 0) {
      port = FIRST_EPHEMERAL_PORT;
      while (listenersByPort.containsKey(port)) {
        port++;
      }
    }
    SimulatedListener listener = new SimulatedListener(this, owner, port);
    listenersByPort.put(port, listener);
    return listener;
  }

  public StreamSocket openSocket(ProcessState owner, InetSocketAddress address) {
    return createSocket(owner, address);
  }

  public StreamSelector openSelector(ProcessState owner) {
    return new SimulatedSelector(network.getScheduler(), owner);
  }

  /** Closes the listeners and sockets of a process that has ended. */
  public void closeSockets(ProcessState owner) {
    List.copyOf(listenersByPort.values()).stream()
        .filter(listener -> listener.getOwner().equals(owner))
        .forEach(SimulatedListener::close);
    List.copyOf(sockets).stream()
        .filter(socket -> socket.getOwner().equals(owner))
        .forEach(SimulatedSocket::close);
  }

  /** Forgets all sockets silently. A peer finds out when it sends after {@link #powerOn}. */
  public void powerOff() {
    poweredOn = false;
    listenersByPort.clear();
    List.copyOf(sockets).forEach(SimulatedSocket::discardState);
  }

  public void powerOn() {
    poweredOn = true;
  }

  boolean isPoweredOn() {
    return poweredOn;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  @Nullable NetworkHost resolveHost(InetSocketAddress address) {
    String hostName = address.getHostString();
    return LOCAL_NAMES.contains(hostName) ? this : network.findHost(hostName);
  }

  SimulatedSocket createSocket(ProcessState owner, InetSocketAddress peerAddress) {
    SimulatedSocket socket = new SimulatedSocket(this, owner, peerAddress);
    sockets.add(socket);
    return socket;
  }

  void removeSocket(SimulatedSocket socket) {
    sockets.remove(socket);
  }

  @Nullable SimulatedListener findListener(int port) {
    return listenersByPort.get(port);
  }

  void removeListener(SimulatedListener listener) {
    listenersByPort.remove(listener.getPort(), listener);
  }

  /** Queues bytes on both interfaces, and returns when the last one has passed them. */
  long reserveBandwidth(NetworkHost target, int byteCount) {
    long nowNanos = network.getScheduler().getTimeNanos();
    sentBytes += byteCount;
    if (equals(target)) {
      return nowNanos;
    }
    sendEndNanos = Math.max(nowNanos, sendEndNanos) + computeTransferNanos(byteCount);
    target.receiveEndNanos =
        Math.max(nowNanos, target.receiveEndNanos) + target.computeTransferNanos(byteCount);
    return Math.max(sendEndNanos, target.receiveEndNanos);
  }

  private long computeTransferNanos(int byteCount) {
    return byteCount * 1_000_000_000L / bytesPerSecond;
  }
}
