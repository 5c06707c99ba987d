package com.bilwater.winnow.server.coordinator.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.lang.reflect.UndeclaredThrowableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Random histories of the last of five coordinators: replacements with random clocks that are
 * completed or abandoned, predecessors that keep running, partitions and restarts.
 */
class ReplacementHistoryTest {
  private static final List<String> ADDRESSES = List.of("a", "b", "c", "d", "e");
  private static final int REPLACED_INDEX = 4;
  private static final int FLOOR_PEER_COUNT = 3;
  private static final ReplicatedLog ECHO_LOG =
      createProxy(ReplicatedLog.class, (_, _, arguments) -> arguments[0]);

  @TempDir Path directory;
  private final Map<String, Member> membersByAddress = new TreeMap<>();
  private Random random;
  private Member latestHolder;

  @Test
  void peersAcceptTheLastProcessThatTookFloorsAndNoPredecessorHasAMajority() throws IOException {
    for (int seed = 0; seed < 100; seed++) {
      random = new Random(seed);
      membersByAddress.clear();
      for (int index = 0; index < ADDRESSES.size(); index++) {
        latestHolder = new Member(index, ADDRESSES.get(index));
        latestHolder.takeFloors();
      }
      for (int step = 0; step < 20; step++) {
        injectFault();
        exchangeMessages();
        for (Member member : membersByAddress.values()) {
          if (member.index == REPLACED_INDEX && member.hasFloor && member != latestHolder) {
            assertThat(countAcceptingPeers(member)).as("seed %d", seed).isLessThan(2);
          }
        }
      }

      membersByAddress.values().removeIf(member -> member.index == REPLACED_INDEX);
      membersByAddress.put(latestHolder.address, latestHolder);
      membersByAddress.values().forEach(member -> member.partition = 0);
      exchangeMessages();

      assertThat(latestHolder.hasFloor).as("seed %d", seed).isTrue();
      for (String address : ADDRESSES.subList(0, REPLACED_INDEX)) {
        assertThat(membersByAddress.get(address).addresses.listAddresses(REPLACED_INDEX))
            .as("seed %d", seed)
            .containsExactly(latestHolder.address);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "A confirmation that one peer has stored outranks the original once it spreads",
      withExceptions = AssertionError.class)
  void peersKeepTheOriginalIfAReplacementDiesJustAfterItsConfirmation() throws IOException {
    random = new Random(0);
    for (int index = 0; index < ADDRESSES.size(); index++) {
      new Member(index, ADDRESSES.get(index)).takeFloors();
    }
    Member original = latestHolder;
    original.partition = 2;
    Member replacement = new Member(REPLACED_INDEX, "f");
    replacement.pollPeers();
    membersByAddress.values().forEach(Member::pollPeers);
    for (int index = 0; index < FLOOR_PEER_COUNT; index++) {
      replacement.network.callMember(index, new byte[0], Duration.ZERO);
    }
    replacement.takeFloors();
    replacement.network.callMember(0, new byte[0], Duration.ZERO);
    membersByAddress.remove(replacement.address);

    membersByAddress.get("a").partition = 1;
    original.partition = 0;
    original.restartProcess();
    exchangeMessages();
    membersByAddress.get("a").partition = 0;
    exchangeMessages();

    assertThat(countAcceptingPeers(original)).isEqualTo(REPLACED_INDEX);
  }

  private void injectFault() throws IOException {
    List<Member> members = List.copyOf(membersByAddress.values());
    Member member = members.get(random.nextInt(members.size()));
    switch (random.nextInt(5)) {
      case 0 -> {
        latestHolder.partition = 2;
        new Member(REPLACED_INDEX, "e" + random.nextLong()).partition = random.nextInt(2);
      }
      case 1 -> {
        membersByAddress.values().removeIf(other -> other.empty);
        latestHolder.partition = 0;
      }
      case 2 -> member.restartProcess();
      default -> member.partition = random.nextInt(2);
    }
  }

  private void exchangeMessages() {
    for (int round = 0; round < 5; round++) {
      membersByAddress.values().forEach(Member::pollPeers);
      membersByAddress.values().forEach(Member::probePeers);
    }
  }

  private int countAcceptingPeers(Member member) {
    int count = 0;
    for (String address : ADDRESSES.subList(0, REPLACED_INDEX)) {
      try {
        membersByAddress.get(address).addresses.admitSender(member.index, member.address, true);
        count++;
      } catch (IOException _) {
        // The peer rejects the member.
      }
    }
    return count;
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private final class Member {
    final int index;
    final String address;
    final List<String> configuredAddresses = new ArrayList<>(ADDRESSES);
    final Path dataDirectory = Files.createTempDirectory(directory, "member");
    PeerAddresses addresses;
    PeerNetwork network;
    long processId;
    int partition;
    boolean empty = true;
    boolean hasFloor;

    Member(int index, String address) throws IOException {
      this.index = index;
      this.address = address;
      configuredAddresses.set(index, address);
      membersByAddress.put(address, this);
      restartProcess();
    }

    @SuppressWarnings("unchecked")
    void restartProcess() throws IOException {
      processId = random.nextLong();
      hasFloor = false;
      addresses = new PeerAddresses(configuredAddresses, dataDirectory);
      InvocationHandler client =
          (_, _, arguments) ->
              getReachableMember((String) arguments[0])
                  .network
                  .handleFrame((PeerMessage.RaftFrame) arguments[1], ECHO_LOG);
      network = new PeerNetwork(addresses, index, createProxy(RpcClient.class, client));
    }

    Member getReachableMember(String peerAddress) throws IOException {
      Member peer = membersByAddress.get(peerAddress);
      if (peer == null || peer.partition != partition) {
        throw new IOException(peerAddress + " is unreachable");
      }
      return peer;
    }

    void pollPeers() {
      var request = new PeerMessage.DescribeNode(index, configuredAddresses, processId, empty);
      for (int peerIndex = 0; peerIndex < ADDRESSES.size(); peerIndex++) {
        if (peerIndex != index) {
          String peerAddress = addresses.listAddresses(peerIndex).getFirst();
          try {
            getReachableMember(peerAddress).addresses.recordAnnouncement(request);
            addresses.recordReply(peerIndex, peerAddress, peerAddress);
          } catch (IOException _) {
            addresses.recordFailure(peerIndex, peerAddress);
          }
        }
      }
    }

    void probePeers() {
      int replyCount = 0;
      for (int peerIndex = 0; peerIndex < ADDRESSES.size(); peerIndex++) {
        if (peerIndex != index) {
          try {
            network.callMember(peerIndex, new byte[0], Duration.ZERO);
            replyCount++;
          } catch (IOException | UndeclaredThrowableException _) {
            // The peer is unreachable, or one side rejects the other.
          }
        }
      }
      if (!hasFloor && replyCount >= FLOOR_PEER_COUNT && !takeFloors()) {
        // A confirmation is followed by probes at once.
        probePeers();
      }
    }

    boolean takeFloors() {
      hasFloor = !network.confirmLocalReplacement(random.nextInt(1000));
      empty &= !hasFloor;
      if (hasFloor && index == REPLACED_INDEX) {
        latestHolder = this;
      }
      return hasFloor;
    }
  }
}
