package com.bilwater.winnow.systemtest.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each node a network namespace on one bridge, and drops packets between chosen nodes.
 *
 * <p>The bridge is created in the caller's namespace, which {@code bench/faults} makes private. A
 * dropped packet is routed to a hardware address that no node has, so its sender gets no error.
 */
final class NodeNetwork implements AutoCloseable {
  static final int NODE_PORT = 7401;

  /** The address of the bridge, where nodes reach this process. */
  static final String CLIENT_HOST = "10.210.0.1";

  private static final String DROP_GATEWAY = "10.210.0.2";
  private static final int DROP_TABLE = 100;

  private final Shell shell = new Shell();

  /** The processes that keep the namespaces alive while their nodes restart. */
  private final List<Process> holders = new ArrayList<>();

  NodeNetwork(int nodeCount) throws IOException {
    shell.runCommand(
        "ip link add name nodes up type bridge && ip address add " + CLIENT_HOST + "/16 dev nodes");
    for (int index = 0; index < nodeCount; index++) {
      Process holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat").start();
      holders.add(holder);
      if (holder.inputReader().readLine() == null) {
        throw new IOException("'unshare --net' failed: " + holder.errorReader().readLine());
      }
      shell.runCommand(
          "ip link add name node%d up master nodes type veth peer name eth0 netns %d"
              .formatted(index, holder.pid()));
      runIpCommands(
          index,
          List.of(
              "link set lo up",
              "link set eth0 up",
              "address add " + getHost(index) + "/16 dev eth0",
              "neighbor add " + DROP_GATEWAY + " lladdr 02:00:00:00:00:02 dev eth0 nud permanent",
              "route add default via " + DROP_GATEWAY + " table " + DROP_TABLE));
    }
  }

  /** Returns whether this process was started in a private network namespace. */
  static boolean isAvailable() {
    return Boolean.getBoolean("winnow.privateNetwork");
  }

  static String getHost(int nodeIndex) {
    return "10.210." + (1 + nodeIndex / 200) + "." + (1 + nodeIndex % 200);
  }

  List<String> getCommandPrefix(int nodeIndex) {
    return List.of("nsenter", "--net", "--target", Long.toString(holders.get(nodeIndex).pid()));
  }

  /**
   * Starts or stops dropping what {@code sources} send to {@code targets}.
   *
   * @param requestsOnly whether connections that the targets open keep working
   */
  void setDropped(
      List<NodeProcess> sources, List<NodeProcess> targets, boolean requestsOnly, boolean dropped)
      throws IOException {
    for (NodeProcess source : sources) {
      // The priority keeps the equal rules of overlapping partitions distinct.
      int priority = 1 + Math.floorMod(List.of(sources, targets).hashCode(), 32_000);
      runIpCommands(
          source.getIndex(),
          targets.stream()
              .map(
                  target ->
                      "rule %s priority %d to %s %s lookup %d"
                          .formatted(
                              dropped ? "add" : "delete",
                              priority,
                              getHost(target.getIndex()),
                              requestsOnly
                                  ? "dport " + (NODE_PORT - 1) + "-" + (NODE_PORT + 1)
                                  : "",
                              DROP_TABLE))
              .toList());
    }
  }

  /** Limits the link of {@code node} to 512 kbit/s in each direction, or removes the limit. */
  void setRateLimited(NodeProcess node, boolean limited) throws IOException {
    String command =
        limited
            ? "tc qdisc add dev %s root tbf rate 512kbit burst 4k latency 100ms"
            : "tc qdisc delete dev %s root";
    shell.runCommand(command.formatted("node" + node.getIndex()));
    shell.runCommand(
        String.join(" ", getCommandPrefix(node.getIndex())) + " " + command.formatted("eth0"));
  }

  /**
   * Starts or stops dropping one in 8 packets that {@code node} sends. Many kernels lack netem, so
   * the packets are selected by the low bits of their IP identification.
   */
  void setLossy(NodeProcess node, boolean lossy) throws IOException {
    String command =
        lossy
            ? "tc qdisc add dev %1$s ingress && tc filter add dev %1$s ingress protocol ip"
                + " u32 match u8 3 7 at 5 action mirred egress redirect dev lo"
            : "tc qdisc delete dev %1$s ingress";
    shell.runCommand(command.formatted("node" + node.getIndex()));
  }

  /**
   * Starts or stops dropping the TCP segments with the PSH flag, which ends each write, that nodes
   * send to clients. Handshakes and acknowledgements pass, so requests still take effect.
   */
  void setRepliesDropped(boolean dropped) throws IOException {
    shell.runCommand(
        dropped
            ? "ip link add name discard up type bridge && tc qdisc add dev nodes ingress"
                + " && tc filter add dev nodes ingress protocol ip"
                + " u32 match u8 8 8 at 33 action mirred egress redirect dev discard"
            : "tc qdisc delete dev nodes ingress && ip link delete discard");
  }

  /** Throws unless {@link #setRepliesDropped} drops a segment within the polling timeout. */
  void waitForDroppedReply() throws IOException {
    // The shared shell would delay the end of other faults.
    try (Shell pollingShell = new Shell()) {
      pollingShell.runCommand(
          "timeout %d sh -c \"until tc -s filter show dev nodes ingress | grep -q 'Sent [1-9]'; do sleep 0.1; done\""
              .formatted(Polling.TIMEOUT.toSeconds()));
    }
  }

  private void runIpCommands(int nodeIndex, List<String> commands) throws IOException {
    shell.runCommand(
        "%s ip -batch - <<<'%s'"
            .formatted(String.join(" ", getCommandPrefix(nodeIndex)), String.join("\n", commands)));
  }

  @Override
  public void close() throws IOException {
    try (shell) {
      for (int index = 0; index < holders.size(); index++) {
        shell.runCommand("ip link delete node" + index);
        holders.get(index).destroy();
      }
      shell.runCommand("ip link delete nodes");
    }
  }
}
