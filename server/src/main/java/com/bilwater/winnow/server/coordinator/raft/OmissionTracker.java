package com.bilwater.winnow.server.coordinator.raft;

import com.bilwater.winnow.core.codec.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Separates a member from the others if they completed a restart without it. It may have the only
 * copy of committed entries, and they may reuse its terms and indexes. They exchange no votes or
 * entries with it until it acknowledges the {@link Omission}, which it does only if it has no entry
 * that they lacked. Otherwise it stops, and its log becomes a {@link SupersededLog}.
 *
 * <p>The state is durable, because further restarts may precede that member's return. The {@link
 * VoteGate} serializes all calls.
 */
final class OmissionTracker {
  private static final String FILE_NAME = "omissions";
  private static final int MAX_ACKNOWLEDGED_COUNT = 16;

  /**
   * A member that was missing when others took their floors from restarted peers.
   *
   * @param id the sum of the present members' process ids, which each of them computes alike
   * @param restartEntry the most recent entry of the members that were present
   * @param latestEntry the lowest {@code restartEntry} of this and the inherited omissions. Those
   *     may be obsolete, so a later entry proves no loss.
   * @param separationEntry the {@code restartEntry} since which the member that stores this record
   *     has exchanged no entries with the omitted one. It is never inherited.
   */
  record Omission(
      long id,
      int memberIndex,
      LogPosition latestEntry,
      LogPosition restartEntry,
      LogPosition separationEntry) {}

  /**
   * One member's state.
   *
   * @param pending the omission of another member, until that one acknowledges it
   * @param acknowledgedIds the latest omissions, of any member, known to be acknowledged, newest
   *     first
   * @param latestRecorded the latest value of {@code pending}, which outlasts its acknowledgement
   */
  record State(
      @Nullable Omission pending, List<Long> acknowledgedIds, @Nullable Omission latestRecorded) {
    static final State EMPTY = new State(null, List.of(), null);

    /** Returns whether the member with {@code index} and state {@code other} must acknowledge. */
    boolean isAwaiting(int index, State other) {
      return pending != null
          && pending.memberIndex() == index
          && !other.acknowledgedIds().contains(pending.id());
    }
  }

  private final RaftConfiguration configuration;
  private State state = State.EMPTY;

  OmissionTracker(RaftConfiguration configuration) {
    this.configuration = configuration;
  }

  /** Reads the state in a member's {@code directory}. */
  static State readFile(Path directory) throws IOException {
    try (InputStream input = SnapshotFile.openContent(directory.resolve(FILE_NAME))) {
      return RecordCodec.decode(State.class, input.readAllBytes());
    } catch (NoSuchFileException _) {
      return State.EMPTY;
    }
  }

  void loadState() throws IOException {
    state = readFile(configuration.directory());
  }

  State getState() {
    return state;
  }

  /** Returns whether this member or the given peer awaits the other's acknowledgement. */
  boolean isSeparated(int peerIndex, State peerState) {
    return state.isAwaiting(peerIndex, peerState)
        || peerState.isAwaiting(configuration.memberIndex(), state);
  }

  /**
   * Exchanges acknowledgements with {@code peers}, which have this member's log identity.
   *
   * @throws IllegalStateException if they restarted without entries that this member has
   */
  void observePeers(MemberReport local, List<MemberReport> peers) {
    for (MemberReport peer : peers) {
      State peerState = peer.gate().omissions();
      Omission pending = state.pending();
      if (pending != null && peerState.acknowledgedIds().contains(pending.id())) {
        storeAcknowledgement(null, pending.id());
      }
      if (peerState.isAwaiting(local.memberIndex(), state)) {
        acknowledgeOmission(Objects.requireNonNull(peerState.pending()), local.lastEntry());
      }
      // A new disk repeats the acknowledgements of its predecessor before it receives any entry.
      Omission recorded = peerState.latestRecorded();
      if (recorded != null
          && recorded.memberIndex() == local.memberIndex()
          && peerState.acknowledgedIds().contains(recorded.id())
          && !state.acknowledgedIds().contains(recorded.id())) {
        storeAcknowledgement(state.pending(), recorded.id());
      }
      // A holder behind a cut link is acknowledged before the others send this member new entries.
      for (MemberReport.Summary holder : peer.peers()) {
        Omission omission = holder.omissions().pending();
        if (omission != null
            && holder.omissions().isAwaiting(local.memberIndex(), state)
            && local.lastEntry().compareTo(omission.latestEntry()) <= 0) {
          storeAcknowledgement(state.pending(), omission.id());
        }
      }
    }
  }

  private void acknowledgeOmission(Omission omission, LogPosition lastEntry) {
    if (lastEntry.compareTo(omission.latestEntry()) > 0) {
      throw new IllegalStateException(
          "The other coordinators restarted without the entries of this one after %s; restart it"
              .formatted(omission.latestEntry()));
    }
    storeAcknowledgement(state.pending(), omission.id());
  }

  private void storeAcknowledgement(@Nullable Omission pending, long acknowledgedId) {
    storeState(
        new State(
            pending,
            Stream.concat(Stream.of(acknowledgedId), state.acknowledgedIds().stream())
                .limit(MAX_ACKNOWLEDGED_COUNT)
                .toList(),
            state.latestRecorded()));
  }

  /** Records the member that is omitted if this one takes its floors from {@code peers}. */
  void recordOmission(MemberReport local, List<MemberReport> peers) {
    List<MemberReport> members = Stream.concat(Stream.of(local), peers.stream()).toList();
    boolean continuous =
        peers.stream().filter(peer -> peer.gate().caughtUp()).count()
            >= configuration.getMajorityCount();
    int missingIndex =
        IntStream.range(0, configuration.memberCount())
            .filter(index -> members.stream().noneMatch(member -> member.memberIndex() == index))
            .findFirst()
            .orElse(-1);
    // An earlier omission is inherited, so that a replaced disk does not forget it. Its holder may
    // have been down during the acknowledgement.
    List<State> states = members.stream().map(member -> member.gate().omissions()).toList();
    List<Omission> inherited =
        states.stream()
            .filter(
                holder -> states.stream().allMatch(other -> holder.isAwaiting(missingIndex, other)))
            .map(holder -> Objects.requireNonNull(holder.pending()))
            .toList();
    if (missingIndex < 0 || (continuous && inherited.isEmpty())) {
      return;
    }
    long id = members.stream().mapToLong(MemberReport::processId).sum();
    // Peers that recorded this restart earlier may have appended entries since.
    LogPosition restartEntry =
        inherited.stream()
            .filter(omission -> omission.id() == id)
            .map(Omission::restartEntry)
            .min(Comparator.naturalOrder())
            .orElse(VoteGate.getLatestEntry(members));
    Omission own = state.pending();
    LogPosition separationEntry =
        own != null && inherited.contains(own) ? own.separationEntry() : restartEntry;
    var current = new Omission(id, missingIndex, restartEntry, restartEntry, separationEntry);
    Omission earliest =
        inherited.stream().min(Comparator.comparing(Omission::latestEntry)).orElse(current);
    Omission restart = continuous ? earliest : current;
    var pending =
        new Omission(
            restart.id(),
            missingIndex,
            earliest.latestEntry(),
            restart.restartEntry(),
            separationEntry);
    storeState(new State(pending, state.acknowledgedIds(), pending));
  }

  private void storeState(State newState) {
    try {
      SnapshotFile.writeFile(
          configuration.directory().resolve(FILE_NAME),
          output -> output.write(RecordCodec.encode(State.class, newState)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    state = newState;
  }
}
