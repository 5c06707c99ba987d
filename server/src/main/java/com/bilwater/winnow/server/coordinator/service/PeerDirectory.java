package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.protocol.api.ClusterStatus;
import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.protocol.transport.TransportException;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.raft.MemberState;
import com.bilwater.winnow.server.coordinator.raft.RaftConfiguration;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The latest description of every coordinator, for redirects and the cluster status. */
public final class PeerDirectory implements AutoCloseable {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final PeerAddresses addresses;
  private final int localIndex;
  private final ReplicatedLog log;
  private final RpcClient<PeerMessage> client;
  private final Supplier<PeerMessage.NodeDescription> localDescription;
  private final Map<Integer, PeerMessage.NodeDescription> descriptions = new ConcurrentHashMap<>();
  private final Set<Integer> answeringIndexes = ConcurrentHashMap.newKeySet();
  private final ObjIntConsumer<PeerMessage.NodeDescription> peerListener;
  private final List<Thread> pollers;

  /** Starts polling, and passes each peer's description and index to {@code peerListener}. */
  public PeerDirectory(
      PeerAddresses addresses,
      int localIndex,
      ReplicatedLog log,
      RpcClient<PeerMessage> client,
      Supplier<PeerMessage.NodeDescription> localDescription,
      ObjIntConsumer<PeerMessage.NodeDescription> peerListener) {
    this.peerListener = peerListener;
    this.addresses = addresses;
    this.localIndex = localIndex;
    this.log = log;
    this.client = client;
    this.localDescription = localDescription;
    pollers =
        IntStream.range(0, addresses.getConfiguredAddresses().size())
            .filter(index -> index != localIndex)
            .mapToObj(
                index -> NodeRuntime.getCurrent().startVirtualThread(() -> pollUntilClosed(index)))
            .toList();
  }

  private void pollUntilClosed(int index) {
    try {
      while (true) {
        NodeRuntime.getCurrent()
            .sleep(refreshDescription(index) ? REFRESH_INTERVAL : RETRY_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean refreshDescription(int index) {
    for (String address : addresses.listAddresses(index)) {
      try {
        PeerMessage.NodeDescription description =
            index == localIndex ? localDescription.get() : requestDescription(address);
        addresses.recordReply(index, address, description.raftAddress());
        descriptions.put(index, description);
        answeringIndexes.add(index);
        if (index != localIndex) {
          peerListener.accept(description, index);
        }
        return true;
      } catch (TransportException _) {
        addresses.recordFailure(index, address);
      }
    }
    answeringIndexes.remove(index);
    return false;
  }

  private PeerMessage.NodeDescription requestDescription(String address) throws TransportException {
    var request =
        new PeerMessage.DescribeNode(
            localIndex,
            addresses.getConfiguredAddresses(),
            log.getProcessId(),
            log.isUnadmittedReplacement());
    return (PeerMessage.NodeDescription) client.call(address, request, REFRESH_INTERVAL);
  }

  /** Returns the leader, if it is another member and reachable. */
  public Optional<PeerMessage.NodeDescription> findRemoteLeader() {
    int leaderIndex = log.getMemberStates().indexOf(MemberState.LEADER);
    return leaderIndex == localIndex
        ? Optional.empty()
        : Optional.ofNullable(descriptions.get(leaderIndex));
  }

  /** Returns the node addresses of the other members that answered their last poll. */
  public List<String> listPeerAddresses() {
    return descriptions.entrySet().stream()
        .filter(entry -> entry.getKey() != localIndex && answeringIndexes.contains(entry.getKey()))
        .map(entry -> entry.getValue().nodeAddress())
        .toList();
  }

  /** Returns whether this member has caught up and can redirect requests to a leader. */
  public boolean isReadyFollower() {
    return log.getMemberStates().get(localIndex) == MemberState.FOLLOWER
        && findRemoteLeader().isPresent();
  }

  /** Returns every coordinator. The reachable ones are asked for a current description. */
  public List<ClusterStatus.Node> listCoordinators() {
    List<MemberState> states = log.getMemberStates();
    return IntStream.range(0, states.size())
        .mapToObj(index -> describeCoordinator(index, states.get(index)))
        .toList();
  }

  private ClusterStatus.Node describeCoordinator(int index, MemberState state) {
    boolean answering =
        state == MemberState.UNREACHABLE
            ? answeringIndexes.contains(index)
            : refreshDescription(index);
    PeerMessage.NodeDescription node =
        descriptions.getOrDefault(
            index,
            new PeerMessage.NodeDescription(
                "", "", "", "", 0, "", 0, 0, 0, 0, false, null, "", null, 0, ""));
    // A leader with a stalled disk refuses probes, but still describes itself.
    String problem = answering ? node.diskProblem() : null;
    boolean reachable = answering && (state != MemberState.UNREACHABLE || problem != null);
    String healthyState =
        state == MemberState.CATCHING_UP || !node.admitted() ? "CATCHING_UP" : "UP";
    String reachableState = problem == null ? healthyState : "DEGRADED";
    return new ClusterStatus.Node(
        RaftConfiguration.getNodeId(index),
        "coordinator",
        reachable ? reachableState : "DOWN",
        state == MemberState.LEADER,
        node.pid(),
        node.dataDirectory(),
        node.nodeAddress(),
        node.host(),
        "",
        node.version(),
        node.memoryBytes(),
        node.peakResidentBytes(),
        0,
        node.freeDiskBytes(),
        reachable ? 0 : -1,
        problem,
        node.credentialsId(),
        "");
  }

  @Override
  public void close() {
    pollers.forEach(Thread::interrupt);
  }
}
