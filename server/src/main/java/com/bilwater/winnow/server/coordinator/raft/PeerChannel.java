package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.codec.RecordCodec;
import com.bilwater.winnow.server.node.DirectoryGuard;
import java.io.IOException;
import java.time.Duration;

/** Wraps payloads in {@link RaftEnvelope}s, and exchanges incarnation ids with every message. */
final class PeerChannel {
  /** Computes the payload of a reply. */
  interface PayloadHandler {
    byte[] handlePayload(RaftEnvelope request) throws IOException;
  }

  private final RaftConfiguration configuration;
  private final RaftNetwork network;
  private final IncarnationTracker incarnations;
  private final VoteGate gate;
  private final DirectoryGuard guard;

  PeerChannel(
      RaftConfiguration configuration,
      RaftNetwork network,
      IncarnationTracker incarnations,
      VoteGate gate) {
    this.gate = gate;
    guard = DirectoryGuard.createForParent(configuration.directory());
    this.configuration = configuration;
    this.network = network;
    this.incarnations = incarnations;
  }

  byte[] callMember(int memberIndex, RaftEnvelope.Kind kind, byte[] payload, Duration timeout)
      throws IOException {
    byte[] replyBytes =
        network.callMember(memberIndex, encodeEnvelope(kind, memberIndex, payload), timeout);
    if (kind != RaftEnvelope.Kind.PROBE) {
      // A later term makes Ratis replace and rename files by path.
      guard.requireSameDirectory();
    }
    RaftEnvelope reply = RecordCodec.decode(RaftEnvelope.class, replyBytes);
    incarnations.mergeIncarnations(reply.incarnations());
    return reply.payload();
  }

  long getReplacementVersion(int memberIndex) {
    return network.getReplacementVersion(memberIndex);
  }

  boolean confirmLocalReplacement() {
    return network.confirmLocalReplacement();
  }

  byte[] handleMessage(byte[] message, PayloadHandler handler) throws IOException {
    RaftEnvelope request = RecordCodec.decode(RaftEnvelope.class, message);
    if (request.targetIndex() != configuration.memberIndex()
        || request.memberCount() != configuration.memberCount()) {
      throw new IOException(
          "A message for coordinator %d of %d reached coordinator %d of %d; every coordinator must list the same coordinators in the same order"
              .formatted(
                  request.targetIndex(),
                  request.memberCount(),
                  configuration.memberIndex(),
                  configuration.memberCount()));
    }
    incarnations.mergeIncarnations(request.incarnations());
    if (request.kind() != RaftEnvelope.Kind.PROBE) {
      guard.requireSameDirectory();
    }
    return encodeEnvelope(request.kind(), request.targetIndex(), handler.handlePayload(request));
  }

  private byte[] encodeEnvelope(RaftEnvelope.Kind kind, int targetIndex, byte[] payload) {
    return RecordCodec.encode(
        RaftEnvelope.class,
        new RaftEnvelope(
            kind,
            configuration.memberIndex(),
            targetIndex,
            configuration.memberCount(),
            incarnations.getRecentIncarnations(),
            gate.getState().getIdentity(),
            payload));
  }
}
