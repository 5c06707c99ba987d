package com.bilwater.winnow.cli.cluster;

import com.bilwater.winnow.cli.node.CoordinatorAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Selects coordinator ports below the kernel's ephemeral range, so that no outgoing connection
 * takes the port of a coordinator that is restarting.
 */
public final class LoopbackPorts {
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;
  private static final int MAX_ATTEMPTS = 1_000;

  private LoopbackPorts() {}

  public static List<CoordinatorAddress> selectAddresses(int count) throws IOException {
    List<CoordinatorAddress> addresses =
        ThreadLocalRandom.current()
            .ints(MAX_ATTEMPTS, MIN_PORT / 3, MAX_PORT / 3)
            .distinct()
            .mapToObj(group -> new CoordinatorAddress("127.0.0.1", 3 * group))
            .filter(LoopbackPorts::isAvailable)
            .limit(count)
            .toList();
    if (addresses.size() < count) {
      throw new IOException("No free loopback ports between " + MIN_PORT + " and " + MAX_PORT);
    }
    return addresses;
  }

  static boolean isAvailable(CoordinatorAddress address) {
    try {
      for (int port = address.getHttpPort(); port <= address.getRaftPort(); port++) {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
