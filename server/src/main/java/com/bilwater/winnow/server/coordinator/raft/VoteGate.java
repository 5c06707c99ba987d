package com.bilwater.winnow.server.coordinator.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import org.apache.ratis.util.function.CheckedConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a member's {@link GateState}, and publishes each change of it only when it is durable.
 * Readers never wait for the disk.
 */
final class VoteGate {
  private static final Logger LOG = LoggerFactory.getLogger(VoteGate.class);

  private final CheckedConsumer<StoredState, IOException> stateWriter;
  private volatile GateState state =
      GateState.createInitial(StoredState.createComplete(LogIdentity.LEGACY));

  VoteGate(CheckedConsumer<StoredState, IOException> stateWriter) {
    this.stateWriter = stateWriter;
  }

  GateState getState() {
    return state;
  }

  /** Sets the state that is on disk. Call it before any message is handled. */
  synchronized void initializeState(StoredState stored) {
    state = GateState.createInitial(stored);
  }

  /**
   * Throws if the sender of a Raft message is foreign.
   *
   * @param currentLeader whether its entries will be stored, so that its identity must be adopted
   */
  void admitSender(LogIdentity sender, boolean currentLeader, LogPosition localEntry)
      throws IOException {
    if (sender.id() == state.getIdentity().id()) {
      return;
    }
    synchronized (this) {
      long logId = state.getIdentity().id();
      if (sender.id() != logId && state.isIdentityFixed(localEntry)) {
        throw new IOException(
            "The sender has log %x but this member has log %x".formatted(sender.id(), logId));
      }
      if (currentLeader) {
        publishState(state.withStored(state.stored().withIdentity(sender)));
      }
    }
  }

  /**
   * Applies {@code transition} to {@code view} with the current state, and returns the new state,
   * if there is one.
   */
  synchronized Optional<GateState> applyTransition(
      MemberView view, Function<MemberView, Optional<GateState>> transition) throws IOException {
    Optional<GateState> next = transition.apply(view.withGate(state));
    if (next.isPresent()) {
      publishState(next.get());
    }
    return next;
  }

  private void publishState(GateState next) throws IOException {
    GateState previous = state;
    if (!next.stored().equals(previous.stored())) {
      stateWriter.accept(next.stored());
    }
    state = next;
    IdentitySwitch command = next.command();
    if (command != null && !command.equals(previous.command())) {
      LOG.warn(
          "The switch of coordinators {} to log {} {}",
          command.listMemberIndexes(),
          Long.toHexString(command.nextIdentity().id()),
          command.cancelled() ? "has ended, because one of them changed" : "has begun");
    }
    if (next.caughtUp() && !previous.caughtUp()) {
      LOG.info(
          "This member caught up: log={} termFloor={}",
          Long.toHexString(next.getIdentity().id()),
          next.stored().termFloor());
    }
  }
}
