package com.bilwater.winnow.server.coordinator.service;

import com.bilwater.winnow.protocol.transport.RpcClient;
import com.bilwater.winnow.server.coordinator.raft.RaftNetwork;
import com.bilwater.winnow.server.coordinator.raft.ReplicatedLog;
import java.io.IOException;
import java.time.Duration;

/**
 * Exchanges Raft messages with the current {@link PeerAddresses}. The replacements that a message
 * carries take effect before the log receives it.
 */
public final class PeerNetwork implements RaftNetwork {
  private final PeerAddresses addresses;
  private final int localIndex;
  private final RpcClient<PeerMessage> client;

  public PeerNetwork(PeerAddresses addresses, int localIndex, RpcClient<PeerMessage> client) {
    this.addresses = addresses;
    this.localIndex = localIndex;
    this.client = client;
  }

  @Override
  public byte[] callMember(int memberIndex, byte[] request, Duration timeout) throws IOException {
    String address = addresses.getAddress(memberIndex);
    var reply = (PeerMessage.RaftFrame) client.call(address, createFrame(request), timeout);
    addresses.mergeReplacements(reply.replacements());
    addresses.requireCurrentSender(memberIndex, address);
    return reply.bytes();
  }

  @Override
  public long getReplacementVersion(int memberIndex) {
    return addresses.getReplacementVersion(memberIndex)
        + addresses.getConfirmationVersion(localIndex);
  }

  @Override
  public boolean confirmLocalReplacement() {
    return addresses.confirmReplacement(
        localIndex, addresses.getConfiguredAddresses().get(localIndex));
  }

  /** Passes a peer's request to {@code log}, and returns the reply. */
  public PeerMessage.RaftFrame handleFrame(PeerMessage.RaftFrame request, ReplicatedLog log)
      throws IOException {
    addresses.mergeReplacements(request.replacements());
    addresses.requireCurrentSender(request.senderIndex(), request.senderAddress());
    return createFrame(log.handleMessage(request.bytes()));
  }

  private PeerMessage.RaftFrame createFrame(byte[] bytes) {
    return new PeerMessage.RaftFrame(
        localIndex,
        addresses.getConfiguredAddresses().get(localIndex),
        addresses.listReplacements(),
        bytes);
  }
}
