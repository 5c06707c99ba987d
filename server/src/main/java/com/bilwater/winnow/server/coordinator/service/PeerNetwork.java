package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.runtime.NodeRuntime;
import com.bilwater.winnow.server.coordinator.raft.RaftNetwork;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Exchanges Raft messages with the current {@link PeerAddresses}. The replacements that a message
 * carries take effect before the log receives it.
 */
public final class PeerNetwork implements RaftNetwork {
  private final PeerAddresses addresses;
  private final int localIndex;
  private final RpcClient<PeerMessage> client;

  /** Whether a peer has treated this process as a candidate since its latest confirmation. */
  private final AtomicBoolean confirmationDue = new AtomicBoolean();

  private final AtomicLong confirmationCount = new AtomicLong();
  private volatile boolean hasFloor;

  public PeerNetwork(PeerAddresses addresses, int localIndex, RpcClient<PeerMessage> client) {
    this.addresses = addresses;
    this.localIndex = localIndex;
    this.client = client;
  }

  @Override
  public byte[] callMember(int memberIndex, byte[] request, Duration timeout) throws IOException {
    String address = addresses.listAddresses(memberIndex).getLast();
    var reply = (PeerMessage.RaftFrame) client.call(address, createFrame(request, false), timeout);
    addresses.mergeReplacements(reply.replacements());
    addresses.admitSender(memberIndex, address, reply.hasFloor());
    if (reply.toCandidate()) {
      confirmationDue.set(true);
    }
    return reply.bytes();
  }

  @Override
  public long getReplacementVersion(int memberIndex) {
    return addresses.getAddressChangeCount(memberIndex) + confirmationCount.get();
  }

  @Override
  public boolean confirmLocalReplacement() {
    return confirmLocalReplacement(NodeRuntime.getCurrent().getWallTimeMillis());
  }

  boolean confirmLocalReplacement(long wallMillis) {
    if (!confirmationDue.getAndSet(false)) {
      hasFloor = true;
      return false;
    }
    addresses.confirmReplacement(localIndex, wallMillis);
    confirmationCount.incrementAndGet();
    return true;
  }

  /** Passes a peer's request to {@code log}, and returns the reply. */
  public PeerMessage.RaftFrame handleFrame(PeerMessage.RaftFrame request, ReplicatedLog log)
      throws IOException {
    addresses.mergeReplacements(request.replacements());
    boolean candidate =
        addresses.admitSender(request.senderIndex(), request.senderAddress(), request.hasFloor());
    return createFrame(log.handleMessage(request.bytes()), candidate);
  }

  private PeerMessage.RaftFrame createFrame(byte[] bytes, boolean toCandidate) {
    return new PeerMessage.RaftFrame(
        localIndex,
        addresses.getConfiguredAddresses().get(localIndex),
        hasFloor,
        toCandidate,
        addresses.listReplacements(),
        bytes);
  }
}
